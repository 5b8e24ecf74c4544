package io.tallow.coordinator.state;

import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Role;

/**
 * A node that has joined the cluster.
 *
 * @param draining whether an operator wants it empty
 * @param lease a storage node's latest lease, live or not, or 0
 * @param attempt the request that was granted that lease
 * @param mostRegions how many its memory can hold, or 0 if it has not said
 */
public record Node(
    NodeIdentity identity, boolean draining, long lease, long attempt, int mostRegions) {
  public String name() {
    return identity.name();
  }

  /** Returns how many regions a storage node may own. */
  public int capacity() {
    return mostRegions == 0 ? Integer.MAX_VALUE : mostRegions;
  }

  public Role role() {
    return identity.role();
  }
}
