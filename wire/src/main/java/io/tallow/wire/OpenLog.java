package io.tallow.wire;

import java.util.List;

/**
 * The replicas of the segment that a lease's writer has open. Whoever hears from {@link
 * #confirmationsNeeded} of them that they still take its appends knows that the lease had no
 * successor when they were asked (S13).
 */
public record OpenLog(long lease, List<Replica> replicas) {
  /** The boot id is the one that the replica had when it was chosen (S12). */
  public record Replica(Address address, long bootId) {}

  /** A seal fences all replicas but one, or else the only one. */
  public int confirmationsNeeded() {
    return replicas.size() == 1 ? 1 : 2;
  }
}
