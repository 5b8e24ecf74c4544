package io.tallow.coordinator.health;

import java.time.Duration;

/** The longest of some pauses, which fades with time. */
final class Pauses {
  private final double halfLife;
  private long longest;
  private long at;

  Pauses(Duration halfLife) {
    this.halfLife = (double) halfLife.toNanos();
  }

  void note(long pause, long now) {
    if (pause > 0 && pause > longest(now)) {
      longest = pause;
      at = now;
    }
  }

  long longest(long now) {
    return longest == 0 ? 0 : (long) (longest * Math.pow(0.5, (now - at) / halfLife));
  }
}
