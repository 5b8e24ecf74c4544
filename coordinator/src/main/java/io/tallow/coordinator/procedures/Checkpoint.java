package io.tallow.coordinator.procedures;

import static java.util.Objects.requireNonNull;

import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.state.Span;
import io.tallow.coordinator.state.Table;
import io.tallow.coordinator.state.Tenure;
import io.tallow.model.Alert;
import io.tallow.model.Database;
import io.tallow.model.TableSchema;
import io.tallow.model.draft.StagedName;
import io.tallow.model.version.Feature;
import io.tallow.procedure.Ledger;
import io.tallow.procedure.Procedure;
import io.tallow.wire.ArchiveState;
import io.tallow.wire.LeaderTime;
import io.tallow.wire.LogSpan;
import io.tallow.wire.Placement;
import io.tallow.wire.RegionCheckpoint;
import io.tallow.wire.Token;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Some databases as they were just before one change to the catalog (S26): their tables, their
 * regions' manifests, the work of committed statements that regions may lack, and where the logs
 * lie. Taking one pauses nothing and flushes nothing.
 */
public final class Checkpoint {
  private final ClusterState state;
  private final Ledger<Task> ledger;
  private final long stamp;
  private final LeaderTime cut;
  private final long wallNanos;
  private final long expiryTime;
  private final List<Token> tokens;
  private final List<Alert> alerts;
  private final List<Database> databases;
  private final Map<Long, TableSchema> tables = new LinkedHashMap<>();
  private final Map<Long, List<Region>> regionsByTable = new LinkedHashMap<>();
  private final Map<Long, List<Span>> spansByRegion = new HashMap<>();
  private final Map<Long, Long> correctionsByTable = new HashMap<>();
  private final Map<Long, TableRows> rowsByRegion = new HashMap<>();

  /** The state may go on changing, but its next change must not have been committed yet. */
  public Checkpoint(
      ClusterState state,
      Ledger<Task> ledger,
      LeaderTime cut,
      long wallNanos,
      long expiryTime,
      List<Database> databases) {
    this.state = state;
    this.ledger = ledger;
    this.cut = cut;
    this.wallNanos = wallNanos;
    this.expiryTime = expiryTime;
    this.databases = databases;
    stamp = state.index() + 1;
    Set<Long> ids = databases.stream().map(Database::id).collect(Collectors.toSet());
    tokens =
        state.catalog().tokens().stream()
            .filter(
                each -> each.databaseId() == Token.ALL_DATABASES || ids.contains(each.databaseId()))
            .toList();
    alerts = List.copyOf(state.catalog().alerts());
    tablesOf(state, databases)
        .forEach(table -> {
          tables.put(table.id(), table.schema());
          regionsByTable.put(table.id(), visibleRegions(state, table));
        });
    regions()
        .filter(region -> !isInDoubt(region))
        .forEach(region -> spansByRegion.put(region.id(), state.unflushedSpans(region)));
    ledger.unfinished().stream().map(Procedure::step).forEach(this::noteCommitted);
  }

  static Optional<Region> regionInDoubt(ClusterState state, List<Database> databases) {
    return tablesOf(state, databases)
        .flatMap(table -> visibleRegions(state, table).stream())
        .filter(Checkpoint::isInDoubt)
        .findFirst();
  }

  /** The leases that may still log records of these databases. */
  static List<Long> writers(ClusterState state, List<Database> databases) {
    return tablesOf(state, databases)
        .flatMap(table -> visibleRegions(state, table).stream())
        .filter(region -> !isInDoubt(region))
        .flatMap(region -> state.unflushedSpans(region).stream())
        .map(Span::lease)
        .distinct()
        .filter(lease -> state.leases().get(lease).phase() != Lease.Phase.SEALED)
        .toList();
  }

  /** After an accepted loss, only a region's owner can tell what it holds, until it has flushed. */
  static boolean isInDoubt(Region region) {
    return region.lack() != null
        || region.isRefused()
        || region.lease() == Tenure.NO_OWNER
        || region.tenure().skippedEpochs() != 0
        || region.contents().replay().stream().anyMatch(Span::mayBeFlushed);
  }

  private static Stream<Table> tablesOf(ClusterState state, List<Database> databases) {
    return databases.stream()
        .flatMap(database -> state.catalog().tablesOf(database.id()).stream())
        .filter(table -> table.visible() && !StagedName.is(table.schema().name()));
  }

  private static List<Region> visibleRegions(ClusterState state, Table table) {
    return state.regions().ofTable(table.id()).stream().filter(region -> !region.hidden()).toList();
  }

  private void noteCommitted(Task step) {
    if (step instanceof CorrectRows.Publish publish) {
      correctionsByTable.put(publish.job().tableId(), publish.job().id());
    } else if (step instanceof ChangeTables.StoreRows block) {
      block.corrections().forEach(each -> correctionsByTable.put(each.tableId(), each.id()));
      block.rows().forEach(rows -> rowsByRegion.putAll(rows.byRegion(regionsOf(rows.tableId()))));
    }
  }

  long stamp() {
    return stamp;
  }

  long wallNanos() {
    return wallNanos;
  }

  List<Token> tokens() {
    return tokens;
  }

  List<Alert> alerts() {
    return alerts;
  }

  /** Only for a state that has stood still since, as an archive's does. */
  RestoredKeys keys(RefusedTries refused) {
    return RestoredKeys.of(state, ledger, databases, refused);
  }

  /** The same. It is null unless a hand-over had stopped the writes. */
  ArchiveState.@Nullable HandOver handOver() {
    ArchiveState archive = state.archive();
    return archive != null && archive.refusesWrites() ? archive.handOver() : null;
  }

  boolean recordsCancellations() {
    return Feature.RECORDED_CANCELLATIONS.isOn(state.version());
  }

  Stream<Region> regions() {
    return regionsByTable.values().stream().flatMap(List::stream);
  }

  List<Region> regionsOf(long tableId) {
    return regionsByTable.getOrDefault(tableId, List.of());
  }

  /** For a region that is not in doubt. */
  List<Span> spansOf(Region region) {
    return requireNonNull(spansByRegion.get(region.id()));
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

  /** {@code logs} are its spans, each with its end. */
  RegionCheckpoint of(Region region, List<LogSpan> logs) {
    TableRows rows = rowsByRegion.get(region.id());
    return new RegionCheckpoint(
        stamp,
        cut,
        wallNanos,
        region.id(),
        region.epoch(),
        region.range(),
        requireNonNull(tables.get(region.tableId())),
        placementOf(region),
        region.contents().manifest(),
        logs,
        correctionsByTable.getOrDefault(region.tableId(), 0L),
        rows == null ? null : rows.batch());
  }

  /** The disk nodes that had its objects then, at their present addresses. */
  Placement placementOf(Region region) {
    return new Placement(
        region.contents().placementVersion(),
        region.contents().disks().stream()
            .map(state::findIdentity)
            .filter(Objects::nonNull)
            .toList());
  }
}
