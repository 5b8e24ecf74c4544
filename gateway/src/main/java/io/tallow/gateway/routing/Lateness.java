package io.tallow.gateway.routing;

import io.tallow.wire.runtime.Loop;
import java.time.Duration;

/**
 * How many live requests have lately been late, and whether holding bulk work back would help them.
 *
 * <p>A request can be late only because it is large, or its disks are slow. Then as many are late
 * while no bulk work is under way, and nothing is gained by resting between pieces of it.
 */
final class Lateness {
  /** Of the last few dozen live requests. */
  private static final double TOLERATED_SHARE = 0.2;

  private static final int RECENT_REQUESTS = 32;

  /** Under bulk work without a break, what was seen in the last break counts for so long. */
  private static final long EXCUSE_NANOS = Duration.ofSeconds(10).toNanos();

  private final Loop loop;
  private final long memoryNanos;
  private double share;
  private double shareWithoutBulk;
  private long seenWithoutBulkAt;
  private long strainedUntil;
  private long harmedUntil;
  private int bulkAtWork;

  /** Each finding holds for {@code memoryNanos}. */
  Lateness(Loop loop, long memoryNanos) {
    this.loop = loop;
    this.memoryNanos = memoryNanos;
    strainedUntil = loop.nanoTime();
    harmedUntil = strainedUntil;
    seenWithoutBulkAt = strainedUntil;
  }

  void bulkBegan() {
    bulkAtWork++;
  }

  void bulkEnded() {
    bulkAtWork--;
  }

  boolean isBulkAtWork() {
    return bulkAtWork > 0;
  }

  /** One that had to wait at the door shows overload, to which any further work adds. */
  void note(boolean isLate, boolean hasWaited, boolean beganBesideBulk) {
    long now = loop.nanoTime();
    share += ((isLate ? 1 : 0) - share) / RECENT_REQUESTS;
    if (!beganBesideBulk || hasWaited) {
      shareWithoutBulk += ((isLate && !hasWaited ? 1 : 0) - shareWithoutBulk) / RECENT_REQUESTS;
      seenWithoutBulkAt = now;
    } else if (now - seenWithoutBulkAt > EXCUSE_NANOS) {
      shareWithoutBulk = 0;
    }
    strainedUntil = share > TOLERATED_SHARE ? now + memoryNanos : strainedUntil;
    harmedUntil = share - shareWithoutBulk > TOLERATED_SHARE ? now + memoryNanos : harmedUntil;
  }

  /** Whether too many are late, for whatever reason. */
  boolean isStrained() {
    return strainedUntil - loop.nanoTime() > 0;
  }

  /** Whether too many are late that would not be without bulk work, or in a calm cluster. */
  boolean isHarmed() {
    return harmedUntil - loop.nanoTime() > 0;
  }
}
