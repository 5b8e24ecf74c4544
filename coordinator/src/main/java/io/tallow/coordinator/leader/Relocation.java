package io.tallow.coordinator.leader;

import io.tallow.coordinator.CoordinatorConfig;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Node;
import io.tallow.wire.Address;
import io.tallow.wire.Role;
import java.util.Comparator;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps coordinators that run on copies of another group's folders away from that group's nodes,
 * which have the same cluster id and would obey them (S17). One coordinator moves at a time, so a
 * group of which most are elsewhere is taken for a copy. It knows only the nodes that come to it.
 */
public final class Relocation {
  private static final Logger LOG = LoggerFactory.getLogger(Relocation.class);

  private Relocation() {}

  /** One that stayed proves nothing: its list may just not have followed the others' moves. */
  public static boolean isNew(ClusterState state, CoordinatorConfig config) {
    List<String> elsewhere =
        state.nodes(Role.COORDINATOR).stream()
            .filter(node -> isElsewhere(node.identity().address(), config))
            .map(Node::name)
            .toList();
    return elsewhere.contains(config.self().name())
        && elsewhere.size() > config.coordinators().size() / 2;
  }

  static void forgetAddresses(Workspace workspace, Membership membership) {
    LOG.warn("the coordinators have new addresses, so each node must be started with those");
    List<Node> nodes = List.copyOf(workspace.state().nodes());
    // Disks go first, before a failover can fence them. Coordinators go last, so that a successor
    // does the rest if only some of this commits.
    for (Node node : nodes.stream().sorted(Comparator.comparingInt(Relocation::turn)).toList()) {
      workspace.change(new Change.NodeJoined(node.identity().withoutPort()));
      membership.revoke(node.lease(), "the coordinators have new addresses");
    }
  }

  private static boolean isElsewhere(Address recorded, CoordinatorConfig config) {
    return recorded.port() != 0 && !config.coordinators().contains(recorded);
  }

  private static int turn(Node node) {
    return switch (node.role()) {
      case DISK -> 0;
      case STORAGE, GATEWAY -> 1;
      case COORDINATOR -> 2;
    };
  }
}
