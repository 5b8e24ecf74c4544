package io.tallow.storage.write;

import io.tallow.wire.runtime.ClockRates;
import java.util.ArrayList;
import java.util.List;

/**
 * Measures how far the rate of the leader's clock may be from this node's. It begins with the worst
 * that a time daemon can do, and believes less only as the leader's calls prove it. So a lasting
 * difference, as on a system without a steady clock, makes writes slower but no checkpoint wrong.
 */
final class RateGauge {
  /** A clock that loses a fifth sees the other gain a quarter. */
  private static final double WORST = ClockRates.MOST_SLEW / (1 - ClockRates.MOST_SLEW);

  /** The first calls give the longest spans, but some of them are slow. */
  private static final int MOST_ANCHORS = 12;

  /** When this node's clock showed {@code own}, the leader's was within these bounds. */
  private record Reading(long own, long lower, long upper) {}

  private final List<Reading> anchors = new ArrayList<>();
  private double fastest = 1 + WORST;
  private double slowest = 1 - WORST;

  void add(long own, long lower, long upper) {
    for (Reading anchor : anchors) {
      double span = (double) (own - anchor.own);
      if (span > 0) {
        fastest = Math.min(fastest, (upper - anchor.lower) / span);
        slowest = Math.max(slowest, (lower - anchor.upper) / span);
      }
    }
    if (anchors.size() < MOST_ANCHORS) {
      anchors.add(new Reading(own, lower, upper));
    }
  }

  /** The most by which the leader's clock gains or loses, as a share of this node's time. */
  double drift() {
    double measured = Math.max(Math.abs(fastest - 1), Math.abs(1 - slowest));
    return Math.clamp(measured, ClockRates.MOST_DRIFT, WORST);
  }
}
