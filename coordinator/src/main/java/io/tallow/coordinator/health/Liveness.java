package io.tallow.coordinator.health;

import io.tallow.coordinator.CoordinatorConfig;
import io.tallow.coordinator.consensus.Term;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Node;
import io.tallow.wire.Probe;
import io.tallow.wire.Role;
import io.tallow.wire.node.WitnessedClock;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What failover, placement, balancing and reports ask about health. */
public final class Liveness {
  /** Signalled when a node may have become usable. */
  public static final Object CAPACITY = "capacity";

  private static final Finding UNKNOWN = new Finding(Verdict.SUSPECT, "it has not been heard yet");
  private static final Duration COLD_START_QUIET = Duration.ofSeconds(10);
  private static final Duration COLD_START_LIMIT = Duration.ofSeconds(20);

  final Health health;
  final AttentiveClock clock;
  final WitnessedClock wallClock;
  private final Loop loop;
  private final ClusterState state;
  private final CoordinatorConfig config;

  /** For each role, the best verdict that at least half of its working nodes reach. */
  private final Map<Role, Verdict> usual = new EnumMap<>(Role.class);

  private final long termStart;
  private final long firstIdOfTerm;
  private long lastGrant;
  private boolean inheritedLeaseAnswered;

  public Liveness(Term term, ClusterState state, CoordinatorConfig config) {
    health = new Health(Timings.of(config.silence()));
    clock = new AttentiveClock(term);
    loop = term.environment().loop();
    wallClock = new WitnessedClock(loop);
    this.state = state;
    this.config = config;
    termStart = clock.now();
    lastGrant = termStart;
    firstIdOfTerm = state.nextId();
  }

  /** How the node stands, or its host if that is worse. */
  public Finding finding(String node) {
    NodeWatch watch = health.find(node);
    return watch == null ? UNKNOWN : health.findingOf(watch);
  }

  /** Whether the node answers probes on time. */
  public boolean isUp(String node) {
    NodeWatch watch = health.find(node);
    return watch != null && health.isUp(watch, clock.now());
  }

  /** Whether the node is up and reports no trouble. */
  public boolean isHealthy(String node) {
    Probe.Reply reply = lastReply(node);
    return isUp(node) && (reply == null || reply.healthy());
  }

  /** Whether neither the node nor its host is in more doubt than most of its role. */
  public boolean isTrusted(String node) {
    NodeWatch watch = health.find(node);
    return watch != null
        && !health
            .findingOf(watch)
            .verdict()
            .isWorseThan(usual.getOrDefault(watch.identity.role(), Verdict.HEALTHY));
  }

  /** Whether the node's work should go to others, which do better. */
  public boolean shouldStandAside(String node) {
    return finding(node).verdict().isImpaired() && !isTrusted(node);
  }

  /** Whether the node is on probation, and has waited long enough for a trial region. */
  public boolean isDueForTrial(String node) {
    NodeWatch watch = health.find(node);
    return watch != null
        && health.findingOf(watch).verdict() == Verdict.PROBATION
        && watch.standing.hasWaited(clock.now())
        && health.hostOf(watch).standing.hasWaited(clock.now());
  }

  public Probe.@Nullable Reply lastReply(String node) {
    NodeWatch watch = health.find(node);
    return watch == null ? null : watch.reply;
  }

  /** For how long the node's answer to this leader has been overdue. */
  public Duration silence(String node) {
    NodeWatch watch = health.find(node);
    return Duration.ofNanos(Math.max(0, clock.now() - (watch == null ? termStart : watch.dueAt)));
  }

  /** Whether a lease could serve a region if it were given one now. */
  public boolean canServe(Lease lease) {
    String node = lease.node().name();
    return lease.isLive()
        && !lease.segments().isEmpty()
        && (lastReply(node) != null || lease.id() < firstIdOfTerm)
        && isHealthy(node);
  }

