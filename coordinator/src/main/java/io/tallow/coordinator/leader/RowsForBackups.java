package io.tallow.coordinator.leader;

import io.tallow.coordinator.procedures.Backup;
import io.tallow.coordinator.procedures.Task;
import io.tallow.coordinator.state.Catalog;
import io.tallow.coordinator.state.Table;
import io.tallow.model.Database;
import io.tallow.procedure.Procedure;
import io.tallow.wire.Probe;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

  private final Workspace workspace;

  /** The time at the last round, which is no later than the start of a backup that is new since. */
  private long lastRound = Probe.UNKNOWN_TIME;

  /** By backup that has yet to record its start, the last round before it was first seen. */
  private Map<Long, Long> planning = Map.of();

  RowsForBackups(Workspace workspace) {
    this.workspace = workspace;
  }

  void advance() {
    long now = workspace.context().expiryTime();
    Map<Long, Long> stillPlanning = new HashMap<>();
    List<Probe.Hold> holds = new ArrayList<>();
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
      boolean isOld =
          hold.sinceNanos() != Probe.UNKNOWN_TIME
              && now - hold.sinceNanos() > PATIENCE_ON_FULL_DISKS.toNanos();
      if ((procedure.suspended() || isOld)
          && workspace.liveness().areDisksFull()
          && coversATtl(hold)) {
        inTheWay.add(procedure.id());
      }
    }
    planning = stillPlanning;
    lastRound = now;
    announce(now, holds);
    inTheWay.forEach(id ->
        workspace
            .executor()
            .cancel(
                id, "the disks are full, and this backup kept expired rows from being deleted"));
  }

  private Probe.@Nullable Hold holdOf(Procedure<Task> procedure) {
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
    workspace.liveness().allowDeletionBy(deletable, listed);
  }

  private boolean coversATtl(Probe.Hold hold) {
    Catalog catalog = workspace.state().catalog();
    return catalog.databases().stream()
        .filter(
            database -> hold.databaseId() == WHOLE_CLUSTER || hold.databaseId() == database.id())
        .flatMap(database -> catalog.tablesOf(database.id()).stream())
        .map(Table::schema)
        .anyMatch(table ->
            table.ttlNanos() != 0
                || table.allRollups().stream().anyMatch(view -> view.ttlNanos() != 0));
  }
}
