package io.tallow.storage;

import io.tallow.disk.LogWriter;
import io.tallow.wire.node.SyncTimer;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;

/**
 * Times the round trip to a quorum of the log's disks, for the leader to compare with other nodes'.
 * If only this node's links to the disks are slow, no other node can see it. Lost packets make any
 * node's rounds slow now and then, so a slow round is repeated at once, and counts only when none
 * has been quick for some seconds.
 */
final class LogTimer {
  private static final long PAUSE_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long LASTING_NANOS = Duration.ofSeconds(4).toNanos();
  private static final long NOT_TIMING = Long.MAX_VALUE;

  private final Loop loop;
  private final LogWriter log;
  private long restUntil = Long.MIN_VALUE;
  private long firstRoundAt = NOT_TIMING;
  private int rounds;

  LogTimer(Loop loop, LogWriter log) {
    this.loop = loop;
    this.log = log;
  }

  /** Gives the mean milliseconds of rounds that stay slow, or else 0. Call it for each probe. */
  long poll() {
    long now = loop.nanoTime();
    if (firstRoundAt == NOT_TIMING && now >= restUntil && log.pendingBytes() > 0) {
      firstRoundAt = now;
      rounds = 0;
      timeRound();
    }
    return firstRoundAt == NOT_TIMING || now - firstRoundAt < LASTING_NANOS
        ? 0
        : Duration.ofNanos((now - firstRoundAt) / rounds).toMillis();
  }

  private void timeRound() {
    long began = loop.nanoTime();
    rounds++;
    log.confirmOpen()
        .thenRun(() -> {
          if (loop.nanoTime() - began > SyncTimer.SLOW.toNanos()) {
            loop.execute(this::timeRound);
          } else {
            firstRoundAt = NOT_TIMING;
            restUntil = began + PAUSE_NANOS;
          }
        });
  }
}
