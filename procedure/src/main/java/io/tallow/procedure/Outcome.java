package io.tallow.procedure;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * What running a step yields. A step only reads; everything that it wants done is in this value.
 *
 * @param <P> the application's steps
 * @param <C> the application's changes to its state
 */
public sealed interface Outcome<P, C> {
  /**
   * Makes changes and checkpoints the next step, in one entry (S1).
   *
   * @param children procedures that must finish before the next step runs
   */
  record Next<P, C>(List<C> changes, P step, List<Submission<P>> children)
      implements Outcome<P, C> {}

  /**
   * Makes changes and finishes, in one entry. The count goes into the {@link Result}.
   *
   * @param sequels procedures that begin in that entry, and that nobody waits for
   */
  record Done<P, C>(List<C> changes, long count, List<Submission<P>> sequels)
      implements Outcome<P, C> {
    public Done(List<C> changes, long count) {
      this(changes, count, List.of());
    }

    public Done(List<C> changes) {
      this(changes, 0);
    }
  }

  /** Runs the step again when the topic is signalled, and on a timer in case it never is. */
  record Wait<P, C>(Object topic, String reason) implements Outcome<P, C> {}

  /**
   * Talks to other nodes, once all earlier changes have committed (S1). The reply yields the step's
   * real outcome, computed from the state at that time. If the call fails, or the leader changes,
   * the step runs again, so the call must be safe to repeat.
   */
  record Call<P, C>(String reason, Supplier<CompletableFuture<Supplier<Outcome<P, C>>>> start)
      implements Outcome<P, C> {}

  /** Abandons the procedure, in the way that the step's {@link Step#undo} says. */
  record Fail<P, C>(Failure failure) implements Outcome<P, C> {}
}
