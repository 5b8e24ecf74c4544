package io.tallow.coordinator.health;

import io.tallow.coordinator.consensus.Term;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Node;
import io.tallow.wire.Probe;
import io.tallow.wire.Role;
import io.tallow.wire.WitnessedClock;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Which nodes seem to be working. */
public final class Liveness {
  /** Signalled when a node may have become usable. */
  public static final Object CAPACITY = "capacity";

  /** A node this late with its heartbeat may be about to fail, and is given no new work. */
  static final Duration SUSPICION = Duration.ofMillis(750);

  private static final Duration WARINESS = Duration.ofSeconds(15);
  private static final Duration COLD_START_QUIET = Duration.ofSeconds(10);
  private static final Duration COLD_START_LIMIT = Duration.ofSeconds(20);

  final Map<String, NodeWatch> watches = new HashMap<>();
  final AttentiveClock clock;
  final WitnessedClock wallClock;
  private final Loop loop;
  private final ClusterState state;
  private final long termStart;
  private final long firstIdOfTerm;
  private long lastGrant;
  private boolean inheritedLeaseAnswered;

  public Liveness(Term term, ClusterState state) {
    clock = new AttentiveClock(term);
    loop = term.environment().loop();
    wallClock = new WitnessedClock(loop);
    this.state = state;
    termStart = clock.now();
    lastGrant = termStart;
    firstIdOfTerm = state.nextId();
  }

  /** Whether the node answers probes on time. */
  public boolean isUp(String node) {
    NodeWatch watch = watches.get(node);
    return watch != null && !watch.gone && watch.silence(clock.now()) < SUSPICION.toNanos();
  }

  /** Whether the node is up and reports no trouble. */
  public boolean isHealthy(String node) {
    Probe.Reply reply = lastReply(node);
    return isUp(node) && (reply == null || reply.healthy());
  }

  public Probe.@Nullable Reply lastReply(String node) {
    NodeWatch watch = watches.get(node);
    return watch == null ? null : watch.reply;
  }

  /** How long this leader has not heard from the node. */
  public Duration silence(String node) {
    NodeWatch watch = watches.get(node);
    return Duration.ofNanos(watch == null ? clock.now() - termStart : watch.silence(clock.now()));
  }

  /** Whether a lease could serve a region if it were given one now. */
  public boolean canServe(Lease lease) {
    String node = lease.node().name();
    NodeWatch watch = watches.get(node);
    return lease.isLive()
        && !lease.segments().isEmpty()
        && watch != null
        && (watch.reply != null || lease.id() < firstIdOfTerm)
        && watch.uselessSince == NodeWatch.NEVER
        && isHealthy(node);
  }

  /** Whether the process lost a lease a moment ago, for a reason that may well still hold. */
  public boolean hasJustRejoined(Lease lease) {
    NodeWatch watch = watches.get(lease.node().name());
    return lease.id() >= firstIdOfTerm
        && state.node(lease.node().name()).attempt() > 0
        && watch != null
        && clock.now() - watch.startedAt < WARINESS.toNanos();
  }

  /** The nodes of a role that are healthy and not being drained. */
  public List<Node> usable(Role role) {
    return state.nodes(role).stream().filter(this::isUsable).toList();
  }

  public boolean isUsable(Node node) {
    return !node.draining() && isHealthy(node.name());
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
    return witnessed == WitnessedClock.UNKNOWN
            && state.nodes().stream().allMatch(node -> node.identity().host().equals(ownHost))
        ? loop.wallNanos()
        : witnessed;
  }

  void leaseGranted() {
    lastGrant = clock.now();
  }

  void leaseAnswered(long lease) {
    inheritedLeaseAnswered |= lease < firstIdOfTerm;
  }
}
