package io.tallow.coordinator.placement;

import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Node;
import io.tallow.wire.NodeIdentity;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Says which nodes may fail together: those of a host, and those of a rack once disk nodes are in
 * as many racks as there are copies. With fewer, no rack's loss could be survived anyway.
 */
public record FailureDomains(ClusterState state, int copies) {
  public boolean areRacks() {
    return state.sites().countRacks() >= copies;
  }

  public boolean areApart(NodeIdentity one, NodeIdentity other) {
    if (present(one).host().equals(present(other).host())) {
      return false;
    }
    String rack = rackOf(one);
    return rack == null || !rack.equals(rackOf(other));
  }

  public boolean isApartFromAll(NodeIdentity node, List<NodeIdentity> others) {
    for (NodeIdentity other : others) {
      if (!areApart(node, other)) {
        return false;
      }
    }
    return true;
  }

  /** The first node of each domain, for as many domains as there are copies. */
  public List<NodeIdentity> oneOfEach(List<NodeIdentity> nodes) {
    List<NodeIdentity> apart = new ArrayList<>();
    for (int i = 0; i < nodes.size() && apart.size() < copies; i++) {
      if (isApartFromAll(nodes.get(i), apart)) {
        apart.add(nodes.get(i));
      }
    }
    return apart;
  }

  /** For messages. */
  public String plural() {
    return areRacks() ? "racks" : "hosts";
  }

  private @Nullable String rackOf(NodeIdentity node) {
    return areRacks() ? present(node).rack() : null;
  }

  /** Leases and segments keep the identity that a node had then, so its labels are looked up. */
  private NodeIdentity present(NodeIdentity node) {
    Node present = state.findNode(node.name());
    return present == null ? node.inRack(null) : present.identity();
  }
}
