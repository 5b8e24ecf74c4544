package io.tallow.coordinator.leader;

import io.tallow.coordinator.procedures.StalledOpenings;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Region;
import io.tallow.model.Column;
import io.tallow.model.TableSchema;
import io.tallow.model.version.Feature;
import io.tallow.wire.RegionSpec;
import io.tallow.wire.StorageRequest.ApplyRegions;
import io.tallow.wire.StorageRequest.Closure;
import io.tallow.wire.TableRevision;
import io.tallow.wire.layout.LikeColumns;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Puts one call's orders into the shortest words that their owner should understand, and estimates
 * their size. For each region that is one of three:
 *
 * <ul>
 *   <li>only its id, if the owner holds these very orders and has yet to carry them out;
 *   <li>its spec and the table's last revision, if the owner has the schema;
 *   <li>its spec and the whole schema.
 * </ul>
 */
final class OrderDraft {
  /** About what a region's orders take without their columns, and a column without its name. */
  private static final int SPEC_BYTES = 256;

  private static final int COLUMN_BYTES = 24;
  private static final int ID_BYTES = 4;

  private final ClusterState committed;
  private final StalledOpenings openings;
  private final OwnerKnowledge known;
  private final OrderRoutes.@Nullable Route route;
  private final boolean isShort;
  private final LikeColumns likeColumns = new LikeColumns();
  private final List<RegionSpec> specs = new ArrayList<>();
  private final List<RegionSpec> awaited = new ArrayList<>();
  private final Map<Long, TableRevision> revisions = new TreeMap<>();
  private final Set<Long> sentWhole = new HashSet<>();
  private long columns;
  private long bytes;

  OrderDraft(
      ClusterState committed,
      StalledOpenings openings,
      OwnerKnowledge known,
      OrderRoutes.@Nullable Route route) {
    this.committed = committed;
    this.openings = openings;
    this.known = known;
    this.route = route;
    isShort = Feature.SHORT_ORDERS.isOn(committed.version());
  }

  long bytes() {
    return bytes;
  }

  boolean isFull() {
    return specs.size() + awaited.size() >= Reconciler.SPECS_PER_CALL
        || columns >= Reconciler.COLUMNS_PER_CALL;
  }

  boolean hasWholeSchemaOf(Region region) {
    return sentWhole.contains(region.tableId());
  }

  void add(Region region) {
    long tableId = region.tableId();
    RegionSpec spec = committed.spec(region);
    long orderedAt =
        Math.max(region.tenure().changedAt(), committed.pendingTables().orderedAt(tableId));
    RegionSpec held = isShort ? known.sameAs(spec, orderedAt) : null;
    if (held != null) {
      awaited.add(held);
      bytes += ID_BYTES;
      return;
    }
    specs.add(spec);
    columns += spec.schema().columns().size();
    bytes += SPEC_BYTES;
    if (sentWhole.contains(tableId)) {
      return;
    }
    if (!hasSchema(region)) {
      revisions.remove(tableId);
      sentWhole.add(tableId);
      addColumnsOf(spec.schema());
    } else if (!revisions.containsKey(tableId)) {
      TableRevision revision =
          region.tenure().confirmedAt() == 0
              ? committed.catalog().revisionForHeirs(tableId)
              : committed.catalog().revisionForOwners(tableId);
      revisions.put(tableId, revision);
      addColumnsOf(revision.outline());
    }
  }

  /** Whether the owner should have the region's present schema, or the one before. */
  private boolean hasSchema(Region region) {
    return !known.lacking().contains(region.id())
        && (region.tenure().confirmedAt() != 0
            || openings.hasBegun(region)
            || (isShort && region.tenure().wasHeir()));
  }

  private void addColumnsOf(TableSchema table) {
    if (route == null || !route.has(table)) {
      for (Column column : isShort ? likeColumns.spelledOut(table.columns()) : table.columns()) {
        bytes += COLUMN_BYTES + column.name().length();
      }
    }
  }

  /** The whole specs that the owner holds once it has understood the call. */
  List<RegionSpec> meaning() {
    List<RegionSpec> all = new ArrayList<>(specs);
    all.addAll(awaited);
    return all;
  }

  ApplyRegions message(Lease lease, List<Closure> closures) {
    List<RegionSpec> shortened = new ArrayList<>(specs.size());
    for (RegionSpec spec : specs) {
      TableRevision revision = revisions.get(spec.schema().id());
      shortened.add(revision == null ? spec : spec.with(revision.outline()));
    }
    return new ApplyRegions(
        lease.id(),
        shortened,
        closures,
        lease.segments(),
        revisions.isEmpty() ? null : List.copyOf(revisions.values()),
        awaited.isEmpty() ? null : awaited.stream().map(RegionSpec::regionId).toList(),
        isShort);
  }
}
