package io.tallow.wire.runtime;

/** All that is assumed of the rates of two hosts' clocks. */
public final class ClockRates {
  /**
   * The share by which one {@linkplain Loop#nanoTime monotonic clock} may be slower than another
   * (S9). Linux lets a time daemon slew each by a tenth, and chrony uses a twelfth by default.
   */
  public static final double MOST_SLEW = 0.2;

  /** The same for {@linkplain Loop#steadyNanos steady clocks}: ten times a poor oscillator's. */
  public static final double MOST_DRIFT = 0.001;

  private ClockRates() {}
}
