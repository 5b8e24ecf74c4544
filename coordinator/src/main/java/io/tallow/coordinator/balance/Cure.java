package io.tallow.coordinator.balance;

/** The kinds of work that share the {@link MoveBudget}, in the order in which they get it. */
public enum Cure {
  /** A move from a node that cannot open the region, or that is slow, starved or cut off. */
  RESCUE,

  /** A move that can wait: back to the region's home, or to even out the load. */
  BALANCE,

  HEIR,
  SPLIT
}
