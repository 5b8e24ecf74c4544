package io.tallow.coordinator.leader;

import io.tallow.coordinator.procedures.Restore;
import io.tallow.coordinator.procedures.Task;
import io.tallow.procedure.Failure;
import io.tallow.procedure.Procedure;

/**
 * Fails a restore as soon as one of its names is taken. While it waited for its folder, it would
 * hold up all changes to the database of that name.
 */
record DoomedRestores(Workspace workspace) {

  void check(long id) {
    Procedure<Task> procedure = workspace.ledger().find(id);
    Failure refusal =
        procedure == null
            ? null
            : Restore.refusal(
                workspace.state().catalog(), workspace.ledger(), id, procedure.step());
    if (refusal != null) {
      workspace.executor().fail(id, refusal);
    }
  }

  /** Call it when a database has been made, or a drop has ended and may have left one. */
  void checkAll() {
    workspace.ledger().unfinished().stream()
        .filter(procedure -> procedure.step() instanceof Restore)
        .toList()
        .forEach(restore -> check(restore.id()));
  }
}
