package io.tallow.coordinator.health;

import io.tallow.coordinator.CoordinatorConfig;
import io.tallow.coordinator.consensus.Term;
import io.tallow.coordinator.state.Build;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Node;
import io.tallow.coordinator.state.TopologyMemo;
import io.tallow.disk.client.LogSealer;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Probe;
import io.tallow.wire.Role;
import io.tallow.wire.Segment;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What failover, placement, balancing and reports ask about health. */
public final class Liveness {
  /** Signalled when a node may have become usable. */
  public static final Object CAPACITY = "capacity";

  /** The same for those who wait for one node. */
  public record Usable(String node) {}

  /** The {@link #load} from which requests queue on a node. */
  public static final int SATURATED = 80;

  /** After a blackout, nodes are waited for until none has returned for so long. */
  private static final long BLACKOUT_QUIET = 10 * Health.SECOND;

  /**
   * The same, when only a few are missing and nothing on their hosts has started. A wrong guess
   * costs only a failover.
   */
  private static final long ABSENT_HOST_QUIET = Health.SECOND;

  /** Long enough to name stand-ins, which then stay until the disk node has caught up. */
  private static final long HOLD_UP_MEMORY = 10 * Health.SECOND;

  final Health health;
  final HostClocks clocks;
  private long deletableNanos = Probe.UNKNOWN_TIME;
  private List<Probe.Hold> holds = List.of();
  private final Loop loop;
  private final ClusterState state;
  private final CoordinatorConfig config;

  /** For each role, the best verdict that at least half of its working nodes reach. */
  private final Map<Role, HealthState> usual = new EnumMap<>(Role.class);

  private final TopologyMemo<Boolean> isOnOneHost;
  private final Map<String, Long> holdsUpObjectsUntil = new HashMap<>();
  private final long firstIdOfTerm;
  private List<String> standingAside = List.of();
  private long reviewedAt;
  private Duration unwatchedBeforeTerm = Duration.ZERO;
  private long leaseLostAt = Health.NEVER;

  /** The storage nodes that have started since all were down. Null if there was no such time. */
  private @Nullable Set<String> returned = new HashSet<>();

  private long returnedAt;

  /** An answer from a lease below this shows that there was no blackout. */
  private long survivorsBelow;

  public Liveness(Term term, ClusterState state, CoordinatorConfig config, HostClocks clocks) {
    health = new Health(config.silence());
    loop = term.environment().loop();
    this.clocks = clocks;
    this.state = state;
    this.config = config;
    String ownHost = config.self().host();
    isOnOneHost =
        new TopologyMemo<>(
            state,
            () -> state.nodes().stream().allMatch(node -> node.identity().host().equals(ownHost)));
    reviewedAt = loop.nanoTime();
    firstIdOfTerm = state.nextId();
    survivorsBelow = mostHostsAwaitTheirFailovers() ? 0 : firstIdOfTerm;
  }

  /** How the node stands, or its host if that is worse. */
  public Finding finding(String node) {
    NodeWatch watch = health.find(node);
    return watch == null ? Finding.UNHEARD : watch.finding;
  }

  /** Whether the node answers probes on time. */
  public boolean isUp(String node) {
    NodeWatch watch = health.find(node);
    return watch != null && health.isUp(watch);
  }

  /** Whether the node is up and reports no trouble. */
  public boolean isHealthy(String node) {
    NodeWatch watch = health.find(node);
    return watch != null && health.isUp(watch) && (watch.reply == null || watch.reply.healthy());
  }

  /** Whether neither the node nor its host is in more doubt than most of its role. */
  public boolean isTrusted(String node) {
    NodeWatch watch = health.find(node);
    return watch != null
        && !watch
            .finding
            .verdict()
            .isWorseThan(usual.getOrDefault(watch.identity.role(), HealthState.HEALTHY));
  }

  /** Whether the node's work should go to others, which do better. */
  public boolean shouldStandAside(String node) {
    return finding(node).verdict().isImpaired() && !isTrusted(node);
  }

  /** Hears that an owner could not store an object for want of this disk node. */
  public void heldUpAnObject(String disk) {
    holdsUpObjectsUntil.put(disk, health.now + HOLD_UP_MEMORY);
  }

  public boolean holdsUpObjects(String disk) {
    return holdsUpObjectsUntil.getOrDefault(disk, health.now) > health.now;
  }

  /** The live leases of the nodes that {@link #shouldStandAside}, as of the last review. */
  public List<Lease> leasesStandingAside() {
    return standingAside.stream()
        .flatMap(name -> Stream.ofNullable(state.findNode(name)))
        .flatMap(node -> Stream.ofNullable(state.leases().findLive(node.lease())))
        .sorted(Comparator.comparingLong(Lease::id))
        .toList();
  }

  /** Whether the node, or most of the cluster, has more work than time. */
  public boolean isBehind(String node) {
    NodeWatch watch = health.find(node);
    return health.strained || (watch != null && health.isBehind(watch));
  }

  /** In percent, how much of the last few seconds the node's loop ran or waited for a core. */
  public double load(String node) {
    NodeWatch watch = health.find(node);
    return watch == null ? 0 : watch.load;
  }

