package io.tallow.gateway.admission;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;

/**
 * Refuses requests while the loop cannot keep up. Otherwise they wait in sockets, where no deadline
 * reaches them. A single pause, such as a collection, refuses nothing. Use it on its loop.
 */
public final class LoopPressure {
  private static final Duration TICK = Duration.ofMillis(100);
  private static final long LATE_NANOS = Duration.ofMillis(200).toNanos();
  private static final int LATE_TICKS_IN_OVERLOAD = 2;

  /** No timer fires and no socket is polled during a turn, so deadlines hold only if it ends. */
  private static final long LONGEST_TURN_NANOS = Duration.ofMillis(500).toNanos();

  /** However slow the loop is, it makes progress. */
  private static final int ALWAYS_ADMITTED_A_TICK = 8;

  private final Loop loop;
  private boolean ticking;
  private long due;
  private int lateTicks;
  private int admitted;
  private long lastRequest;
  private long longestPause;

  public LoopPressure(Loop loop) {
    this.loop = loop;
  }

  /** Throws OVERLOADED if this turn of the loop is very long, or is late as the last ones were. */
  public void admit() {
    if (!ticking) {
      tickLater();
    }
    long now = loop.nanoTime();
    longestPause = Math.max(longestPause, now - lastRequest);
    lastRequest = now;
    boolean longTurn = now - due - longestPause > LONGEST_TURN_NANOS;
    boolean lateAgain = lateTicks >= LATE_TICKS_IN_OVERLOAD && isLate();
    if (admitted >= ALWAYS_ADMITTED_A_TICK && (longTurn || lateAgain)) {
      throw new TallowException(ErrorCode.OVERLOADED, "the gateway is short of processor time");
    }
    admitted++;
  }

  private boolean isLate() {
    return loop.nanoTime() - due > LATE_NANOS;
  }

  private void tickLater() {
    ticking = true;
    admitted = 0;
    longestPause = 0;
    lastRequest = loop.nanoTime();
    due = lastRequest + TICK.toNanos();
    loop.schedule(TICK, this::tick);
  }

  private void tick() {
    lateTicks = isLate() ? lateTicks + 1 : 0;
    ticking = false;
    if (lateTicks > 0) {
      tickLater();
    }
  }
}
