package io.tallow.coordinator.leader;

import io.tallow.coordinator.procedures.Task;
import io.tallow.procedure.Failure;
import io.tallow.procedure.Procedure;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Remembers, from term to term, the steps whose changes threw and so ended this coordinator's term.
 *
 * <p>The first fault may come from a damaged working state, so the step runs once more. After the
 * second it fails without running, and its procedure rolls back. A step past its commit point
 * cannot roll back, and is tried again when it is forgotten.
 */
public final class FaultySteps {
  private static final Duration MEMORY = Duration.ofMinutes(5);

  private record Step(long procedureId, String name) {
    static Step of(Procedure<Task> procedure) {
      return new Step(procedure.id(), procedure.step().name());
    }
  }

  private record Fault(String error, long at, boolean isRepeated) {}

  private final Map<Step, Fault> faults = new HashMap<>();

  void note(Procedure<Task> procedure, RuntimeException bug, long now) {
    faults.compute(
        Step.of(procedure), (_, earlier) -> new Fault(bug.toString(), now, earlier != null));
  }

  /** Why the procedure's step must not run, or null if it may. */
  @Nullable Failure failureOf(Procedure<Task> procedure, long now) {
    faults.values().removeIf(fault -> now - fault.at() > MEMORY.toNanos());
    Fault fault = faults.isEmpty() ? null : faults.get(Step.of(procedure));
    return fault != null && fault.isRepeated()
        ? new Failure(Failure.INTERNAL, "its changes could not be applied: " + fault.error())
        : null;
  }
}
