package io.tallow.wire.fair;

import io.tallow.wire.fair.FairQueue.Turn;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;

/** A node's worker threads. Each task is one turn, and should be short. It is thread-safe. */
public final class SharedWorkers {
  /** A request that has used less is not worth slowing down. */
  private static final long LARGE_NANOS = Duration.ofMillis(10).toNanos();

  /** Each thread then runs less, the more of them there are for a core. */
  private static final int REST_PER_WAIT = 4;

  /** On a host that is always full, large work still gets a ninth of its threads' time. */
  private static final int MOST_REST_PER_RUN = 8;

  private final Loop loop;
  private final FairQueue queue;

  /** There are two places a core, since a tenant gets half of them at most. */
  public SharedWorkers(Loop loop, int cores) {
    this.loop = loop;
    this.queue = new FairQueue(loop, 2L * cores, this::dispatch);
  }

  /** Every task is run, also once the request is stopped: it should then check, and end. */
  public Executor of(Job job) {
    return task -> {
      queue.add(job, turn -> run(turn, task));
      dispatch();
    };
  }

  /**
   * Like {@link #of}, for work that should take only the processor time that is left. Nodes share a
   * host's cores, and the kernel would give each of their scans as much as a gateway's one thread.
   */
  public Executor yielding(Job job) {
    Executor turns = of(job);
    return task -> turns.execute(job.usedNanos() < LARGE_NANOS ? task : () -> runAndRest(task));
  }

  private void runAndRest(Runnable task) {
    long start = loop.nanoTime();
    long ranBefore = loop.threadNanos();
    task.run();
    long ran = loop.threadNanos() - ranBefore;
    // Interrupts and other nodes' small tasks take a little also where cores are idle.
    long waited = loop.nanoTime() - start - ran - ran / 2;
    if (waited > 0) {
      LockSupport.parkNanos(
          Math.min(REST_PER_WAIT * waited, MOST_REST_PER_RUN * Math.min(ran, LARGE_NANOS)));
    }
  }

  private void dispatch() {
    for (Turn next = queue.poll(); next != null; next = queue.poll()) {
      Turn turn = next;
      loop.workers().execute(() -> turn.use.accept(turn));
    }
  }

  private void run(Turn turn, Runnable task) {
    long start = loop.nanoTime();
    try {
      task.run();
    } finally {
      long cost = loop.nanoTime() - start;
      turn.job.use(cost);
      turn.end(cost);
      dispatch();
    }
  }
}
