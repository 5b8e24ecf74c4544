package io.tallow.coordinator.state;

import io.tallow.model.version.Since;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Role;

/**
 * A node that has joined the cluster.
 *
 * @param draining whether an operator wants it empty
 * @param lease a storage node's latest lease, live or not, or 0
 * @param attempt the request that was granted that lease
 * @param mostRegions how many its memory can hold, or 0 if it has not said
 * @param cell the part of a large cluster that a storage or disk node belongs to, from 0
 */
public record Node(
    NodeIdentity identity,
    boolean draining,
    long lease,
    long attempt,
    int mostRegions,
    @Since(3) int cell) {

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

  Node with(NodeIdentity newIdentity) {
    return new Node(newIdentity, draining, lease, attempt, mostRegions, cell);
  }

  Node withDraining(boolean on) {
    return new Node(identity, on, lease, attempt, mostRegions, cell);
  }

  Node with(Change.LeaseGranted grant) {
    return new Node(identity, draining, grant.id(), grant.attempt(), grant.mostRegions(), cell);
  }

  Node inCell(int newCell) {
    return new Node(identity, draining, lease, attempt, mostRegions, newCell);
  }
}
