package io.tallow.storage;

import io.tallow.disk.LogWriter;
import io.tallow.wire.node.SyncTimer;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;

/**
 * Times the round trip to a quorum of the log's disks, for the leader to compare with other nodes'.
 * If only this node's links to the disks are slow, no other node can see it. Lost packets make any
 * node's rounds slow now and then, so a slow round is repeated at once, and counts only when rounds
 * have stayed slow for some seconds.
 *
 * <p>One quick round does not end such a spell. Calls to a disk that the log has just taken go
 * through a relay, until the first direct answer shows that the link is slow and not cut.
 */
final class LogTimer {
  private static final long PAUSE_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long LASTING_NANOS = Duration.ofSeconds(4).toNanos();
  private static final Duration UNTIL_SECOND_LOOK = Duration.ofSeconds(1);
  private static final long NOT_TIMING = Long.MAX_VALUE;

  private final Loop loop;
  private final LogWriter log;
  private long restUntil = Long.MIN_VALUE;
  private long firstRoundAt = NOT_TIMING;
  private int rounds;
  private long restedNanos;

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
      restedNanos = 0;
      timeRound(false);
    }
    return firstRoundAt == NOT_TIMING || now - firstRoundAt < LASTING_NANOS
        ? 0
        : Duration.ofNanos(Math.max(0, now - firstRoundAt - restedNanos) / rounds).toMillis();
  }

  private void timeRound(boolean followsASlowOne) {
    long began = loop.nanoTime();
    rounds++;
    log.confirmOpen()
        .thenRun(() -> {
          if (loop.nanoTime() - began > SyncTimer.SLOW.toNanos()) {
            loop.execute(() -> timeRound(true));
          } else if (followsASlowOne) {
            restedNanos += UNTIL_SECOND_LOOK.toNanos();
            loop.schedule(UNTIL_SECOND_LOOK, () -> timeRound(false));
          } else {
            firstRoundAt = NOT_TIMING;
            restUntil = began + PAUSE_NANOS;
          }
        });
  }
}