  /** Whether a node on its host has restarted so lately that the host should be spared. */
  public boolean isCold(String node) {
    NodeWatch watch = health.find(node);
    return watch != null && health.isCold(health.hostOf(watch));
  }

  /** Whether most storage nodes wait for a core longer than they run. */
  public boolean areCoresTight() {
    return health.tight;
  }

  /** Whether a lease could take on more work than it must. */
  public boolean isAtEase(Lease lease) {
    return canServe(lease)
        && isTrusted(lease.node().name())
        && !watch(lease).finding.verdict().isWorseThan(HealthState.PROBATION)
        && !health.isBehind(watch(lease))
        && !health.hostOf(watch(lease)).isCrowded
        && !state.isDraining(lease);
  }

  /** Whether a lease was lost within this time, or nodes are returning from a blackout. */
  public boolean isRecovering(Duration lately) {
    return health.now - leaseLostAt < lately.toNanos()
        || (isAfterBlackout() && leaseLostAt != Health.NEVER);
  }

  /** Whether enough of its log's replicas answer for a failover to finish (S12). */
  public boolean canSeal(Lease lease) {
    Segment open = lease.lastSegment();
    return open == null || LogSealer.canVouch(open, this::answeringBootId);
  }

  /** Whether the node answers, and has not restarted since it had this identity. */
  public boolean answersAs(NodeIdentity node) {
    return Long.valueOf(node.bootId()).equals(answeringBootId(node));
  }

  private @Nullable Long answeringBootId(NodeIdentity node) {
    NodeWatch watch = health.find(node.name());
    return watch == null || watch.gone || health.isSilent(health.now - watch.silentFrom)
        ? null
        : watch.identity.bootId();
  }

  public Probe.@Nullable Reply lastReply(String node) {
    NodeWatch watch = health.find(node);
    return watch == null ? null : watch.reply;
  }

  /** For how long the node's answer to this leader has been overdue. */
  public Duration silence(String node) {
    NodeWatch watch = health.find(node);
    return Duration.ofNanos(Math.max(0, health.now - (watch == null ? 0 : watch.dueAt)));
  }

  /** Whether this leader has no recent answer from the node, be it for its own pause or youth. */
  public boolean isUnheard(String node) {
    NodeWatch watch = health.find(node);
    return watch == null
        || watch.gone
        || watch.reply == null
        || unvouchedFor(watch) > health.silence;
  }

  /** Whether this leader has had the lease's node in view, and so knows when it fell silent. */
  public boolean hasWatched(Lease lease) {
    return lastReply(lease.node().name()) != null || lease.id() >= firstIdOfTerm;
  }

  /**
   * For how long no leader has had an answer. Unlike {@link #silence}, it is no ground for blame.
   */
  public Duration outage(Lease lease) {
    NodeWatch watch = health.find(lease.node().name());
    Duration own = Duration.ofNanos(watch == null ? 0 : unvouchedFor(watch));
    return hasWatched(lease) ? own : own.plus(unwatchedBeforeTerm);
  }

  public void termBeganAfter(Duration unwatched) {
    unwatchedBeforeTerm = unwatched;
  }

  private long unvouchedFor(NodeWatch watch) {
    return Math.max(0, health.uptime + (loop.nanoTime() - reviewedAt) - watch.vouchedUntil);
  }

  /** Whether a lease could serve a region if it were given one now. */
  public boolean canServe(Lease lease) {
    return canOpen(lease) && isHealthy(lease.node().name());
  }

  /** The same, though it may be unable to write. */
  public boolean canOpen(Lease lease) {
    String node = lease.node().name();
    return lease.isLive()
        && !lease.segments().isEmpty()
        && (lastReply(node) != null || lease.id() < firstIdOfTerm)
        && isUp(node);
  }

  /** The nodes of a role that are healthy and not being drained. */
  public List<Node> usable(Role role) {
    return state.nodes(role).stream().filter(this::isUsable).toList();
  }

  /** The disk nodes that answer and are not being drained. */
  public List<Node> disksFullOrNot() {
    return state.nodes(Role.DISK).stream().filter(this::isUsableButMayBeFull).toList();
  }

  /** Whether enough disk nodes answer, but too few of them take writes. */
  public boolean areDisksFull() {
    return !areEnoughDisks(this::isUsable) && areEnoughDisks(this::isUsableButMayBeFull);
  }

  /** Thousands of waiting failovers may ask, so it stops as soon as it has seen enough. */
  private boolean areEnoughDisks(Predicate<Node> counts) {
    int needed = config.fewestCopies();
    return state.nodes(Role.DISK).stream()
            .filter(counts)
            .map(disk -> disk.identity().host())
            .distinct()
            .limit(needed)
            .count()
        == needed;
  }

