package io.tallow.coordinator.leader;

import io.tallow.coordinator.procedures.Backup;
import io.tallow.coordinator.procedures.Task;
import io.tallow.coordinator.state.Catalog;
import io.tallow.coordinator.state.Node;
import io.tallow.coordinator.state.Table;
import io.tallow.model.Database;
import io.tallow.model.OwedRows;
import io.tallow.model.TableSchema;
import io.tallow.model.TtlCut;
import io.tallow.procedure.Procedure;
import io.tallow.wire.DiskHealth;
import io.tallow.wire.Probe;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the rows of a backup's database that expire while it runs, since it holds all that were
 * live at its start. Storage nodes delete only by a time that they have been told, so no backup
 * need wait for them. A backup that lingers is cancelled if the disks are full.
 */
final class RowsForBackups {
  private static final long WHOLE_CLUSTER = 0;

  /** Each probe lists the oldest holds. Any younger ones cover all databases. */
  private static final int MOST_LISTED = 64;

  private static final Duration PATIENCE_ON_FULL_DISKS = Duration.ofHours(1);

  /** For a backup that cannot flush, while a shorter TTL that would make room waits for it. */
  private static final Duration PATIENCE_IN_DEADLOCK = Duration.ofSeconds(15);

  /** Disks refuse objects below this share of {@link DiskHealth#keptFreeBytes}. */
  private static final int SHARE_REFUSING_OBJECTS = 8;

  private record Progress(Task step, long sinceNanos) {}

  private final Workspace workspace;

  /** The time at the last round, which is no later than the start of a backup that is new since. */
  private long lastRound = Probe.UNKNOWN_TIME;

  /** By backup that has yet to record its start, the last round before it was first seen. */
  private Map<Long, Long> planning = Map.of();

  private Map<Long, Progress> progress = Map.of();

  RowsForBackups(Workspace workspace) {
    this.workspace = workspace;
  }

  void advance() {
    long now = workspace.context().expiryTime();
    Map<Long, Long> stillPlanning = new HashMap<>();
    List<Probe.Hold> holds = new ArrayList<>();
    Map<Long, Progress> nextProgress = new HashMap<>();
    List<Long> inTheWay = new ArrayList<>();
    for (Procedure<Task> procedure : workspace.ledger().unfinished()) {
      Probe.Hold hold = holdOf(procedure);
      if (hold == null) {
        continue;
      }
      holds.add(hold);
      if (procedure.step() instanceof Backup.Plan) {
        stillPlanning.put(procedure.id(), hold.sinceNanos());
      }
      Progress last = progress.get(procedure.id());
      if (last == null || !last.step.equals(procedure.step())) {
        last = new Progress(procedure.step(), workspace.term().nanoTime());
      }
      nextProgress.put(procedure.id(), last);
      if (mustGiveWay(procedure, hold, workspace.term().nanoTime() - last.sinceNanos)) {
        inTheWay.add(procedure.id());
      }
    }
    planning = stillPlanning;
    progress = nextProgress;
    lastRound = now;
    announce(now, holds);
    inTheWay.forEach(id ->
        workspace
            .executor()
            .cancel(
                id, "the disks are full, and this backup kept expired rows from being deleted"));
  }

  private Probe.@Nullable Hold holdOf(Procedure<Task> procedure) {
    if (!Backup.makesPasses(procedure.step(), workspace.state().version())) {
      return null;
    }
    if (procedure.step() instanceof Backup.Writing writing) {
      return new Probe.Hold(writing.job().databaseId(), writing.job().expiryTime());
    }
    if (!(procedure.step() instanceof Backup.Plan plan)) {
      return null;
    }
    long since = planning.getOrDefault(procedure.id(), lastRound);
    if (plan.database() == null) {
      return new Probe.Hold(WHOLE_CLUSTER, since);
    }
    Database database = workspace.state().catalog().findDatabase(plan.database());
    return database == null ? null : new Probe.Hold(database.id(), since);
  }

  private void announce(long now, List<Probe.Hold> holds) {
    holds.sort(Comparator.comparingLong(Probe.Hold::sinceNanos));
    List<Probe.Hold> listed = new ArrayList<>();
    long deletable = now;
    for (Probe.Hold hold : holds) {
      if (hold.databaseId() != WHOLE_CLUSTER && listed.size() < MOST_LISTED) {
        listed.add(hold);
      } else {
        deletable = Math.min(deletable, hold.sinceNanos());
      }
    }
    workspace.clock().allowDeletionBy(deletable, listed);
  }

  private boolean mustGiveWay(Procedure<Task> backup, Probe.Hold hold, long stalledNanos) {
    if (backup.suspended() || stalledNanos > PATIENCE_ON_FULL_DISKS.toNanos()) {
      return workspace.fitness().areDisksFull()
          && covers(hold, (table, _) -> table.ttlNanos() != 0 || owes(table, hold));
    }
    return stalledNanos > PATIENCE_IN_DEADLOCK.toNanos()
        && workspace.fitness().areDisksFull()
        && workspace.fitness().disksFullOrNot().stream().anyMatch(this::refusesObjects)
        && covers(hold, (table, window) -> waitsForBackup(table, window, hold));
  }

  private static boolean owes(TableSchema table, Probe.Hold hold) {
    return owedFrom(table, hold) != Long.MAX_VALUE;
  }

  private static long owedFrom(TableSchema table, Probe.Hold hold) {
    return table.allOwed().stream()
        .filter(owed -> owed.backup().expiryNanos() == hold.sinceNanos())
        .mapToLong(OwedRows::from)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private boolean waitsForBackup(TableSchema table, Duration window, Probe.Hold hold) {
    if (owedFrom(table, hold)
        < workspace
            .context()
            .expiryIn(table.databaseId())
            .kept(table)
            .oldestLiveTime(hold.sinceNanos())) {
      return true;
    }
    TtlCut cut = table.ttlCut();
    return cut != null
        && hold.sinceNanos() - cut.atNanos() < window.toNanos()
        && lastRound - cut.atNanos() >= window.toNanos();
  }

  private boolean refusesObjects(Node node) {
    Probe.Reply reply = workspace.liveness().lastReply(node.name());
    DiskHealth disk = reply == null ? null : reply.disk();
    return disk != null && disk.freeBytes() < disk.keptFreeBytes() / SHARE_REFUSING_OBJECTS;
  }

  /** Tests the expiry of each table and materialized view, with its database's undrop window. */
  private boolean covers(Probe.Hold hold, BiPredicate<TableSchema, Duration> test) {
    Catalog catalog = workspace.state().catalog();
    return catalog.databases().stream()
        .filter(
            database -> hold.databaseId() == WHOLE_CLUSTER || hold.databaseId() == database.id())
        .anyMatch(database ->
            catalog.tablesOf(database.id()).stream()
                .map(Table::schema)
                .flatMap(table ->
                    Stream.concat(
                        Stream.of(table),
                        table.allRollups().stream().map(view -> view.expiryOn(table))))
                .anyMatch(table -> test.test(table, database.options().undropWindow())));
  }
}
