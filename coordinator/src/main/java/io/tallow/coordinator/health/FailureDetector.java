package io.tallow.coordinator.health;

import io.tallow.coordinator.CoordinatorConfig;
import io.tallow.coordinator.consensus.Term;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Node;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Probe;
import io.tallow.wire.Role;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Decides when to give up on a storage node that is silent, or that answers but cannot serve. */
public final class FailureDetector {
  private static final Duration PERIOD = Duration.ofMillis(50);

  /**
   * How many times longer a verdict takes when the fault may lie near the leader or in overload.
   */
  private static final int PATIENCE_IN_DOUBT = 5;

  private final CascadeBrake brake = new CascadeBrake();
  private final Term term;
  private final ClusterState state;
  private final Liveness liveness;
  private final CoordinatorConfig config;
  private final Duration silence;
  private final BiConsumer<Long, String> revoke;
  private boolean massSilence;

  public FailureDetector(
      Term term,
      ClusterState state,
      Liveness liveness,
      CoordinatorConfig config,
      BiConsumer<Long, String> revoke) {
    this.term = term;
    this.state = state;
    this.liveness = liveness;
    this.config = config;
    this.silence = config.silence();
    this.revoke = revoke;
  }

  public void start() {
    term.every(PERIOD, this::check);
  }

  private void check() {
    liveness.clock.tick();
    long now = liveness.clock.now();

    List<Lease> live = state.leases().all().stream().filter(Lease::isLive).toList();
    Set<String> shunned = shunnedByGateways(live.size());
    massSilence = isMassSilence(live);
    Set<String> silentHosts = new HashSet<>();
    for (Lease lease : live) {
      NodeWatch watch = liveness.watches.get(lease.node().name());
      if (watch != null && hasLasted(silence, now - watch.silence(now), now)) {
        silentHosts.add(lease.node().host());
      }
    }
    // Nodes that fell silent together were last heard up to one probe apart.
    Duration besideOne = silence.minus(silence.dividedBy(6));
    Map<Long, String> doomed = new LinkedHashMap<>();
    for (Lease lease : live) {
      Duration limit = silentHosts.contains(lease.node().host()) ? besideOne : silence;
      NodeWatch watch = liveness.watches.get(lease.node().name());
      String verdict = watch == null ? null : judge(lease, watch, shunned, now, limit);
      if (verdict != null) {
        doomed.put(lease.id(), verdict);
      }
    }
    // With nowhere to put the regions, fencing could only stop a node that may still be serving.
    if (!doomed.isEmpty() && live.stream().anyMatch(liveness::canServe)) {
      doomed.keySet().forEach(id -> brake.gaveUpOn(state.leases().get(id).node().host(), now));
      doomed.forEach(revoke);
    }
  }

  private boolean isMassSilence(List<Lease> live) {
    List<NodeIdentity> silent =
        live.stream().map(Lease::node).filter(node -> !liveness.isUp(node.name())).toList();
    return silent.size() * 3 > live.size()
        && silent.stream().map(NodeIdentity::host).distinct().count() > 2;
  }

  private boolean hasLasted(Duration limit, long troubleSince, long now) {
    long lasted = now - troubleSince;
    return lasted > limit.toNanos()
        && (lasted > silence.toNanos() * PATIENCE_IN_DOUBT
            || !(massSilence || brake.holds(troubleSince, now)));
  }

  private @Nullable String judge(
      Lease lease, NodeWatch watch, Set<String> shunned, long now, Duration limit) {
    if (hasLasted(limit, now - watch.silence(now), now)) {
      return "silent for " + Duration.ofNanos(watch.silence(now)).toMillis() + " ms";
    }
    boolean unhealthy = watch.reply != null && !watch.reply.healthy();
    if (!unhealthy && !shunned.contains(lease.node().name())) {
      watch.uselessSince = NodeWatch.NEVER;
      return null;
    }
    if (watch.uselessSince == NodeWatch.NEVER) {
      watch.uselessSince = now;
    }
    // The node has already waited before it reported this, so half a period is enough.
    if (!hasLasted(silence.dividedBy(2), watch.uselessSince, now)
        || state.regions().countOwnedBy(lease.id()) == 0) {
      return null;
    }
    if (unhealthy && liveness.usable(Role.DISK).size() < config.fewestCopies()) {
      // The disks themselves are missing, so no other node would do better.
      watch.uselessSince = now;
      return null;
    }
    return unhealthy ? "it cannot reach its disks" : "most gateways cannot reach it";
  }

  /** The storage nodes that most gateways cannot reach. */
  private Set<String> shunnedByGateways(int storageNodes) {
    Map<String, Integer> complaints = new HashMap<>();
    int witnesses = 0;
    for (Node gateway : state.nodes(Role.GATEWAY)) {
      Probe.Reply reply = liveness.lastReply(gateway.name());
      // One that misses most nodes is itself cut off, and is no witness.
      if (reply != null
          && liveness.isUp(gateway.name())
          && reply.unreachable().size() * 2 <= storageNodes) {
        witnesses++;
        reply.unreachable().forEach(name -> complaints.merge(name, 1, Integer::sum));
      }
    }
    int majority = witnesses / 2 + 1;
    complaints.values().removeIf(count -> count < majority);
    return complaints.keySet();
  }
}
