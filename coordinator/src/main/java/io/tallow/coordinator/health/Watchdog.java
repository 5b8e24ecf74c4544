package io.tallow.coordinator.health;

import static java.util.function.Predicate.not;

import io.tallow.coordinator.CoordinatorConfig;
import io.tallow.coordinator.consensus.Term;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Node;
import io.tallow.disk.client.LogSealer;
import io.tallow.wire.Probe;
import io.tallow.wire.Role;
import io.tallow.wire.Segment;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reviews the evidence many times a second, and revokes the leases of the dead if that helps. */
public final class Watchdog {
  private static final Logger LOG = LoggerFactory.getLogger(Watchdog.class);
  private static final int NODES_A_TICK = 300;
  private static final int MOST_TICKS_SKIPPED = 8;
  private static final long LINK_LOG_GAP = 5 * Health.SECOND;

  private final Term term;
  private final ClusterState state;
  private final Liveness liveness;
  private final Fitness fitness;
  private final Health health;
  private final CoordinatorConfig config;
  private final Prober prober;
  private final Observers observers;
  private final BiConsumer<Long, String> revoke;
  private final Map<NodeWatch, HealthState> logged = new HashMap<>();
  private int ticksSinceReview;
  private boolean anyDoomed;
  private boolean wasLinkFull;
  private long linkLoggedAt = Health.NEVER;

  public Watchdog(
      Term term,
      ClusterState state,
      Liveness liveness,
      Fitness fitness,
      CoordinatorConfig config,
      Prober prober,
      BiConsumer<Long, String> revoke) {
    this.prober = prober;
    this.term = term;
    this.state = state;
    this.liveness = liveness;
    this.fitness = fitness;
    this.config = config;
    this.revoke = revoke;
    health = liveness.health;
    observers = new Observers(term, state, health, config.self(), prober.deputies());
  }

  public void start() {
    term.every(Health.REVIEW_PERIOD, this::tick);
  }

  /** The last leader's host has waited for an election, and should not wait for a review too. */
  public void checkOnceSilentEnough(Predecessor predecessor) {
    long left = predecessor.silentFrom() + health.hostSilence - term.nanoTime();
    if (left > 0) {
      term.schedule(Duration.ofNanos(left + 1), this::check);
    }
  }

  /** Judges now, without waiting for the next review. */
  public void check() {
    liveness.advanceClock();
    review();
  }

  /**
   * A large cluster is reviewed only as often as its hosts answer, unless a verdict of death may be
   * near. Some of its nodes are always late, so that takes an observer that has missed one too.
   */
  private void tick() {
    liveness.advanceClock();
    prober.reviewCells();
    List<HostWatch> lateHosts =
        health.dueAnswers.dueBefore(health.now - health.inquiry / 2).stream()
            .map(health::hostOf)
            .distinct()
            .toList();
    List<NodeWatch> doubted = lateHosts.stream().flatMap(host -> host.nodes.stream()).toList();
    if (++ticksSinceReview > Math.min(MOST_TICKS_SKIPPED, health.nodes().size() / NODES_A_TICK)
        || anyDoomed
        || doubted.stream().anyMatch(node -> node.isMissed() && !node.isDead())) {
      review();
    } else {
      observers.askAboutTheSilent(doubted);
    }
    prober.hurryIfSilent(lateHosts);
  }

  private void review() {
    ticksSinceReview = 0;
    new Review(health, config.self()).run(this::isDraining);
    fitness.review();
    observers.askAboutTheSilent(health.nodes());
    health.nodes().forEach(this::log);
    logLink();
    List<Lease> doomed =
        health.nodes().stream()
            .filter(NodeWatch::isDead)
            .flatMap(this::leaseOf)
            .filter(this::isDoomed)
            .sorted(Comparator.comparingLong(Lease::id))
            .toList();
    anyDoomed = !doomed.isEmpty();
    if (anyDoomed) {
      long split = silenceOfMany();
      Set<Lease> lost = Set.copyOf(doomed);
      boolean hasSuccessors =
          state.leases().all().stream()
              .filter(fitness::canTakeRegions)
              .anyMatch(not(lost::contains));
      doomed.forEach(lease -> revokeOrSpare(lease, excuseFor(lease, hasSuccessors, split)));
    }
  }

  private boolean isDraining(String name) {
    Node node = state.findNode(name);
    return node != null && node.draining();
  }

  private Stream<Lease> leaseOf(NodeWatch watch) {
    Node node = state.findNode(watch.identity.name());
    return Stream.ofNullable(node == null ? null : state.leases().findLive(node.lease()));
  }

  /** A failover that cannot finish could only stop a node that may still be serving. */
  private @Nullable String excuseFor(Lease lease, boolean hasSuccessors, long silenceOfMany) {
    if (!liveness.canSeal(lease)) {
      return "too few of its log's disk nodes answer";
    }
    if (!hasSuccessors) {
      return "no other storage node could take its regions";
    }
    return isSplitOff(lease, silenceOfMany) ? "the network seems to have split" : null;
  }

