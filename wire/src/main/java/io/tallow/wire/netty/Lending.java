package io.tallow.wire.netty;

import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Lets another thread run a task of an idle loop, since waking the loop's own thread takes longer
 * than a small query. Every task and timer runs under one lock, so they still run one at a time,
 * and each sees what the ones before it did.
 */
final class Lending {
  /** A borrower has work of its own, so a longer chain of tasks goes back to the loop's thread. */
  private static final int MOST_BORROWED_TASKS = 16;

  private final Executor thread;
  private final BiFunction<Duration, Runnable, Loop.Timer> clock;
  private final ReentrantLock turn = new ReentrantLock();
  private final AtomicInteger queued = new AtomicInteger();

  // The rest belongs to the holder of the lock.
  private final Queue<Runnable> borrowedTasks = new ArrayDeque<>();
  private final Queue<Alarm> unsetAlarms = new ArrayDeque<>();
  private boolean lent;

  /** Both arguments run their tasks on the loop's own thread. */
  Lending(Executor thread, BiFunction<Duration, Runnable, Loop.Timer> clock) {
    this.thread = thread;
    this.clock = clock;
  }

  void execute(Runnable task) {
    if (turn.isHeldByCurrentThread() && lent) {
      borrowedTasks.add(task);
      return;
    }
    queued.incrementAndGet();
    thread.execute(() ->
        runInTurn(() -> {
          queued.decrementAndGet();
          task.run();
        }));
  }

  /** Setting a timer would wake the thread, and a borrower mostly cancels it before it leaves. */
  Loop.Timer schedule(Duration delay, Runnable task) {
    Alarm alarm = new Alarm(delay, task);
    if (turn.isHeldByCurrentThread() && lent) {
      unsetAlarms.add(alarm);
    } else {
      alarm.set();
    }
    return alarm;
  }

  /** Runs a task and those that it submits on this thread, unless the loop has other work. */
  boolean tryRunHere(Runnable task) {
    if (queued.get() > 0 || turn.isHeldByCurrentThread() || !turn.tryLock()) {
      return false;
    }
    try {
      lent = true;
      borrowedTasks.add(task);
      for (int i = 0; i < MOST_BORROWED_TASKS && !borrowedTasks.isEmpty(); i++) {
        NettyLoop.runLogged(borrowedTasks.remove());
      }
      lent = false;
      while (!borrowedTasks.isEmpty()) {
        execute(borrowedTasks.remove());
      }
      while (!unsetAlarms.isEmpty()) {
        unsetAlarms.remove().set();
      }
    } finally {
      turn.unlock();
    }
    return true;
  }

  private void runInTurn(Runnable task) {
    turn.lock();
    try {
      task.run();
    } finally {
      turn.unlock();
    }
  }

  /** A timer that a borrower can cancel even while the loop's thread waits to run it. */
  private final class Alarm implements Loop.Timer {
    private final Duration delay;
    private final Runnable task;
    private Loop.@Nullable Timer timer;
    private boolean cancelled;

    Alarm(Duration delay, Runnable task) {
      this.delay = delay;
      this.task = task;
    }

    void set() {
      if (!cancelled) {
        timer = clock.apply(delay, () -> runInTurn(this::ring));
      }
    }

    private void ring() {
      if (!cancelled) {
        task.run();
      }
    }

    @Override
    public void cancel() {
      cancelled = true;
      if (timer != null) {
        timer.cancel();
      }
    }
  }
}
