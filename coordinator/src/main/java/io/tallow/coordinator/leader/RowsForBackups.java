package io.tallow.coordinator.leader;

import io.tallow.coordinator.procedures.Backup;
import io.tallow.wire.Probe;

/**
 * Keeps the rows that expire while a backup runs, since it holds all that were live at its start.
 * Storage nodes delete only by a time that they have been told, so no backup need wait for them.
 */
final class RowsForBackups {

  private final Workspace workspace;

  /** No later than the start of any backup that has yet to record its own. */
  private long beforePlans = Probe.UNKNOWN_TIME;

  RowsForBackups(Workspace workspace) {
    this.workspace = workspace;
  }

  void advance() {
    long earliest = Long.MAX_VALUE;
    boolean isPlanning = false;
    for (var procedure : workspace.ledger().unfinished()) {
      isPlanning |= procedure.step() instanceof Backup.Plan;
      if (procedure.step() instanceof Backup.Writing writing) {
        earliest = Math.min(earliest, writing.job().expiryTime());
      }
    }
    if (!isPlanning) {
      beforePlans = workspace.context().expiryTime();
    }
    workspace.context().liveness().allowDeletionBy(Math.min(earliest, beforePlans));
  }
}
