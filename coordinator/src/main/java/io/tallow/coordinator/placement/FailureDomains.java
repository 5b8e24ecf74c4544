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
 *
 * @param width how many nodes are chosen at a time: the copies of an object, or a log's replicas
 */
public record FailureDomains(ClusterState state, int copies, int width) {
  public FailureDomains(ClusterState state, int copies) {
    this(state, copies, copies);
  }

  public FailureDomains ofWidth(int nodes) {
    return new FailureDomains(state, copies, nodes);
  }

  public boolean areRacks() {
    return state.sites().countRacks() >= copies;
  }

  public boolean shareHost(NodeIdentity one, NodeIdentity other) {
    return present(one).host().equals(present(other).host());
  }

  public boolean areApart(NodeIdentity one, NodeIdentity other) {
    if (shareHost(one, other)) {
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

  /** The first node of each domain, for as many domains as are chosen at a time. */
  public List<NodeIdentity> oneOfEach(List<NodeIdentity> nodes) {
    List<NodeIdentity> apart = new ArrayList<>();
    for (int i = 0; i < nodes.size() && apart.size() < width; i++) {
      if (isApartFromAll(nodes.get(i), apart)) {
        apart.add(nodes.get(i));
      }
    }
    return apart;
  }

  /** The domains that have a disk node, be it up or down. */
  public int countWithDisks() {
    return areRacks()
        ? state.sites().countRacks() + state.sites().countHostsWithoutRack()
        : state.sites().countHosts();
  }

  /** For messages. */
  public String plural() {
    return areRacks() ? "racks" : "hosts";
  }

  @Nullable String rackOf(NodeIdentity node) {
    return areRacks() ? present(node).rack() : null;
  }

  /** Leases and segments keep the identity that a node had then, so its labels are looked up. */
  private NodeIdentity present(NodeIdentity node) {
    Node present = state.findNode(node.name());
    return present == null ? node.inRack(null) : present.identity();
  }
}
