package io.tallow.storage.upkeep;

import io.tallow.wire.fair.SpareTime;
import io.tallow.wire.runtime.Loop;

/**
 * Spreads out the flushes and compactions that no write waits for. Regions that opened together
 * fall due together, and would take the cores just when the node is catching up.
 */
final class Pace {
  private static final long ROUND_NANOS = Housekeeper.PERIOD.toNanos();

  /** The {@linkplain SpareTime#crowding crowding} of a host that is full. */
  private static final double FULL = 1.5;

  private static final double AT_PEAK = 1;

  /** A host that is always full still gets one round in four. */
  private static final int MOST_RESTS = 3;

  private final Loop loop;
  private final SpareTime spareTime;
  private double crowding;
  private int rests;
  private long nextFlush;

  Pace(Loop loop) {
    this.loop = loop;
    spareTime = new SpareTime(loop);
    nextFlush = loop.nanoTime();
  }

  void beginRound() {
    crowding = spareTime.crowding();
    rests = crowding > FULL && rests < MOST_RESTS ? rests + 1 : 0;
  }

  boolean hasIdleCores() {
    return crowding < AT_PEAK;
  }

  boolean isResting() {
    return rests > 0;
  }

  /**
   * Says whether a flush may start now, and if so keeps the next one back by the gap. A late flush
   * does not wait for spare time, or the log would grow without end.
   */
  boolean takeTurn(long gapNanos, boolean isLate) {
    long now = loop.nanoTime();
    if ((isResting() && !isLate) || nextFlush - now > 0) {
      return false;
    }
    nextFlush = now - Math.min(now - nextFlush, ROUND_NANOS) + gapNanos;
    return true;
  }
}
