package io.tallow.engine.scan;

import io.tallow.model.memory.MemoryBudget.Reservation;
import java.util.function.LongSupplier;

/**
 * Tells a piece of work when it has had a thread for long enough, and stops it if it is unwanted.
 */
public final class Turn {
  private static final long NANOS = 1_000_000;

  /** Some microseconds of decoding. Reading the clock for less would show in a scan's time. */
  static final long WORK_BETWEEN_CHECKS = 2048;

  private final LongSupplier nanoClock;
  private final Reservation memory;
  private long began;
  private long work;

  Turn(LongSupplier nanoClock, Reservation memory) {
    this.nanoClock = nanoClock;
    this.memory = memory;
  }

  void begin() {
    memory.check();
    began = nanoClock.getAsLong();
  }

  /** Notes that about so many values were handled, and tells whether to give way now. */
  public boolean isOverAfter(long values) {
    work += values;
    if (work < WORK_BETWEEN_CHECKS) {
      return false;
    }
    work = 0;
    memory.check();
    return nanoClock.getAsLong() - began >= NANOS;
  }
}
