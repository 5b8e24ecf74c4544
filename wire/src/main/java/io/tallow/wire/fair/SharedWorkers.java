package io.tallow.wire.fair;

import io.tallow.wire.fair.FairQueue.Turn;
import io.tallow.wire.runtime.Loop;
import java.util.concurrent.Executor;

/** A node's worker threads. Each task is one turn, and should be short. It is thread-safe. */
public final class SharedWorkers {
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
