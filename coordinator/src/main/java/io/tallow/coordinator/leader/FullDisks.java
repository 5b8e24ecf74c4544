package io.tallow.coordinator.leader;

import io.tallow.coordinator.procedures.CorrectRows;
import io.tallow.coordinator.procedures.Task;
import io.tallow.coordinator.state.Change;
import io.tallow.procedure.Executor;
import io.tallow.procedure.Procedure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Keeps procedures that need space from holding up those that would free it. They are rolled back,
 * or after their commit {@linkplain Overtaking overtaken}.
 */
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

  /** These lock tables, and wait for room before their commit. A block is refused instead. */
  private static final Set<String> NEED_SPACE = Set.of("restore", "undrop_table", CorrectRows.TYPE);

  /** Longer than a usual failover, for which a procedure that stores rows may also wait. */
  private static final int PERIODS_UNTIL_STUCK = 10;

  private final Workspace workspace;
  private final Executor<Task, Change> executor;

  /** One that finishes within a period had no need to give way. */
  private Set<Long> inTheWay = Set.of();

  private Map<Long, Integer> periodsStoring = Map.of();

  FullDisks(Workspace workspace) {
    this.workspace = workspace;
    executor = workspace.executor();
  }

  void start() {
    workspace.term().every(PERIOD, this::makeWay);
  }

  private void passStuck() {
    Map<Long, Integer> periods = new HashMap<>();
    List<Procedure<Task>> stuck = new ArrayList<>();
    for (Procedure<Task> each : workspace.ledger().unfinished()) {
      if (each.step().storesRows()) {
        int count = periodsStoring.getOrDefault(each.id(), 0) + 1;
        periods.put(each.id(), count);
        if (count > PERIODS_UNTIL_STUCK) {
          stuck.add(each);
        }
      }
    }
    periodsStoring = periods;
    if (!stuck.isEmpty()) {
      new Overtaking(workspace).makeWay(stuck, each -> FREE_SPACE.contains(each.type()));
    }
  }

  private void makeWay() {
    passStuck();
    Set<Long> before = inTheWay;
    inTheWay = workspace.fitness().areDisksFull() ? findInTheWay() : Set.of();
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
