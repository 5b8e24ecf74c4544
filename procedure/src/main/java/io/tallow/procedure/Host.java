package io.tallow.procedure;

import java.time.Duration;

/** What the {@link Executor} needs from the leader that it runs on. All on one thread. */
public interface Host<P extends Step<P>, C> {
  /** Runs the procedure's current step against the working state. */
  Outcome<P, C> run(Procedure<P> procedure);

  /**
   * Returns a step's outcome if all of it can be applied now, and otherwise one to take instead.
   */
  default Outcome<P, C> check(Procedure<P> procedure, Outcome<P, C> outcome) {
    return outcome;
  }

  /** Runs the code that applies a step's outcome. If that throws, only a part has been applied. */
  default void apply(Procedure<P> procedure, Runnable effects) {
    effects.run();
  }

  /** Applies a change to the working state, and adds it to the entry being gathered. */
  void change(C change);

  /** Applies an event to the working ledger, and adds it to the entry being gathered. */
  void record(Event<P> event);

  /** Whether the entry being gathered is large enough, so that further steps should wait. */
  boolean entryIsFull();

  /** Whether the entry is so large that the cluster's own steps, too, must wait for the next. */
  default boolean entryIsOverfull() {
    return false;
  }

  /** Whether another of the tenants' procedures may start now. Those that have started go on. */
  default boolean admitsMore() {
    return true;
  }

  /** Runs the action once all changes so far have committed, unless leadership ends first. */
  void afterCommit(Runnable action);

  /** Runs the action later, unless leadership ends first. */
  void schedule(Duration delay, Runnable action);

  long wallClockMillis();
}
