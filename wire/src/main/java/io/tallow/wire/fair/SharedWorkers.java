package io.tallow.wire.fair;

import io.tallow.wire.fair.FairQueue.Turn;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.WorkerThreads;
import java.time.Duration;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** A node's worker threads. Each task is one turn, and should be short. It is thread-safe. */
public final class SharedWorkers {
  /** A rewrite that a client comes to wait for may have to sit one out. */
  private static final long LONGEST_REST_NANOS = Duration.ofMillis(100).toNanos();

  private final Loop loop;
  private final FairQueue queue;
  private volatile double restOfUpkeep;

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

  /** Makes the executor of the node's flushes and compactions. */
  public Executor forUpkeep() {
    Job job = Job.upkeep(loop);
    return new RestingTurns(
        loop,
        of(job),
        job,
        0,
        worked -> Duration.ofNanos(Math.min(LONGEST_REST_NANOS, (long) (worked * restOfUpkeep))));
  }

  /** From now on, upkeep rests between its turns for so many times as long as it has worked. */
  public void restUpkeep(double times) {
    restOfUpkeep = times;
  }

  private void dispatch() {
    for (Turn next = queue.poll(); next != null; next = queue.poll()) {
      Turn turn = next;
      loop.workers().execute(() -> runFrom(turn));
    }
  }

  private void runFrom(Turn first) {
    try {
      for (Turn turn = first; turn != null; turn = nextOnThisThread()) {
        turn.use.accept(turn);
      }
    } finally {
      dispatch();
    }
  }

  /** Waking another thread for each turn would move a large scan from core to core. */
  private @Nullable Turn nextOnThisThread() {
    if (!(loop.workers() instanceof WorkerThreads threads) || threads.hasWaitingTask()) {
      return null;
    }
    Turn next = queue.poll();
    if (next != null) {
      dispatch();
      threads.giveWay();
    }
    return next;
  }

  private void run(Turn turn, Runnable task) {
    long start = loop.nanoTime();
    try {
      task.run();
    } finally {
      long cost = loop.nanoTime() - start;
      turn.job.use(cost);
      turn.end(cost);
    }
  }
}
