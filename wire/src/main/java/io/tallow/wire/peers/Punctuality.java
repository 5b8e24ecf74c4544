package io.tallow.wire.peers;

import java.time.Duration;
import java.util.Arrays;

/**
 * How often one peer has answered pings late in the last 64 ticks. Each tick counts once, so one
 * pause does too. A late request only gives cause to ping, since it may have waited for other work.
 */
final class Punctuality {
  private static final long LATE_NANOS = Duration.ofMillis(70).toNanos();
  private static final int FEWEST_SAMPLES = 4;
  private static final int FEWEST_LATE = 5;
  private static final double LEAST_LATE_SHARE = 0.07;
  private static final double LEAST_LATE_SHARE_AMONG_MANY = 0.7;
  private static final int TIMES_THE_USUAL = 4;

  /** The last 0.6 s, the 1.8 s before, and the 1.6 s before those. No burst under 2 s is in all. */
  private static final long[] STRETCHES = {ticks(0, 6), ticks(6, 24), ticks(24, 40)};

  private static final long LATELY = ticks(0, 20);
  private static final long JUST_NOW = ticks(0, 3);

  /** One bit for each tick, the present one lowest. */
  private long sampled;

  private long late;
  private long lateRequests;
  private boolean slow;

  void answeredAfter(long nanos, boolean ping) {
    if (nanos <= LATE_NANOS) {
      sampled |= 1;
    } else if (ping) {
      sampled |= 1;
      late |= 1;
    } else {
      lateRequests |= 1;
    }
  }

  void tick() {
    sampled <<= 1;
    late <<= 1;
    lateRequests <<= 1;
  }

  boolean wasLateLately() {
    return (late & LATELY) != 0;
  }

  boolean isWorthPinging() {
    return wasLateLately() || (lateRequests & JUST_NOW) != 0;
  }

  boolean wasJustSampled() {
    return (sampled & 0b11) != 0;
  }

  boolean isKnown() {
    return Long.bitCount(sampled) >= FEWEST_SAMPLES;
  }

  double lateShare() {
    return (double) Long.bitCount(late) / Math.max(1, Long.bitCount(sampled));
  }

  boolean isAlwaysOnTime() {
    return late == 0 && !slow;
  }

  boolean mayBeSlow() {
    return slow || Long.bitCount(late) >= FEWEST_LATE;
  }

  /**
   * It takes much more to be found slow than to stay so, or a lossy link would come and go.
   *
   * @param manyAreLate whether that is so of late, when one of them may stand out by chance
   */
  void compareWith(double usualLateShare, boolean manyAreLate) {
    boolean noisy = manyAreLate || usualLateShare > LEAST_LATE_SHARE / 2;
    double least = noisy ? LEAST_LATE_SHARE_AMONG_MANY : LEAST_LATE_SHARE;
    slow =
        slow
            ? Long.bitCount(late) > 1 && lateShare() > usualLateShare * TIMES_THE_USUAL / 2
            : mayBeSlow()
                && isLateThroughout()
                && lateShare() > Math.max(least, usualLateShare * TIMES_THE_USUAL);
  }

  boolean isSlow() {
    return slow;
  }

  /** A burst, as when a node opens many regions, is not slowness. */
  private boolean isLateThroughout() {
    return Arrays.stream(STRETCHES).allMatch(stretch -> (late & stretch) != 0);
  }

  private static long ticks(int from, int to) {
    return (1L << to) - (1L << from);
  }
}
