package io.tallow.bench.fleet;

import io.tallow.bench.load.Times;

/** Whole seconds from {@code from} up to but excluding {@code to}. */
record Window(long from, long to) {
  static final int HOUR = 3_600;

  /** The hour that ends with the second {@code now}, or as much of it as has been written. */
  static Window lastHour(long origin, long now) {
    return new Window(Math.max(origin, now + 1 - HOUR), now + 1);
  }

  boolean contains(long second) {
    return from <= second && second < to;
  }

  String condition() {
    return "time >= " + Times.literal(from) + " AND time < " + Times.literal(to);
  }
}