  private void revokeOrSpare(Lease lease, @Nullable String excuse) {
    NodeWatch node = liveness.watch(lease);
    long now = health.now;
    if (excuse != null) {
      node.finding =
          new Finding(
              node.finding.verdict(),
              node.finding.reason() + "; it keeps its regions, since " + excuse);
      // What ends the wait may bring this node back too, so it then gets as long again, or 2 s.
      // That is for all its waits together, or hosts that keep pausing would renew it for ever.
      long longer = Math.max(now, node.sparedUntil) + 2 * Health.REVIEW_PERIOD.toNanos();
      node.sparedUntil = Math.min(longer, now + 4 * health.hostSilence - node.graceUsed);
    } else if (now < node.sparedUntil) {
      node.graceUsed += Health.REVIEW_PERIOD.toNanos();
    } else if (hasHeardReplicas(lease)) {
      revoke.accept(lease.id(), node.evidence.reason());
    }
  }

  /** A new leader has yet to learn which disk nodes were cut off with the last one. */
  private boolean hasHeardReplicas(Lease lease) {
    Segment open = lease.lastSegment();
    return open == null
        || LogSealer.canVouch(
            open,
            replica -> {
              Probe.Reply reply = liveness.lastReply(replica.name());
              return reply == null ? null : reply.bootId();
            });
  }

  /**
   * When many hosts fall silent, the network has more likely split. Their regions would swamp the
   * rest for far longer than such a split tends to last. But a split does not explain a node that
   * was dead before it began.
   */
  private boolean isSplitOff(Lease lease, long silenceOfMany) {
    long deadFor = health.now - liveness.watch(lease).deadSince;
    return health.isSilent(silenceOfMany)
        && deadFor <= silenceOfMany + health.silence
        && health.now - liveness.watch(lease).silentFrom < Review.LONGEST_EXCUSE;
  }

  private long silenceOfMany() {
    int many = Math.min(health.manyHosts(), health.hosts().size() / 2 + 1);
    return health.sharedBy(many, this::unexplainedSilence);
  }

  private long unexplainedSilence(HostWatch host) {
    long silence = Math.max(0, health.now - Math.min(host.silentFrom, host.unreportedFrom));
    return silence == 0
            || silence > Review.LONGEST_EXCUSE
            || host.nodes.stream().anyMatch(node -> node.gone)
            || host.nodes.stream().noneMatch(this::wasInUse)
        ? 0
        : silence;
  }

  /** To each new leader, a host that has long been off falls silent anew. */
  private boolean wasInUse(NodeWatch node) {
    return leaseOf(node).anyMatch(this::hasRegions)
        || (node.reply != null && !isDraining(node.identity.name()));
  }

  private boolean isDoomed(Lease lease) {
    NodeWatch node = health.find(lease.node().name());
    // The prober reports a process that is gone, and sooner.
    if (!lease.isLive() || node == null || node.gone || !node.isDead() || canWait(node)) {
      return false;
    }
    // One that answers but cannot write keeps its lease if no other node would do better.
    return (node.uselessSince == Health.NEVER && !node.host.isJammed)
        || !health.isUp(node)
        || (state.regions().countOwnedBy(lease.id()) > 0
            && fitness.usable(Role.DISK).size() >= config.fewestCopies());
  }

  /**
   * While a node has no region, a failover would help nobody, and only make it start again. It may
   * be loading its code, or have been emptied because its host is starved. One that has answered
   * under this lease still goes together with silent neighbours that have regions.
   */
  private boolean canWait(NodeWatch node) {
    Stream<NodeWatch> silent =
        node.reply == null ? Stream.of(node) : node.host.nodes.stream().filter(NodeWatch::isDead);
    // The wait includes the time that it took to miss the node.
    long troubleBegan = Math.min(node.deadSince, node.silentFrom) - health.silence;
    return health.now - troubleBegan < Review.LONGEST_WAIT
        && silent.flatMap(this::leaseOf).noneMatch(this::hasRegions);
  }

  private boolean hasRegions(Lease lease) {
    return state.regions().countOwnedBy(lease.id()) > 0
        || !state.regions().promisedTo(lease.id()).isEmpty();
  }

  private void logLink() {
    if (health.seemsLinkFull() != wasLinkFull && health.now - linkLoggedAt >= LINK_LOG_GAP) {
      wasLinkFull = !wasLinkFull;
      linkLoggedAt = health.now;
      if (wasLinkFull) {
        LOG.info("the leader's link seems full: {}", health.ownLink.reason(health.now));
      } else {
        LOG.info("the leader's link no longer seems full");
      }
    }
  }

  /** A death shows as a revocation, and suspicion comes and goes too often to be worth a line. */
  private void log(NodeWatch node) {
    HealthState verdict = node.finding.verdict();
    if (verdict.isImpaired() && logged.put(node, verdict) != verdict) {
      LOG.warn(
          "{} is {}: {}. {}",
          node.identity.name(),
          verdict.label(),
          node.finding.reason(),
          node.cores());
    } else if (verdict == HealthState.HEALTHY && !logged.isEmpty() && logged.remove(node) != null) {
      LOG.info("{} is healthy again", node.identity.name());
    }
  }
}
