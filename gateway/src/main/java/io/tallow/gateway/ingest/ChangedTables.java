package io.tallow.gateway.ingest;

import static java.util.Objects.requireNonNull;

import io.tallow.gateway.catalog.CatalogMirror;
import io.tallow.gateway.catalog.TableView;
import io.tallow.gateway.routing.RegionBatch;
import io.tallow.model.Column;
import io.tallow.model.ErrorCode;
import io.tallow.model.Reliance;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.batch.RowBatchReader;
import io.tallow.model.batch.RowBuilder;
import io.tallow.model.batch.RowRules;
import io.tallow.model.draft.NewConstraints;
import io.tallow.wire.Route;
import io.tallow.wire.StorageRequest.Target;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Decides what becomes of a plan's batches when their table changes on the way (S5).
 *
 * <p>The first region that stores a batch fixes the version for all of that table's lines: the
 * request then counts as older than the change. Batches name columns by id, so the rest are sent on
 * as they are, unless the change relies on having seen every earlier write. A table that no region
 * has taken is withdrawn, and planned again.
 */
final class ChangedTables {
  private final WritePlan plan;
  private final CatalogMirror mirror;

  private final RowSource source;

  private final Set<Long> withdrawn = new HashSet<>();

  ChangedTables(WritePlan plan, CatalogMirror mirror, RowSource source) {
    this.source = source;
    this.plan = plan;
    this.mirror = mirror;
  }

  WritePlan plan() {
    return plan;
  }

  /** The ids of the tables of which nothing is stored, or ever will be under this plan. */
  Set<Long> withdrawn() {
    return withdrawn;
  }

  /** Gives what is left of a round. The mirror must have been confirmed since the refusals. */
  List<RegionBatch> remainderOf(List<RegionBatch> refused, List<Target> stored) {
    Map<Long, TableSchema> planned = plan.schemasById();
    Set<Long> taken = new HashSet<>();
    stored.forEach(target -> taken.add(target.tableId()));
    List<RegionBatch> remainder = new ArrayList<>();
    for (RegionBatch batch : refused) {
      remainder.addAll(sendOn(batch, requireNonNull(planned.get(batch.tableId())), taken));
    }

    return remainder;
  }

  private List<RegionBatch> sendOn(RegionBatch batch, TableSchema planned, Set<Long> taken) {
    long id = planned.id();
    TableView table = mirror.table(id);
    boolean clears = source.clearedIds() != null;
    if (clears && table != null && isAsPlanned(batch, table.schema())) {
      source.takeBack(batch.rows());
      return List.of();
    }
    if (!taken.contains(id)) {
      withdrawn.add(id);
      return List.of();
    }
    if (clears) {
      throw undecided(planned);
    }
    if (table != null && wasRefusedForItsRows(batch, table.schema())) {
      throw new TallowException(
          ErrorCode.UNAVAILABLE,
          "rows of table '" + planned.name() + "' were deleted while the write corrected them");
    }
    if (table != null && table.schema().holds(planned.version(), Reliance.WRITE, null)) {
      return addressedTo(table, batch);
    }
    // A dropped table may come back, so the part that it took must not pass for the whole.
    if (table == null) {
      throw undecided(planned);
    }
    if (!mayArriveLate(planned, table.schema()) || writesFormerField(batch, planned, table)) {
      throw undecided(planned);
    }
    // New regions may come from a TRUNCATE. Rows that outlive it must be right as new rows too.
    if (!hasItsRegion(batch) && !(source.mayOutliveTruncation() && keepsNames(planned, table))) {
      throw undecided(planned);
    }
    return addressedTo(table, batch);
  }

  /**
   * Whether rows can still count as older than the table's changes, once those have been answered.
   * A renamed table may since have been copied, a new constraint has been checked without the rows,
   * and a longer TTL would keep rows that the old one had removed.
   */
  private static boolean mayArriveLate(TableSchema planned, TableSchema current) {
    long ttl = current.ttlNanos();
    return planned.name().equals(current.name())
        && NewConstraints.between(planned, current).isEmpty()
        && (planned.ttlNanos() == 0 || (ttl != 0 && ttl <= planned.ttlNanos()));
  }

  /** A field that was renamed may since have been copied, and then dropped. */
  private static boolean writesFormerField(
      RegionBatch batch, TableSchema planned, TableView table) {
    var former = new BitSet();
    for (Column field : planned.fields()) {
      Column now = table.column(field.name());
      former.set(field.id(), now == null || now.id() != field.id());
    }
    var row = new RowBuilder();
    for (var rows = new RowBatchReader(batch.rows()); !former.isEmpty() && rows.next(); ) {
      rows.copyTo(row);
      if (row.fieldIds().intersects(former)) {
        return true;
      }
    }
    return false;
  }

  /** Sending it again would not help, and the table's other batches are stored (S23). */
  private boolean wasRefusedForItsRows(RegionBatch batch, TableSchema current) {
    boolean reliesOnRows =
        (batch.use() != null && batch.use().inMicroseconds())
            || leavesOutNulls(batch)
            || RowRules.of(current).filter(RowRules::tellsNewRowsApart).isPresent();
    return reliesOnRows && isAsPlanned(batch, current);
  }

  private static boolean leavesOutNulls(RegionBatch batch) {
    return batch.use() != null && batch.use().nulledIds() != null;
  }

  private boolean isAsPlanned(RegionBatch batch, TableSchema current) {
    return current.version() == batch.version() && hasItsRegion(batch);
  }

  /** UNDROP may have given the region to another table. */
  private boolean hasItsRegion(RegionBatch batch) {
    Route route = mirror.route(batch.regionId());
    return route != null && route.tableId() == batch.tableId();
  }

  private static boolean keepsNames(TableSchema planned, TableView table) {
    return planned.columns().stream().allMatch(old -> old.equals(table.column(old.name())));
  }

  private List<RegionBatch> addressedTo(TableView table, RegionBatch batch) {
    var renewed =
        new RegionBatch(
            batch.regionId(),
            batch.tableId(),
            table.schema().version(),
            batch.rows(),
            batch.rows().length,
            leavesOutNulls(batch) ? batch.use() : null);
    return hasItsRegion(batch) ? List.of(renewed) : renewed.dealTo(table);
  }

  private static TallowException undecided(TableSchema planned) {
    return new TallowException(
        ErrorCode.UNAVAILABLE,
        "table '" + planned.name() + "' changed while the rows were on their way");
  }
}
