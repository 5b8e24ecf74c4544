package io.tallow.wire.runtime;

/** All that is assumed of two monotonic clocks: their rates differ by 0.1% at most (S9, S26). */
public final class ClockRates {
  /** Twice the most by which ntpd slews a clock. */
  private static final int NANOS_PER_NANO_OF_DRIFT = 1000;

  private ClockRates() {}

  /** The most by which another clock can gain or lose while this one runs for so long. */
  public static long driftIn(long nanos) {
    return nanos / NANOS_PER_NANO_OF_DRIFT;
  }
}
