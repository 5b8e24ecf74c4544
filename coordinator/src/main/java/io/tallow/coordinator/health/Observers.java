package io.tallow.coordinator.health;

import io.tallow.coordinator.consensus.Term;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Node;
import io.tallow.coordinator.state.Sites;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.PeerRequest;
import io.tallow.wire.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Has other nodes try a node that the leader does not hear. Only their word that it is silent
 * counts against it, so a leader that is itself deaf or slow gives up on nobody.
 */
final class Observers {
  /** Beside the other coordinators, which are idle. */
  private static final int OTHERS = 1;

  private static final int DRAWS = 8;

  /** Or an eighth of all nodes, so that a lost tenth of the hosts needs only one round. */
  private static final int MOST_INQUIRIES_AT_ONCE = 256;

  private final Term term;
  private final ClusterState state;
  private final Health health;
  private final NodeIdentity self;
  private final Deputies deputies;
  private final Map<String, Long> askedAt = new HashMap<>();

  Observers(Term term, ClusterState state, Health health, NodeIdentity self, Deputies deputies) {
    this.deputies = deputies;
    this.term = term;
    this.state = state;
    this.health = health;
    this.self = self;
  }

  void askAboutTheSilent(Collection<NodeWatch> among) {
    long now = health.now;
    // While many hosts are late a verdict waits longer, and asking early would only add load.
    long pause = Math.clamp(health.commonPause, health.inquiry, health.patience / 2);
    askedAt.values().removeIf(time -> now - time >= pause);

    for (NodeWatch node : among) {
      long silentFrom = Math.min(node.silentFrom, health.hostOf(node).silentFrom + pause / 2);
      if (now - silentFrom > pause
          && !node.isDead()
          && askedAt.size() < Math.max(MOST_INQUIRIES_AT_ONCE, health.nodes().size() / 8)
          && askedAt.putIfAbsent(node.identity.name(), now) == null) {

        choose(node.identity).forEach(observer -> ask(observer, node.identity, now));
      }
    }
  }

  /** An observer on a third host shares no fault with the leader or with the silent node. */
  private List<NodeIdentity> choose(NodeIdentity silent) {
    List<NodeIdentity> chosen = new ArrayList<>();
    state.nodes(Role.COORDINATOR).stream()
        .map(Node::identity)
        .filter(peer -> isApart(peer, silent))
        .forEach(chosen::add);
    int wanted = chosen.size() + OTHERS;
    NodeIdentity deputy = deputyOf(silent);
    if (deputy != null && isApart(deputy, silent)) {
      chosen.add(deputy);
    }
    NodeIdentity lastResort = self;
    for (int draw = 0; draw < DRAWS && chosen.size() < wanted; draw++) {
      NodeWatch drawn = drawNear(silent);
      if (drawn == null) {
        continue;
      }
      NodeIdentity other = drawn.identity;
      if (health.isUp(drawn) && !chosen.contains(other) && !other.equals(silent)) {
        if (isApart(other, silent)) {
          chosen.add(other);
        } else if (!other.host().equals(silent.host()) || other.host().equals(self.host())) {
          lastResort = other;
        }
      }
    }
    return chosen.isEmpty() ? List.of(lastResort) : chosen;
  }

  /**
   * The coordinators seldom talk to the nodes of a cell, and a first packet may take seconds. Only
   * the way through the deputy is in constant use.
   */
  private @Nullable NodeIdentity deputyOf(NodeIdentity silent) {
    Node node = silent.role() == Role.GATEWAY ? null : state.findNode(silent.name());
    NodeIdentity deputy = node == null ? null : deputies.of(node);
    NodeWatch watch = deputy == null ? null : health.find(deputy.name());
    return watch != null && health.isUp(watch) ? deputy : null;
  }

  /**
   * Storage and disk nodes deal with their own cell. A first packet to any other host may be late,
   * and that miss would count against a sound node. A gateway deals with every cell.
   */
  private @Nullable NodeWatch drawNear(NodeIdentity silent) {
    Sites sites = state.sites();
    if (sites.countCells() == 1 || (silent.role() != Role.STORAGE && silent.role() != Role.DISK)) {
      return health.nodes().get(term.random().nextInt(health.nodes().size()));
    }
    Role partners = silent.role() == Role.DISK ? Role.STORAGE : Role.DISK;
    List<Node> near = sites.inCell(state.cellOf(silent.name()), partners);
    return near.isEmpty() ? null : health.find(near.get(term.random().nextInt(near.size())).name());
  }

  private boolean isApart(NodeIdentity observer, NodeIdentity silent) {
    return !observer.host().equals(silent.host()) && !observer.host().equals(self.host());
  }

  static PeerRequest.Relay inquiry(NodeIdentity silent, Health health) {
    long waitMillis = Duration.ofNanos(2 * health.inquiry).toMillis();
    return new PeerRequest.Relay(silent.address(), new PeerRequest.Ping(), waitMillis);
  }

  private void ask(NodeIdentity observer, NodeIdentity silent, long now) {
    term.call(
        observer.address(),
        inquiry(silent, health),
        Duration.ofNanos(health.patience),
        (relayed, _) -> {
          if (relayed != null && relayed.failure() == null) {
            health.seen(silent.name());
          } else if (relayed != null) {
            health.missed(silent.name(), now);
          }
        });
  }
}
