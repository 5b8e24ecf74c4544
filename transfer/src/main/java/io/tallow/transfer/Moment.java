package io.tallow.transfer;

import java.time.Instant;

/** What a written time means: one instant, or two in the hour that a clock change repeats. */
record Moment(Instant earlier, Instant later) {
  static Moment of(Instant only) {
    return new Moment(only, only);
  }

  boolean isRepeated() {
    return !earlier.equals(later);
  }
}
