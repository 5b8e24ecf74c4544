package io.tallow.coordinator.health;

import io.tallow.coordinator.CoordinatorConfig;
import io.tallow.coordinator.consensus.Term;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.wire.Role;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reviews the evidence many times a second, and revokes the leases of the dead. */
public final class Watchdog {
  private static final Logger LOG = LoggerFactory.getLogger(Watchdog.class);
  private static final Duration PERIOD = Duration.ofMillis(50);

  private final Term term;
  private final ClusterState state;
  private final Liveness liveness;
  private final CoordinatorConfig config;
  private final Witnesses witnesses;
  private final BiConsumer<Long, String> revoke;
  private final Map<Standing, Verdict> logged = new HashMap<>();
  private long nowhereToGoAt = NodeWatch.NEVER;
  private long wholeAt;

  public Watchdog(
      Term term,
      ClusterState state,
      Liveness liveness,
      CoordinatorConfig config,
      BiConsumer<Long, String> revoke) {
    this.term = term;
    this.state = state;
    this.liveness = liveness;
    this.config = config;
    this.revoke = revoke;
    wholeAt = liveness.clock.now();
    witnesses = new Witnesses(term, state, liveness, config.self());
  }

  public void start() {
    term.every(PERIOD, this::check);
  }

  private void check() {
    liveness.review();
    witnesses.askAboutTheSilent();
    for (HostWatch host : liveness.health.hosts()) {
      log(host.name, host.standing);
      host.nodes.forEach(node -> log(node.identity.name(), node.standing));
    }
    long now = liveness.clock.now();
    // With nowhere to put the regions, fencing could only stop a node that may still be serving.
    // When the first node is heard again, the others get time to follow.
    if (state.leases().all().stream().noneMatch(liveness::canServe) || isSplit(now)) {
      nowhereToGoAt = now;
    } else if (now - nowhereToGoAt > 3 * liveness.health.timings.silence()) {
      List<Lease> doomed = state.leases().all().stream().filter(this::isDoomed).toList();
      doomed.forEach(
          lease -> revoke.accept(lease.id(), liveness.finding(lease.node().name()).reason()));
    }
  }

  /**
   * When most hosts fall silent, the network has more likely split. Their regions would swamp the
   * rest for far longer than such a split tends to last.
   */
  private boolean isSplit(long now) {
    Health health = liveness.health;
    long silent =
        health.hosts().stream()
            .filter(
                host -> host.nodes.stream().noneMatch(node -> node.gone || health.isUp(node, now)))
            .count();
    if (silent * 2 <= health.hosts().size()) {
      wholeAt = now;
    }
    return wholeAt != now && now - wholeAt < health.timings.split();
  }

  private boolean isDoomed(Lease lease) {
    NodeWatch node = liveness.health.find(lease.node().name());
    if (!lease.isLive() || node == null || node.evidence.verdict() != Verdict.DEAD) {
      return false;
    }
    // One that answers but cannot write keeps its lease if no other node would do better.
    return node.uselessSince == NodeWatch.NEVER
        || !liveness.isUp(lease.node().name())
        || (state.regions().countOwnedBy(lease.id()) > 0
            && liveness.usable(Role.DISK).size() >= config.fewestCopies());
  }

  /** A death shows as a revocation, and suspicion comes and goes too often to be worth a line. */
  private void log(String name, Standing standing) {
    Verdict verdict = standing.verdict();
    if (verdict.isImpaired() && logged.put(standing, verdict) != verdict) {
      LOG.warn("{} is {}: {}", name, verdict.label(), standing.finding().reason());
    } else if (verdict == Verdict.HEALTHY && !logged.isEmpty() && logged.remove(standing) != null) {
      LOG.info("{} is healthy again", name);
    }
  }
}
