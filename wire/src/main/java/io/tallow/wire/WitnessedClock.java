package io.tallow.wire;

import io.tallow.wire.runtime.Loop;
import java.time.Duration;

/**
 * The wall time that both this node's clock and another node's have reached. Rows expire by it, so
 * that one clock which is ahead loses none.
 */
public final class WitnessedClock {
  /** The time while there is no witness. Nothing has expired by then. */
  public static final long UNKNOWN = 0;

  /** How long a reading outweighs earlier times, so that one slow witness does not turn it back. */
  private static final Duration PRECEDENCE = Duration.ofSeconds(2);

  private final Loop loop;
  private long reading = UNKNOWN;
  private long readAt;

  public WitnessedClock(Loop loop) {
    this.loop = loop;
  }

  public void witness(long wallNanos) {
    long now = loop.nanoTime();
    long age = now - readAt;
    if (wallNanos != UNKNOWN
        && (reading == UNKNOWN || wallNanos >= reading + age || age > PRECEDENCE.toNanos())) {
      reading = wallNanos;
      readAt = now;
    }
  }

  /** For what deletes nothing: the node's own clock will do until there is a witness. */
  public long wallNanosOrOwn() {
    return reading == UNKNOWN ? loop.wallNanos() : wallNanos();
  }

  public long wallNanos() {
    return reading == UNKNOWN
        ? UNKNOWN
        : Math.min(loop.wallNanos(), reading + (loop.nanoTime() - readAt));
  }
}
