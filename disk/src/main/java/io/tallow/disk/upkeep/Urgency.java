package io.tallow.disk.upkeep;

import io.tallow.wire.Placement;

/** How badly another copy of something is needed, the worst case first. */
public enum Urgency {
  LAST_COPY(1),
  MISSING_COPY(1 / 4.0),
  MOVE(1 / 16.0);

  private final double leastShare;

  Urgency(double leastShare) {
    this.leastShare = leastShare;
  }

  public static Urgency withCopies(long copies) {
    if (copies < 2) {
      return LAST_COPY;
    }
    return copies < Placement.MOST_REGULAR ? MISSING_COPY : MOVE;
  }

  /** The share of the full rate that such copying gets however busy the node is. */
  double leastShare() {
    return leastShare;
  }
}
