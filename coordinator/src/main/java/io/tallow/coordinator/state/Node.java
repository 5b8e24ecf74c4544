package io.tallow.coordinator.state;

import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Role;

/**
 * A node that has joined the cluster.
 *
 * @param draining whether an operator wants it empty
 * @param lease a storage node's latest lease, live or not, or 0
 * @param attempt the request that was granted that lease
 */
public record Node(NodeIdentity identity, boolean draining, long lease, long attempt) {
  public String name() {
    return identity.name();
  }

  public Role role() {
    return identity.role();
  }
}
