package io.tallow.coordinator.health;

import io.tallow.coordinator.CoordinatorConfig;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.disk.client.LogSealer;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Probe;
import io.tallow.wire.Segment;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Failure detection, as the rest of the leader sees it: which nodes answer, and for how long the
 * others have not. It only reads the evidence, so it does not matter who gathered that. A wrong
 * answer costs time and never data, since the disks fence a node that was given up (S8).
 *
 * <p>Whether a node that answers should get work is for {@link Fitness} to say.
 */
public final class Liveness {
  private static final long BUSY_GAP = Health.SECOND / 1000;
  private static final long BUSY_BURST = 200 * BUSY_GAP;

  /** A report must be answered before its call ends, after a second. */
  private static final long LONGEST_BUSY_BACKLOG = BUSY_BURST + 700 * BUSY_GAP;

  final Health health;
  private final Loop loop;
  private final long firstIdOfTerm;
  private long reviewedAt;
  private long awakeSince;
  private long busyAt;
  private long busyBacklog;
  private Duration unwatchedBeforeTerm = Duration.ZERO;

  public Liveness(Loop loop, ClusterState state, CoordinatorConfig config) {
    this.loop = loop;
    health = new Health(config.silence());
    reviewedAt = loop.nanoTime();
    awakeSince = reviewedAt;
    busyAt = reviewedAt;
    firstIdOfTerm = state.nextId();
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

  /** Whether answers from many hosts have lately come late, as they do when packets are lost. */
  public boolean seemsLinkFull() {
    return health.seemsLinkFull();
  }

  /** The same for any moment of so long a past. */
  public boolean hasLinkSeemedFull(Duration lately) {
    return health.now - lately.toNanos() < health.ownLink.fullUntil();
  }

  /** The leader's own orders take all that it allows them on its link. */
  public void ordersFillLink() {
    health.ownLink.filledByOrders(health.now);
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
    return lastReply(lease.node().name()) != null || !isInherited(lease);
  }

  /**
   * For how long no leader has had an answer. Unlike {@link #silence}, it is no ground for blame.
   */
  public Duration outage(Lease lease) {
    NodeWatch watch = health.find(lease.node().name());
    Duration own = Duration.ofNanos(watch == null ? 0 : unvouchedFor(watch));
    return hasWatched(lease) ? own : own.plus(unwatchedBeforeTerm);
  }

  /** Whether this leader has led for so long, without a stall of its own. */
  public boolean hasBeenAwakeFor(Duration duration) {
    long time = loop.nanoTime();
    return time - awakeSince(time) >= duration.toNanos();
  }

  private long awakeSince(long time) {
    return time - reviewedAt > health.patience ? time : awakeSince;
  }

  public void termBeganAfter(Duration unwatched) {
    unwatchedBeforeTerm = unwatched;
  }

  Duration unwatchedBeforeTerm() {
    return unwatchedBeforeTerm;
  }

  private long unvouchedFor(NodeWatch watch) {
    return Math.max(0, health.uptime + (loop.nanoTime() - reviewedAt) - watch.vouchedUntil);
  }

  /** Whether an earlier leader granted the lease. */
  boolean isInherited(Lease lease) {
    return lease.id() < firstIdOfTerm;
  }

  public void leaseLost(String node, String reason) {
    health.lostLease(node, reason);
  }

  /**
   * Hears from a process whose loop is too busy to answer, and returns how long to keep the reply.
   * The node reports again only after the reply, and counts as alive until then. So thousands of
   * busy nodes report less often, and do not fill the leader's link.
   */
  public Duration busy(String node, long bootId) {
    long now = loop.nanoTime();
    busyBacklog = Math.clamp(busyBacklog - (now - busyAt), 0, LONGEST_BUSY_BACKLOG) + BUSY_GAP;
    busyAt = now;
    long hold = Math.max(0, busyBacklog - BUSY_BURST);
    NodeWatch watch = health.find(node);
    if (watch != null && watch.identity.bootId() == bootId) {
      health.showedLife(watch, hold);
    }
    return Duration.ofNanos(hold);
  }

  NodeWatch watch(Lease lease) {
    return Objects.requireNonNull(health.find(lease.node().name()));
  }

  void advanceClock() {
    long time = loop.nanoTime();
    awakeSince = awakeSince(time);
    health.advance(time - reviewedAt);
    reviewedAt = time;
  }
}
