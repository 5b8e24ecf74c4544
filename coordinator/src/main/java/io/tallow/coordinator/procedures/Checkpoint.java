package io.tallow.coordinator.procedures;

import static java.util.Objects.requireNonNull;

import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.state.Span;
import io.tallow.coordinator.state.Table;
import io.tallow.coordinator.state.Tenure;
import io.tallow.model.Database;
import io.tallow.model.TableSchema;
import io.tallow.procedure.Ledger;
import io.tallow.procedure.Procedure;
import io.tallow.wire.Placement;
import io.tallow.wire.RegionCheckpoint;
import io.tallow.wire.Token;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.stream.Stream;

/**
 * Some databases as they were just before one change to the catalog (S26): their tables, their
 * regions' manifests, the work of committed statements that regions may lack, and where the logs
 * lie. Taking one pauses nothing and flushes nothing.
 */
final class Checkpoint {
  /** One region, and the id under which a backup files its objects. */
  record Source(Region region, long filedUnder, List<Span> spans) {}

  private final ClusterState state;
  private final long stamp;
  private final long wallNanos;
  private final long expiryTime;
  private final List<Token> tokens;
  private final List<Database> databases;
  private final Map<Long, TableSchema> tables = new LinkedHashMap<>();
  private final List<Source> sources = new ArrayList<>();
  private final Map<Long, Long> correctionsByTable = new HashMap<>();
  private final Map<Long, TableRows> rowsByRegion = new HashMap<>();
  private final CheckpointLogs logs;

  /** The very next change must be one that is made for it, so that no stamp has that index yet. */
  Checkpoint(Context context, Ledger<Task> ledger, Backup.Job job) {
    state = context.state();
    stamp = state.index() + 1;
    wallNanos = context.wallNanos();
    expiryTime = context.expiryTime();
    tokens = List.copyOf(context.catalog().tokens());
    databases = job.databases(context);
    job.tables(context)
        .filter(Table::visible)
        .forEach(table -> tables.put(table.id(), table.schema()));
    regionsOf(context, job)
        .forEach(region ->
            sources.add(
                new Source(region, job.filedUnder(context, region), state.unflushedSpans(region))));
    ledger.unfinished().stream().map(Procedure::step).forEach(step -> noteCommitted(context, step));
    logs = new CheckpointLogs(context, sources.stream().flatMap(each -> each.spans.stream()));
  }

  /** After an accepted loss, only a region's owner can tell what it holds, until it has flushed. */
  static Optional<Region> regionInDoubt(Context context, Backup.Job job) {
    return regionsOf(context, job)
        .filter(region ->
            region.lack() != null
                || region.isRefused()
                || region.lease() == Tenure.NO_OWNER
                || region.tenure().skippedEpochs() != 0
                || region.contents().replay().stream().anyMatch(Span::mayBeFlushed))
        .findFirst();
  }

  private static Stream<Region> regionsOf(Context context, Backup.Job job) {
    return job.tables(context)
        .filter(Table::visible)
        .flatMap(table -> DroppedTables.visibleRegions(context, table.id()).stream());
  }

  private void noteCommitted(Context context, Task step) {
    if (step instanceof CorrectRows.Publish publish) {
      correctionsByTable.put(publish.job().tableId(), publish.job().id());
    } else if (step instanceof ChangeTables.StoreRows block) {
      block.corrections().forEach(each -> correctionsByTable.put(each.tableId(), each.id()));
      block.rows().forEach(rows -> rowsByRegion.putAll(rows.byRegion(context)));
    }
  }

  long wallNanos() {
    return wallNanos;
  }

  List<Token> tokens() {
    return tokens;
  }

  List<Source> sources() {
    return sources;
  }

  CheckpointLogs logs() {
    return logs;
  }

  /** Each table hides the rows that had expired, whatever becomes of its TTL in a restore. */
  SequencedMap<Database, List<TableSchema>> schemas() {
    return Backup.Job.byDatabase(
        databases,
        tables.values().stream()
            .map(table ->
                table
                    .withEachExpiry(
                        each -> each.withExpiry(each.ttlNanos(), each.oldestLiveTime(expiryTime)))
                    .withOwed(List.of())));
  }

  /** The ends of the logs must be known. */
  RegionCheckpoint of(Source source) {
    Region region = source.region;
    TableRows rows = rowsByRegion.get(region.id());
    return new RegionCheckpoint(
        stamp,
        wallNanos,
        region.id(),
        region.epoch(),
        region.range(),
        requireNonNull(tables.get(region.tableId())),
        placementOf(source),
        region.contents().manifest(),
        source.spans.stream().flatMap(span -> logs.locate(span).stream()).toList(),
        correctionsByTable.getOrDefault(region.tableId(), 0L),
        rows == null ? null : rows.batch());
  }

  /** The disk nodes that had its objects then, at their present addresses. */
  Placement placementOf(Source source) {
    return new Placement(
        source.region.contents().placementVersion(),
        source.region.contents().disks().stream()
            .map(state::findIdentity)
            .filter(Objects::nonNull)
            .toList());
  }
}
