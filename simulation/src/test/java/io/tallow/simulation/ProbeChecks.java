package io.tallow.simulation;

import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Node;
import io.tallow.wire.Address;
import io.tallow.wire.CellReport;
import io.tallow.wire.Probe;
import io.tallow.wire.Request;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.World;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Checks that a deputy passes on only what the leader and the nodes have said. */
final class ProbeChecks {
  private final World world;
  private final Invariant.Violations violations;
  private final Map<Address, NavigableMap<Long, Long>> leasesByIndex = new HashMap<>();

  /** By boot id, the furthest that a node's clock was ahead in any answer. */
  private final Map<Long, Long> mostAhead = new HashMap<>();

  /** What a deputy's slewed clock may add to a reading while it holds it. */
  long slewNanos;

  ProbeChecks(World world, Invariant.Violations violations) {
    this.world = world;
    this.violations = violations;
  }

  void committed(ClusterState state) {
    for (Node node : state.nodes(Role.STORAGE)) {
      leasesByIndex
          .computeIfAbsent(node.identity().address(), _ -> new TreeMap<>())
          .putIfAbsent(
              state.index(), state.leases().findLive(node.lease()) == null ? 0 : node.lease());
    }
  }

  void answered(Address node, Request<?> request, Object reply) {
    if (request instanceof Probe probe && reply instanceof Probe.Reply answer) {
      mostAhead.merge(answer.bootId(), ahead(answer), Math::max);
      Long lease = leasesByIndex.getOrDefault(node, new TreeMap<>()).get(probe.index());
      violations.check(
          Invariant.DEPUTIES_ONLY_PASS_ON,
          lease == null || lease == probe.lease(),
          () -> "%s had lease %d, and was told %s".formatted(node, lease, probe));
    }
    if (reply instanceof CellReport report) {
      for (CellReport.News news : report.news()) {
        violations.check(
            Invariant.DEPUTIES_ONLY_PASS_ON,
            ahead(news.reply()) - slewNanos
                <= mostAhead.getOrDefault(news.reply().bootId(), Long.MIN_VALUE),
            () -> node + " reported a later time than a node's clock: " + news);
      }
    }
  }

  private long ahead(Probe.Reply reply) {
    return reply.wallNanos() - world.wallNanos();
  }
}
