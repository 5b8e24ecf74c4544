package io.tallow.check.hostile;

import java.util.List;
import java.util.SplittableRandom;

/** Draws sizes that are as often small as huge, and that favour the edge of a limit. */
record Dice(SplittableRandom random) {
  /** From 1 to the most, with each order of magnitude as likely as the next. */
  int upTo(long most) {
    return (int)
        Math.clamp(Math.round(Math.exp(random.nextDouble() * Math.log((double) most))), 1, most);
  }

  int around(int limit) {
    return switch (random.nextInt(6)) {
      case 0 -> limit - 1;
      case 1, 2 -> limit;
      case 3 -> limit + 1;
      default -> upTo(2L * limit);
    };
  }

  /** As {@link #upTo}, but half of the draws are within a factor of four of the most. */
  int large(long most) {
    return random.nextBoolean()
        ? upTo(most)
        : (int) Math.max(1, random.nextLong(most / 4, most + 1));
  }

  <T> T oneOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  String oneOf(String... choices) {
    return oneOf(List.of(choices));
  }

  boolean oneIn(int times) {
    return random.nextInt(times) == 0;
  }
}
