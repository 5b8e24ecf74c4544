package io.tallow.wire.runtime;

import java.util.concurrent.Executor;

/** {@linkplain Loop#workers Workers} that are real threads, each of which may keep its core. */
public interface WorkerThreads extends Executor {
  /** Whether a task waits for a thread, so that a thread must not take on more by itself. */
  boolean hasWaitingTask();

  /** Lets any thread that waits for the caller's core, such as a loop, run first. */
  void giveWay();
}
