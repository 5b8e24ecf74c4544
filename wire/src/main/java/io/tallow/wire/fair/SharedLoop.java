package io.tallow.wire.fair;

import io.tallow.wire.fair.FairQueue.Turn;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The time that requests take on a node's loop. Once they are a slice ahead of its other work, the
 * loop first reads its sockets and runs its timers, so that a busy node never falls silent. Use it
 * on its loop.
 */
public final class SharedLoop {
  private static final Logger LOG = LoggerFactory.getLogger(SharedLoop.class);
  private static final long STALL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long SLICE_NANOS = Duration.ofMillis(2).toNanos();

  /** Waiting requests may make up for this much of the other work at once. */
  private static final long MOST_CREDIT_NANOS = Duration.ofMillis(100).toNanos();

  private final Loop loop;
  private final FairQueue queue;
  private long aheadNanos;
  private long lastEnd;
  private boolean running;
  private boolean resting;

  public SharedLoop(Loop loop) {
    this.loop = loop;
    this.queue = new FairQueue(loop, 1, this::dispatch);
    this.lastEnd = loop.nanoTime();
  }

  /** Whether other requests wait for a turn. */
  public boolean isInDemand() {
    return queue.hasWaiters();
  }

  private boolean isFree() {
    return !running && !resting;
  }

  /** Every task is run, also once the request is stopped: it should then check, and end. */
  public Executor of(Job job) {
    return task -> {
      queue.add(job, turn -> run(turn, task));
      if (isFree()) {
        creditOtherWork(0);
        dispatch();
      }
    };
  }

  private void dispatch() {
    for (Turn turn; isFree() && (turn = queue.poll()) != null; ) {
      turn.use.accept(turn);
    }
  }

  private void run(Turn turn, Runnable task) {
    long start = loop.nanoTime();
    running = true;
    try {
      task.run();
    } finally {
      running = false;
      lastEnd = loop.nanoTime();
      turn.job.use(lastEnd - start);
      turn.end(lastEnd - start);
      if (lastEnd - start > STALL_NANOS) {
        LOG.warn(
            "request {} held up the node for {} ms", turn.job.id(), (lastEnd - start) / 1_000_000);
      }
      aheadNanos += lastEnd - start;
      if (aheadNanos > SLICE_NANOS) {
        resting = true;
        loop.schedule(Duration.ZERO, this::resume);
      }
    }
  }

  private void resume() {
    resting = false;
    aheadNanos = 0;
    creditOtherWork(MOST_CREDIT_NANOS);
    queue.sweepLater();
    dispatch();
  }

  private void creditOtherWork(long most) {
    aheadNanos = Math.max(-most, aheadNanos - (loop.nanoTime() - lastEnd));
  }
}
