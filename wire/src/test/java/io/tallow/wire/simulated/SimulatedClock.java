package io.tallow.wire.simulated;

/** A machine's monotonic clock, which shows the world's time until it is given another rate. */
final class SimulatedClock {
  private double gain;
  private long changedAt;
  private long leadThen;

  void setRate(double rate, long now) {
    leadThen = leadAt(now);
    changedAt = now;
    gain = rate - 1;
  }

  long leadAt(long worldNanos) {
    return leadThen + (long) ((worldNanos - changedAt) * gain);
  }

  /** Returns how long the clock takes to advance by so much, at its present rate. */
  long timeFor(long nanos) {
    return gain == 0 ? nanos : (long) Math.ceil(nanos / (1 + gain));
  }
}
