package io.tallow.wire.peers;

import java.time.Duration;

/**
 * How often one peer has answered late in the last 64 ticks. Only the first answer of each tick
 * counts, so one pause counts once, however many calls it holds up.
 */
final class Punctuality {
  private static final long LATE_NANOS = Duration.ofMillis(80).toNanos();
  private static final int FEWEST_SAMPLES = 4;
  private static final int FEWEST_LATE = 5;
  private static final double LEAST_LATE_SHARE = 0.07;
  private static final int TIMES_THE_USUAL = 4;
  private static final int QUARTER = Long.SIZE / 4;

  /** One bit for each tick, the present one lowest. */
  private long sampled;

  private long late;
  private boolean slow;

  void answeredAfter(long nanos) {
    if ((sampled & 1) == 0) {
      sampled |= 1;
      late |= nanos > LATE_NANOS ? 1 : 0;
    }
  }

  void tick() {
    sampled <<= 1;
    late <<= 1;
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

  boolean mayBeSlow() {
    return slow || Long.bitCount(late) >= FEWEST_LATE;
  }

  /** It takes much more to be found slow than to stay so, or a lossy link would come and go. */
  void compareWith(double usualLateShare) {
    slow =
        slow
            ? Long.bitCount(late) > 1 && lateShare() > usualLateShare * TIMES_THE_USUAL / 2
            : mayBeSlow()
                && isLateThroughout()
                && lateShare() > Math.max(LEAST_LATE_SHARE, usualLateShare * TIMES_THE_USUAL);
  }

  boolean isSlow() {
    return slow;
  }

  /** A burst, as when a node opens many regions, is not slowness. */
  private boolean isLateThroughout() {
    for (int shift = 0; shift < Long.SIZE; shift += QUARTER) {
      if ((short) (late >>> shift) == 0) {
        return false;
      }
    }
    return true;
  }
}
