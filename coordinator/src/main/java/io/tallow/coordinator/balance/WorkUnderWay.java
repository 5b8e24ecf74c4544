package io.tallow.coordinator.balance;

import io.tallow.coordinator.procedures.Task;
import io.tallow.coordinator.state.Change;
import io.tallow.procedure.Executor;
import io.tallow.procedure.Ledger;
import io.tallow.procedure.Submission;
import java.util.HashMap;
import java.util.Map;

/** The moves and splits that one policy has started, at most one for each region. */
public final class WorkUnderWay {
  private final Ledger<Task> ledger;
  private final Executor<Task, Change> executor;
  private final Map<Long, Long> proceduresByRegion = new HashMap<>();

  public WorkUnderWay(Ledger<Task> ledger, Executor<Task, Change> executor) {
    this.ledger = ledger;
    this.executor = executor;
  }

  void start(long regionId, Submission<Task> submission) {
    proceduresByRegion.put(regionId, executor.submit(submission));
  }

  void forgetFinished() {
    proceduresByRegion.values().removeIf(id -> ledger.find(id) == null);
  }

  boolean includes(long regionId) {
    return proceduresByRegion.containsKey(regionId);
  }

  boolean isEmpty() {
    return proceduresByRegion.isEmpty();
  }
}
