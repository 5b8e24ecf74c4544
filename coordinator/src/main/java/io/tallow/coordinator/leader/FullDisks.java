package io.tallow.coordinator.leader;

import io.tallow.coordinator.procedures.Task;
import io.tallow.coordinator.state.Change;
import io.tallow.procedure.Executor;
import io.tallow.procedure.Procedure;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/** While the disks take no writes, rolls back what needs space and holds up what would free it. */
final class FullDisks {
  private static final Duration PERIOD = Duration.ofSeconds(1);

  /** An alter may shorten a TTL, or the time for which dropped tables are kept. */
  private static final Set<String> FREE_SPACE =
      Set.of(
          "drop_database",
          "drop_table",
          "truncate_table",
          "purge_table",
          "alter_table",
          "alter_database");

  /** The only procedures that both lock tables and write to the disks. */
  private static final Set<String> NEED_SPACE = Set.of("restore", "undrop_table");

  private final Workspace workspace;
  private final Executor<Task, Change> executor;

  /** One that finishes within a period had no need to give way. */
  private Set<Long> inTheWay = Set.of();

  FullDisks(Workspace workspace) {
    this.workspace = workspace;
    executor = workspace.executor();
  }

  void start() {
    workspace.term().every(PERIOD, this::makeWay);
  }

  private void makeWay() {
    Set<Long> before = inTheWay;
    inTheWay = workspace.liveness().areDisksFull() ? findInTheWay() : Set.of();
    for (long id : inTheWay) {
      if (before.contains(id) && workspace.ledger().find(id) != null) {
        executor.cancel(
            id, "the disks are full, and a change that may free space was waiting for this");
      }
    }
  }

  private Set<Long> findInTheWay() {
    Set<Long> seen = new HashSet<>();
    Set<Long> found = new HashSet<>();
    for (Procedure<Task> freeing : workspace.ledger().unfinished()) {
      var ahead = FREE_SPACE.contains(freeing.type()) ? executor.blockerOf(freeing) : null;
      for (; ahead != null && seen.add(ahead.id()); ahead = executor.blockerOf(ahead)) {
        if (NEED_SPACE.contains(ahead.type())) {
          found.add(ahead.id());
        }
      }
    }
    return found;
  }
}
