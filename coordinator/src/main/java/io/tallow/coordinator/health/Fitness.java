package io.tallow.coordinator.health;

import io.tallow.coordinator.CoordinatorConfig;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Node;
import io.tallow.wire.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Which nodes should get work: regions, logs, objects or clients. It weighs what {@link Liveness}
 * has found against load, draining and how the other nodes fare. Placement, balancing and failover
 * ask it, and a wrong answer only puts work in a worse place.
 */
public final class Fitness {
  /** Signalled when a node may have become usable. */
  public static final Object CAPACITY = "capacity";

  /** The same for those who wait for one node. */
  public record Usable(String node) {}

  /** The {@link #load} from which requests queue on a node. */
  public static final int SATURATED = 80;

  /** Long enough to name stand-ins, which then stay until the disk node has caught up. */
  private static final long HOLD_UP_MEMORY = 10 * Health.SECOND;

  private final Liveness liveness;
  private final Health health;
  private final ClusterState state;
  private final CoordinatorConfig config;
  final Blackout blackout;

  /** For each role, the best verdict that at least half of its working nodes reach. */
  private final Map<Role, HealthState> usual = new EnumMap<>(Role.class);

  private final Map<String, Long> holdsUpObjectsUntil = new HashMap<>();
  private List<String> standingAside = List.of();

  public Fitness(Liveness liveness, ClusterState state, CoordinatorConfig config) {
    this.liveness = liveness;
    this.state = state;
    this.config = config;
    health = liveness.health;
    blackout = new Blackout(liveness, state);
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
    return liveness.finding(node).verdict().isImpaired() && !isTrusted(node);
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

  /** Whether most storage nodes have more work than time, so that none could help another. */
  public boolean isStrained() {
    return health.strained;
  }

  /** The part of a wait for the node, in nanoseconds, that being behind does not excuse. */
  public long unexcused(String node, long waited) {
    NodeWatch watch = health.find(node);
    return watch == null ? waited : waited - health.excusedOf(waited, watch);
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

  /** Whether the node would need many seconds for the first run of its code. */
  public boolean warmsUpSlowly(String node) {
    return areCoresTight() && isCold(node);
  }

  /** Whether a lease could take on more work than it must. */
  public boolean isAtEase(Lease lease) {
    return canServe(lease)
        && isTrusted(lease.node().name())
        && !liveness.watch(lease).finding.verdict().isWorseThan(HealthState.PROBATION)
        && !health.isBehind(liveness.watch(lease))
        && !health.hostOf(liveness.watch(lease)).isCrowded
        && !state.isDraining(lease);
  }

  /** Whether a lease was lost within this time, or nodes are returning from a blackout. */
  public boolean isRecovering(Duration lately) {
    return hasLostALease(lately) || (isAfterBlackout() && health.leaseLostAt != Health.NEVER);
  }

  public boolean hasLostALease(Duration lately) {
    return health.now - health.leaseLostAt < lately.toNanos();
  }

  /** Whether the node waits for its host's cores, which are full or harder to get than others'. */
  public boolean lacksCores(String node) {
    NodeWatch watch = health.find(node);
    return watch != null && watch.host.isCrowded && watch.cores().areScarce();
  }

  /** Whether a lease could serve a region if it were given one now. */
  public boolean canServe(Lease lease) {
    return canOpen(lease) && liveness.isHealthy(lease.node().name());
  }

  /**
   * Whether it could be given a region that has no owner. On full disks no node can write, and the
   * drops that would end that need regions to have owners.
   */
  public boolean canTakeRegions(Lease lease) {
    return state.roomOf(lease) > 0 && (canServe(lease) || (canOpen(lease) && areDisksFull()));
  }

  /** Whether it could open a region, though it may be unable to write. */
  private boolean canOpen(Lease lease) {
    String node = lease.node().name();
    return lease.isLive()
        && !lease.segments().isEmpty()
        && (liveness.lastReply(node) != null || liveness.isInherited(lease))
        && liveness.isUp(node);
  }

  /** The nodes of a role that are healthy and not being drained. */
  public List<Node> usable(Role role) {
    return state.nodes(role).stream().filter(this::isUsable).toList();
  }

  /** The disk nodes that answer and are not being drained. */
  public List<Node> disksFullOrNot() {
    return state.nodes(Role.DISK).stream().filter(this::isUsableButMayBeFull).toList();
  }

  /** Leaves out the drained ones, which may be switched off for long. */
  public long countStorageNodesInUse() {
    return state.nodes(Role.STORAGE).stream().filter(node -> !node.draining()).count();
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
    return !disk.draining() && liveness.isUp(disk.name());
  }

  public boolean isUsable(Node node) {
    return !node.draining() && liveness.isHealthy(node.name());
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
    return blackout.isEnding();
  }

  /** Whether a node's regions should wait for it, since it is likely to be starting too. */
  public boolean isAwaited(String node) {
    return blackout.awaits(node);
  }

  /** Call it whenever the verdicts have been brought up to date. */
  void review() {
    blackout.follow(this::canServe, this::countStorageNodesInUse);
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
}
