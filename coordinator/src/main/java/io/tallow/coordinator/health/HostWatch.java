package io.tallow.coordinator.health;

import java.util.ArrayList;
import java.util.List;

/** The nodes of one host, its standing, and how long its silences have lately lasted. */
final class HostWatch {
  final String name;
  final List<NodeWatch> nodes = new ArrayList<>();
  final Standing standing;
  private final Timings timings;

  /** From when all its nodes count as silent. */
  long silentFrom = NodeWatch.NEVER;

  private double strain;
  private long strainAt;

  HostWatch(String name, Timings timings) {
    this.name = name;
    this.timings = timings;
    standing = new Standing(timings);
  }

  /** One of its nodes was silent for this long, and was right not to be given up. */
  void recoveredAfter(long silence, long now) {
    if (silence > timings.inquiry() && silence > strain(now)) {
      strain = (double) silence;
      strainAt = now;
    }
  }

  long strain(long now) {
    return strain == 0
        ? 0
        : (long) (strain * Math.pow(0.5, (double) (now - strainAt) / timings.strainHalfLife()));
  }
}
