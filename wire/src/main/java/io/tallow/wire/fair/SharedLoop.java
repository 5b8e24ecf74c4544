package io.tallow.wire.fair;

import io.tallow.wire.fair.FairQueue.Turn;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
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
  private boolean mayHaveWaiters;
  private boolean resting;

  public SharedLoop(Loop loop) {
    this.loop = loop;
    this.queue = new FairQueue(loop, 1, this::dispatch);
    this.lastEnd = loop.nanoTime();
  }

  /** Whether other requests wait for a turn. */
  public boolean isInDemand() {
    return mayHaveWaiters && queue.hasWaiters();
  }

  /** See {@link FairQueue#expect}. */
  public Runnable expect(Job job) {
    return queue.expect(job);
  }

  /** See {@link FairQueue#usedBy}. */
  public long usedBy(String tenant) {
    return queue.usedBy(tenant);
  }

  private boolean isFree() {
    return !running && !resting;
  }

  /** Every task is run, also once the request is stopped: it should then check, and end. */
  public Executor of(Job job) {
    return task -> execute(job, task);
  }

  /** The same for one task. It joins the queue only if it has to wait. */
  public void execute(Job job, Runnable task) {
    if (isFree() && !mayHaveWaiters) {
      creditOtherWork(0);
      run(job, null, task);
    } else {
      mayHaveWaiters = true;
      queue.add(job, turn -> run(job, turn, task));
    }
    dispatch();
  }

  private void dispatch() {
    while (mayHaveWaiters && isFree()) {
      Turn turn = queue.poll();
      mayHaveWaiters = turn != null;
      if (turn != null) {
        turn.use.accept(turn);
      }
    }
  }

  private void run(Job job, @Nullable Turn turn, Runnable task) {
    long start = loop.nanoTime();
    running = true;
    try {
      task.run();
    } finally {
      running = false;
      lastEnd = loop.nanoTime();
      job.use(lastEnd - start);
      if (turn != null) {
        turn.end(lastEnd - start);
      }
      if (lastEnd - start > STALL_NANOS) {
        LOG.warn("request {} held up the node for {} ms", job.id(), (lastEnd - start) / 1_000_000);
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
