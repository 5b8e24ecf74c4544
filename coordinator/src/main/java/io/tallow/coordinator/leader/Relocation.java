package io.tallow.coordinator.leader;

import io.tallow.coordinator.CoordinatorConfig;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Node;
import io.tallow.wire.Address;
import io.tallow.wire.Done;
import io.tallow.wire.Probe;
import io.tallow.wire.Role;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps coordinators that run on copies of another group's folders away from that group's nodes,
 * which have the same cluster id and would obey them (S17). One coordinator moves at a time, so a
 * group of which most are elsewhere is taken for a copy. So is a folder that last ran in another
 * place, until a leader vouches for the state. A copy knows only the nodes that come to it.
 */
public final class Relocation {
  private static final Logger LOG = LoggerFactory.getLogger(Relocation.class);

  private final CoordinatorConfig config;
  private final CompletableFuture<Done> cleared = new CompletableFuture<>();
  private boolean suspect;
  private long clearedAt = Long.MAX_VALUE;

  public Relocation(CoordinatorConfig config) {
    this.config = config;
  }

  /** The folder last ran in another place, perhaps under the same name and port. */
  public CompletableFuture<Done> suspect() {
    suspect = true;
    return cleared;
  }

  /** A leader probes only once it knows that the addresses in its state are its own nodes'. */
  public void probed(Probe probe, ClusterState applied) {
    clearedAt = Math.min(clearedAt, probe.index());
    if (suspect && applied.index() >= clearedAt) {
      suspect = false;
      cleared.complete(Done.DONE);
    }
  }

  public boolean mayBeACopy(ClusterState state) {
    return suspect || hasNewAddresses(state);
  }

  /** One that stayed proves nothing: its list may just not have followed the others' moves. */
  private boolean hasNewAddresses(ClusterState state) {
    List<String> elsewhere =
        state.nodes(Role.COORDINATOR).stream()
            .filter(node -> isElsewhere(node.identity().address(), config))
            .map(Node::name)
            .toList();
    return elsewhere.contains(config.self().name())
        && elsewhere.size() > config.coordinators().size() / 2;
  }

  static void forgetAddresses(Workspace workspace, Membership membership) {
    LOG.warn("the coordinators have moved or rebooted, so they call only the nodes that call them");
    List<Node> nodes = List.copyOf(workspace.state().nodes());
    // Disks go first, before a failover can fence them. Coordinators go last, so that a successor
    // does the rest if only some of this commits.
    for (Node node : nodes.stream().sorted(Comparator.comparingInt(Relocation::turn)).toList()) {
      workspace.change(new Change.NodeJoined(node.identity().withoutPort()));
      membership.revoke(node.lease(), "the coordinators have moved or rebooted");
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
