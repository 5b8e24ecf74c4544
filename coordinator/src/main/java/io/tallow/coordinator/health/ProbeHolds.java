package io.tallow.coordinator.health;

import io.tallow.wire.Role;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * Decides how long a node keeps a probe before it answers.
 *
 * <p>A short hold finds a silent node sooner, and costs the leader more. Any of a host's nodes
 * shows that the host lives, and a process that ends breaks its call whatever the hold. So in a
 * large cluster the storage and disk nodes of a host answer in turn, and the leader's work follows
 * the number of hosts. The {@link Prober} cuts a long hold short when there is cause for doubt.
 */
final class ProbeHolds {
  static final int FIRST_MILLIS = 25;
  static final int SHORTEST_MILLIS = 100;

  /** No host is heard less often than this. */
  static final int HOST_MILLIS = 250;

  private static final int LONGEST_MILLIS = 1000;
  private static final int GONE_MILLIS = 3000;

  /** A follower times the leader's silence by its probes, so a hold adds to blind time. */
  private static final int FOLLOWER_MILLIS = 148;

  private static final int NODES_A_MILLISECOND = 5;
  private static final int GATEWAY_PROBES_A_SECOND = 200;
  private static final int MOST_NODES_WITHOUT_TURNS = 1000;

  private final Health health;
  private final String leader;
  private final RandomGenerator random;

  ProbeHolds(Health health, String leader, RandomGenerator random) {
    this.health = health;
    this.leader = leader;
    this.random = random;
  }

  boolean areInTurns() {
    return health.nodes().size() > MOST_NODES_WITHOUT_TURNS;
  }

  int millisFor(NodeWatch node) {
    Role role = node.identity.role();
    if (role == Role.COORDINATOR) {
      // The leader probes itself only for its own reports, since it cannot find itself silent.
      return node.identity.name().equals(leader) ? LONGEST_MILLIS : FOLLOWER_MILLIS;
    }
    if (areInTurns() && takesTurns(node)) {
      return untilTurnOf(node) - random.nextInt(FIRST_MILLIS);
    }
    if (role != Role.STORAGE) {
      return HOST_MILLIS;
    }
    // The random part keeps a host's nodes from answering together.
    return forStorage(node.host.nodes.size()) - random.nextInt(FIRST_MILLIS);
  }

  /**
   * Where deputies watch the cells, gateways would make most of the leader's packets. And few nodes
   * call the leader, so it learns of a cut mostly from its own reports.
   */
  int besideDeputies(NodeWatch node, int gateways) {
    if (node.identity.role() == Role.GATEWAY) {
      return Math.clamp(gateways * 1000L / GATEWAY_PROBES_A_SECOND, HOST_MILLIS, LONGEST_MILLIS);
    }
    return node.identity.name().equals(leader) ? SHORTEST_MILLIS : millisFor(node);
  }

  /** After a blackout, thousands of nodes may be waiting for their leases. */
  int untilConfirmed() {
    return health.seemsLinkFull() ? 2 * HOST_MILLIS : FIRST_MILLIS;
  }

  /** A deputy has few nodes to ask, so they need not take turns. */
  int forStorage(int nodesOnHost) {
    int hold = Math.max(nodesOnHost * FIRST_MILLIS, health.nodes().size() / NODES_A_MILLISECOND);
    return Math.clamp(hold, SHORTEST_MILLIS, HOST_MILLIS);
  }

  /**
   * A process that starts calls the leader by itself. So after a blackout, the leader of a large
   * cluster need not try thousands of closed ports several times a second.
   */
  Duration pauseAfterFailure(boolean isGone) {
    return Duration.ofMillis(isGone && areInTurns() ? GONE_MILLIS : HOST_MILLIS);
  }

  private int untilTurnOf(NodeWatch node) {
    int takers = 0;
    long lastTurn = health.now;
    for (NodeWatch neighbour : node.host.nodes) {
      if (takesTurns(neighbour)) {
        takers++;
        lastTurn = neighbour.reply == null ? lastTurn : Math.max(lastTurn, neighbour.dueAt);
      }
    }
    int round = Math.min(takers * HOST_MILLIS, LONGEST_MILLIS);
    long wait = TimeUnit.NANOSECONDS.toMillis(lastTurn - health.now) + round / takers;
    return Math.clamp(wait, HOST_MILLIS, round);
  }

  /** A gateway judges its own path to the cluster by the probes that it gets. */
  private static boolean takesTurns(NodeWatch node) {
    Role role = node.identity.role();
    return !node.isDelegated && (role == Role.STORAGE || role == Role.DISK);
  }
}
