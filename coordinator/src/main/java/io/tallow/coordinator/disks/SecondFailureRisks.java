package io.tallow.coordinator.disks;

import io.tallow.coordinator.LogQuorum;
import io.tallow.coordinator.placement.ArbiterSite;
import io.tallow.coordinator.placement.FailureDomains;
import io.tallow.coordinator.procedures.Context;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Node;
import io.tallow.wire.Role;
import io.tallow.wire.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Says why a cluster with three copies might not ride out two failures at once. */
public final class SecondFailureRisks {
  /** From this many hosts on, everything is promised to serve without any two. */
  private static final int HOSTS_THAT_SPARE_TWO = 6;

  private SecondFailureRisks() {}

  /** One sentence for each risk. */
  public static List<String> of(Context context, boolean arbiterVotes) {
    List<String> risks = new ArrayList<>();
    Optional<String> ofArbiter = ArbiterSite.advice(context.domains(), arbiterVotes);
    if (context.config().copies() < 3) {
      // Two voters that fail together stop failovers, however few copies there are.
      return ofArbiter.filter(_ -> arbiterVotes).stream().toList();
    }
    List<Segment> open =
        context.state().leases().all().stream()
            .filter(Lease::isLive)
            .map(Lease::lastSegment)
            .filter(Objects::nonNull)
            .toList();
    long weak = open.stream().filter(segment -> segment.syncsNeeded() < 3).count();
    if (weak > 0) {
      risks.add(
          "%d of %d logs acknowledge a write on two disks, since %s"
              .formatted(weak, open.size(), whyTooFew(context)));
    }
    int wanted = LogQuorums.inForce(context).replicas;
    long narrow =
        open.stream()
            .filter(segment -> segment.syncsNeeded() == 3 && segment.replicas().size() < wanted)
            .count();
    if (narrow > 0) {
      risks.add(
          "%d of %d logs have no spare replica, since %s"
              .formatted(narrow, open.size(), whyTooFew(context)));
    }
    long near =
        context.state().leases().all().stream().filter(log -> isBesideWriter(context, log)).count();
    if (near > 0 && countHosts(context) >= HOSTS_THAT_SPARE_TWO) {
      risks.add(
          "%d of %d logs have a replica on their writer's host, for want of sound disk nodes elsewhere"
              .formatted(near, open.size()));
    }
    ofArbiter.ifPresent(risks::add);
    return risks;
  }

  private static boolean isBesideWriter(Context context, Lease log) {
    Segment open = log.lastSegment();
    return log.isLive()
        && open != null
        && open.replicas().stream().anyMatch(disk -> context.domains().shareHost(disk, log.node()));
  }

  private static long countHosts(Context context) {
    return context.state().nodes().stream().map(node -> node.identity().host()).distinct().count();
  }

  private static String whyTooFew(Context context) {
    LogQuorum rule = context.config().logQuorum();
    if (rule == LogQuorum.TWO_OF_THREE) {
      return "--log-quorum is " + rule;
    }
    FailureDomains domains = context.domains().ofWidth(rule.replicas);
    List<Node> disks = context.fitness().usable(Role.DISK);
    int usable = domains.oneOfEach(disks.stream().map(Node::identity).toList()).size();
    if (usable < rule.replicas) {
      return "only %d %s have usable disk nodes".formatted(usable, domains.plural());
    }
    return "they have yet to find %d sound disk nodes".formatted(rule.replicas);
  }
}