  private boolean isUsableButMayBeFull(Node disk) {
    return !disk.draining() && isUp(disk.name());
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
   * Whether all storage nodes seem to have been down, and are now starting. Regions then wait for
   * their own nodes, or the first node up would be handed them all.
   */
  public boolean isAfterBlackout() {
    return returned != null;
  }

  /** The time, by the hosts' clocks. Only a cluster on one host knows it without a second. */
  public HostClocks.Range time() {
    return isOnOneHost.get() ? clocks.alone() : clocks.amongHosts();
  }

  /**
   * Whether a storage node or a coordinator runs a release before 0.5.1. A storage node counts even
   * while it is down, since it may come back and get regions.
   */
  public boolean hasEarlierRelease() {
    return Stream.concat(
            state.nodes(Role.STORAGE).stream(),
            state.nodes(Role.COORDINATOR).stream().filter(node -> lastReply(node.name()) != null))
        .anyMatch(node -> runsEarlierRelease(node.name()));
  }

  /** Whether the node's last answer, to any leader, was that of a release before 0.5.1. */
  public boolean runsEarlierRelease(String node) {
    Probe.Reply reply = lastReply(node);
    if (reply != null) {
      return reply.expiryNanos() == null;
    }
    Build build = state.findBuild(node);
    return build == null || !build.isUpgraded();
  }

  /** Lets the storage nodes delete the rows that had expired by this time, unless they are held. */
  public void allowDeletionBy(long nanos, List<Probe.Hold> held) {
    holds = held;
    deletableNanos = nanos;
  }

  Probe.Retention retention() {
    return new Probe.Retention(deletableNanos, isOnOneHost.get(), holds);
  }

  public void leaseLost(String node, String reason) {
    health.lostLease(node, reason);
    leaseLostAt = health.now;
  }

  /** Hears from a process whose loop is too busy to answer. */
  public void busy(String node, long bootId) {
    NodeWatch watch = health.find(node);
    if (watch != null && watch.identity.bootId() == bootId) {
      health.seen(node);
    }
  }

  NodeWatch watch(Lease lease) {
    return Objects.requireNonNull(health.find(lease.node().name()));
  }

  void leaseGranted(String node) {
    if (returned != null && returned.add(node)) {
      returnedAt = health.now;
    }
  }

  void leaseAnswered(long lease) {
    if (lease < survivorsBelow) {
      returned = null;
    }
  }

  void advanceClock() {
    long time = loop.nanoTime();
    health.advance(time - reviewedAt);
    reviewedAt = time;
  }

  /** Brings every verdict up to date. */
  void review() {
    new Review(health, config.self()).run(this::isDraining);
    followBlackout();
    Map<Role, Verdicts> verdicts = new EnumMap<>(Role.class);
    List<String> impaired = new ArrayList<>();
    for (NodeWatch node : health.nodes()) {
      if (health.isUp(node)) {
        verdicts
            .computeIfAbsent(node.identity.role(), _ -> new Verdicts())
            .add(node.finding.verdict());
      }
      if (node.finding.verdict().isImpaired()) {
        impaired.add(node.identity.name());
      }
    }
    usual.clear();
    verdicts.forEach((role, all) -> usual.put(role, all.usual()));
    standingAside = impaired.stream().filter(this::shouldStandAside).toList();
  }

  private boolean isDraining(String name) {
    Node node = state.findNode(name);
    return node != null && node.draining();
  }

  private void followBlackout() {
    if (state.leases().all().stream()
        .noneMatch(lease -> lease.isLive() && isUp(lease.node().name()))) {
      // Nodes that have returned may all be late at once, which makes none of them a survivor.
      survivorsBelow = returned == null ? state.nextId() : survivorsBelow;
      returned = new HashSet<>();
      returnedAt = health.now;
    } else if (health.now - returnedAt > blackoutQuiet(returned) || returnedAreAllServing()) {
      returned = null;
    }
  }

  private long blackoutQuiet(@Nullable Set<String> started) {
    if (started == null) {
      return 0;
    }
    List<NodeWatch> missing =
        health.nodes().stream()
            .filter(node ->
                node.identity.role() == Role.STORAGE && !started.contains(node.identity.name()))
            .toList();
    boolean stayDown =
        3 * missing.size() <= started.size()
            && missing.stream()
                .allMatch(node -> health.hostOf(node).nodes.stream().noneMatch(health::isUp));
    return stayDown ? ABSENT_HOST_QUIET : BLACKOUT_QUIET;
  }

  private boolean returnedAreAllServing() {
    return returned != null
        && state.leases().all().stream()
            .allMatch(lease ->
                lease.isLive()
                    ? lease.id() >= survivorsBelow && canServe(lease)
                    : state.regions().countOwnedBy(lease.id()) == 0);
  }

  /** Then the last leader was waiting for them, and leases that it granted prove nothing. */
  private boolean mostHostsAwaitTheirFailovers() {
    Collection<Lease> leases = state.leases().all();
    Stream<Lease> waiting =
        leases.stream()
            .filter(lease -> !lease.isLive() && state.regions().countOwnedBy(lease.id()) > 0);
    return 2 * countHosts(waiting) > Math.max(2, countHosts(leases.stream()));
  }

  private static long countHosts(Stream<Lease> leases) {
    return leases.map(lease -> lease.node().host()).distinct().count();
  }
}
