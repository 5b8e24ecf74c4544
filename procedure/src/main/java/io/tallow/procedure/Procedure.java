package io.tallow.procedure;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The replicated record of an unfinished procedure.
 *
 * @param id rises with submission order, which is also the order in which locks are granted
 * @param parent the procedure that waits for this one, or {@link #NO_PARENT}
 * @param failure set while it rolls back
 * @param history the first step and the latest ones
 */
public record Procedure<P extends Step<P>>(
    long id,
    long parent,
    String type,
    String subject,
    @Nullable String tenant,
    @Nullable String key,
    List<Lock> locks,
    P step,
    @Nullable Failure failure,
    boolean suspended,
    List<StepStart> history) {
  public static final long NO_PARENT = 0;
  private static final int HISTORY_LIMIT = 12;

  static <P extends Step<P>> Procedure<P> of(
      long id, long parent, Submission<P> submission, long nowMillis) {
    P step = submission.firstStep();
    return new Procedure<>(
        id,
        parent,
        submission.type(),
        submission.subject(),
        submission.tenant(),
        submission.key(),
        submission.locks(),
        step,
        null,
        false,
        List.of(new StepStart(step.name(), nowMillis)));
  }

  /** Whether it has got past its first step. */
  public boolean started() {
    return history.size() > 1;
  }

  Procedure<P> advance(P next, @Nullable Failure newFailure, long nowMillis) {
    List<StepStart> longer = new ArrayList<>(history);
    // A step that goes round again is still one step.
    if (!started() || !history.getLast().step().equals(next.name())) {
      if (longer.size() == HISTORY_LIMIT) {
        longer.remove(1);
      }
      longer.add(new StepStart(next.name(), nowMillis));
    }
    return new Procedure<>(
        id, parent, type, subject, tenant, key, locks, next, newFailure, suspended, longer);
  }

  Procedure<P> suspend(boolean nowSuspended) {
    return new Procedure<>(
        id, parent, type, subject, tenant, key, locks, step, failure, nowSuspended, history);
  }
}