  /** The nodes of a role that are healthy and not being drained. */
  public List<Node> usable(Role role) {
    return state.nodes(role).stream().filter(this::isUsable).toList();
  }

  /** The disk nodes that answer and are not being drained. */
  public List<Node> disksFullOrNot() {
    return state.nodes(Role.DISK).stream()
        .filter(disk -> !disk.draining() && isUp(disk.name()))
        .toList();
  }

  public boolean isUsable(Node node) {
    return !node.draining() && isHealthy(node.name());
  }

  /** The usable disk nodes that are trusted, or all of them if those are on too few hosts. */
  public List<Node> bestDisks() {
    List<Node> usable = usable(Role.DISK);
    List<Node> trusted = usable.stream().filter(disk -> isTrusted(disk.name())).toList();
    long hosts =
        trusted.stream()
            .map(disk -> disk.identity().host())
            .distinct()
            .limit(config.copies())
            .count();
    return hosts < config.copies() ? usable : trusted;
  }

  /**
   * Whether a lease seems to have ended with the whole cluster, which is now starting again. Its
   * regions then wait for their own node, or the first node up would be handed them all.
   */
  public boolean endedInColdStart(long lease) {
    long now = clock.now();
    return lease < firstIdOfTerm
        && !inheritedLeaseAnswered
        && now - lastGrant < COLD_START_QUIET.toNanos()
        && now - termStart < COLD_START_LIMIT.toNanos();
  }

  /**
   * The time by which rows may expire: the leader's, as far as another host has reached it too. It
   * is unknown until one has answered, unless the leader's host is the only one.
   */
  public long expiryTime(String ownHost) {
    long witnessed = wallClock.wallNanos();
    return witnessed == Probe.UNKNOWN_TIME
            && state.nodes().stream().allMatch(node -> node.identity().host().equals(ownHost))
        ? loop.wallNanos()
        : witnessed;
  }

  public void leaseLost(String node, String reason) {
    health.lostLease(node, reason, clock.now());
  }

  /** Hears from a process whose loop is too busy to answer. */
  public void busy(String node, long bootId) {
    NodeWatch watch = health.find(node);
    if (watch != null && watch.identity.bootId() == bootId) {
      health.seen(node, clock.now());
    }
  }

  void leaseGranted() {
    lastGrant = clock.now();
  }

  void leaseAnswered(long lease) {
    inheritedLeaseAnswered |= lease < firstIdOfTerm;
  }

  /** Brings every verdict up to date. */
  void review() {
    clock.tick();
    long now = clock.now();
    new Review(health, config.self(), now).run(this::isDraining, this::isUntried);
    Map<Role, List<Verdict>> verdicts = new EnumMap<>(Role.class);
    for (NodeWatch node : health.nodes()) {
      if (health.isUp(node, now)) {
        verdicts
            .computeIfAbsent(node.identity.role(), _ -> new ArrayList<>())
            .add(health.findingOf(node).verdict());
      }
    }
    usual.clear();
    verdicts.forEach((role, all) -> {
      Collections.sort(all);
      Verdict median = all.get((all.size() - 1) / 2);
      // The others could not carry the work of more than a third that only seem unproven.
      boolean fewProven =
          median == Verdict.HEALTHY && all.get((2 * all.size() - 1) / 3) != Verdict.HEALTHY;
      usual.put(role, fewProven ? Verdict.PROBATION : median);
    });
  }

  private boolean isDraining(String name) {
    Node node = state.findNode(name);
    return node != null && node.draining();
  }

  /** Without the balancer, or without a region to spare, time alone ends a probation. */
  private boolean isUntried(String name) {
    Node node = state.findNode(name);
    return node != null
        && config.autoBalance()
        && state.leases().findLive(node.lease()) != null
        && state.regions().countOwnedBy(node.lease()) == 0
        && state.regions().countOwned() > state.leases().all().size();
  }
}
