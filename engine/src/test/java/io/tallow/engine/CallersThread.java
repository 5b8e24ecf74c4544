package io.tallow.engine;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/** Runs tasks on the caller's thread, one after the other. Hundreds of turns could not nest. */
final class CallersThread implements Executor {
  private final Queue<Runnable> tasks = new ArrayDeque<>();

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (tasks.size() == 1) {
      for (; !tasks.isEmpty(); tasks.remove()) {
        tasks.element().run();
      }
    }
  }
}
