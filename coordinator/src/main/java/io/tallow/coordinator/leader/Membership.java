package io.tallow.coordinator.leader;

import io.tallow.coordinator.CoordinatorConfig;
import io.tallow.coordinator.consensus.Consensus;
import io.tallow.coordinator.consensus.Term;
import io.tallow.coordinator.health.Deputies;
import io.tallow.coordinator.health.Finding;
import io.tallow.coordinator.health.HealthState;
import io.tallow.coordinator.health.Liveness;
import io.tallow.coordinator.health.Predecessor;
import io.tallow.coordinator.health.Prober;
import io.tallow.coordinator.health.Watchdog;
import io.tallow.coordinator.procedures.Failover;
import io.tallow.coordinator.procedures.HandOverSite;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Node;
import io.tallow.disk.client.LogSealer;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.Address;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.Done;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Probe;
import io.tallow.wire.Role;
import io.tallow.wire.Segment;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Admits nodes, grants leases and revokes them. */
final class Membership implements Prober.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(Membership.class);
  private static final Duration FIRST_ANSWERS = Duration.ofMillis(10);
  private static final String GONE = "its process is gone";

  private final Workspace workspace;
  private final Consensus consensus;
  private final ClusterState state;
  private final FailoverHistory failovers;
  private final Prober prober;
  private final Watchdog watchdog;
  private final Set<Long> fencing = new HashSet<>();
  private final Set<Long> refusedLives = new HashSet<>();

  Membership(Workspace workspace, Consensus consensus, FailoverHistory failovers) {
    this.consensus = consensus;
    this.failovers = failovers;
    this.workspace = workspace;
    state = workspace.state();
    Term term = workspace.term();
    CoordinatorConfig config = workspace.config();
    Liveness liveness = workspace.liveness();
    prober =
        new Prober(
            term,
            config,
            workspace.committed().cluster(),
            liveness,
            workspace.fitness(),
            workspace.clock(),
            this);
    watchdog =
        new Watchdog(term, state, liveness, workspace.fitness(), config, prober, this::revoke);
  }

  Deputies deputies() {
    return prober.deputies();
  }

  void start(@Nullable Predecessor predecessor) {
    prober.start(predecessor);
    watchdog.start();
    if (predecessor != null) {
      watchdog.checkOnceSilentEnough(predecessor);
      predecessor.missed().thenRun(workspace.priorities()::failoverBegins);
      // Before the requests that have waited for a leader, which may take many reviews' time.
      predecessor.missed().thenRun(() -> workspace.term().schedule(FIRST_ANSWERS, watchdog::check));
    }
  }

  /**
   * Two processes under one name, as after a machine is cloned, would depose each other for ever.
   */
  void refuseNameInUse(CoordinatorRequest<?> request) {
    NodeIdentity newcomer = CoordinatorRequest.joinerOf(request);
    if (newcomer == null || isRaftMember(newcomer)) {
      return;
    }
    NodeIdentity holder = state.findIdentity(newcomer.name());
    if (holder != null && !holder.address().equals(newcomer.address()) && mayRun(holder)) {
      String reason =
          "%s runs at %s, so the process at %s needs another name and an empty folder"
              .formatted(holder.name(), holder.address(), newcomer.address());
      if (refusedLives.add(newcomer.bootId())) {
        LOG.warn("{}", reason);
      }
      if (answersWithOnlyCopies(holder)) {
        throw new TallowException(ErrorCode.DUPLICATE_OBJECT, reason);
      }
      // This code is retried at once, so a node that has really moved hardly waits.
      throw new TallowException(ErrorCode.NOT_LEADER, reason);
    }
  }

  /** Of two coordinators under one name, Raft has chosen one. */
  private boolean isRaftMember(NodeIdentity node) {
    NodeIdentity self = workspace.config().self();
    Address member =
        node.name().equals(self.name())
            ? self.address()
            : consensus.addressOf(node.name()).orElse(node.address());
    return node.role() == Role.COORDINATOR && member.equals(node.address());
  }

  /** A process that runs beside such a node lacks its latest rows, and has nowhere to get them. */
  private boolean answersWithOnlyCopies(NodeIdentity holder) {
    return holder.role() == Role.DISK
        && workspace.config().copies() == 1
        && !workspace.liveness().isUnheard(holder.name());
  }

  /** A new leader, or one that was paused, has not heard it but does not know that it is gone. */
  private boolean mayRun(NodeIdentity life) {
    Liveness liveness = workspace.liveness();
    Probe.Reply reply = liveness.lastReply(life.name());
    return life.address().port() != 0
        && liveness.isUp(life.name())
        && (reply == null || reply.bootId() == life.bootId());
  }

  CompletableFuture<Done> register(NodeIdentity identity) {
    Node known = state.findNode(identity.name());
    // Were its new life known before it asks for a lease, it would be handed the last life's.
    if (identity.role() == Role.STORAGE && (known == null || !known.identity().equals(identity))) {
      throw new TallowException(ErrorCode.UNAVAILABLE, identity.name() + " has no lease yet");
    }
    boolean isNews = join(identity);
    workspace.version().finishFounding();
    return workspace.answer(() -> {
      // Being able to call the leader is no sign of life: others may be unable to call it.
      if (isNews) {
        prober.watch(identity.name());
        becameUsable(identity.name());
      }
      return Done.DONE;
    });
  }

  CompletableFuture<CoordinatorRequest.Lease> acquireLease(
      CoordinatorRequest.AcquireLease request) {
    String name = request.node().name();
    Node known = state.findNode(name);
    if (known != null && known.identity().equals(request.node()) && known.lease() != 0) {
      if (request.attempt() < known.attempt()) {
        throw new TallowException(ErrorCode.UNAVAILABLE, name + " has since asked for a new lease");
      }
      if (request.attempt() == known.attempt()) {
        return granted(known.lease());
      }
    }
    join(request.node());
    if (known != null) {
      revoke(known.lease(), "it asked for a new lease");
    }
    long id = state.nextId();
    workspace.change(new Change.LeaseGranted(id, name, request.attempt(), request.mostRegions()));
    prober.leaseGranted(request.node());
    return granted(id).whenComplete((_, _) -> workspace.term().soon(() -> prober.watch(name)));
  }

  CompletableFuture<Done> busy(CoordinatorRequest.Busy report) {
    Duration hold = workspace.liveness().busy(report.node(), report.bootId());
    return hold.isZero()
        ? CompletableFuture.completedFuture(Done.DONE)
        : workspace.term().environment().loop().sleep(hold).thenApply(_ -> Done.DONE);
  }

  /** Revokes a lease and starts its failover, in one entry, so that no region is ever orphaned. */
  void revoke(long leaseId, String reason) {
    Lease lease = state.leases().findLive(leaseId);
    if (lease == null) {
      return;
    }
    LOG.info(
        "revoking lease {} of {}, with {} regions: {}",
        lease.id(),
        lease.node().name(),
        state.regions().countOwnedBy(lease.id()),
        reason);
    failovers.began(lease, reason);
    workspace.liveness().leaseLost(lease.node().name(), reason);
    workspace.change(new Change.LeaseRevoked(lease.id()));
    workspace.executor().submit(Failover.of(lease));
  }

  /** A dead node keeps its lease while its log cannot be sealed, unless an operator forces that. */
  void revokeIfDead(long leaseId) {
    Lease lease = state.leases().findLive(leaseId);
    Finding finding = lease == null ? null : workspace.liveness().finding(lease.node().name());
    if (finding != null && finding.verdict() == HealthState.DEAD) {
      revoke(leaseId, finding.reason());
    }
  }

  /**
   * A fence cannot harm a process that has ended, so it goes out at once. One entry then revokes,
   * seals and assigns. If the fence fails, or a last roll got in first, the failover fences again.
   */
  @Override
  public void processGone(Node node) {
    Lease lease = state.leases().findLive(node.lease());
    Segment open = lease == null ? null : lease.lastSegment();
    if (lease == null || open == null) {
      revoke(node.lease(), GONE);
    } else if (fencing.add(lease.id())) {
      Term term = workspace.term();
      new LogSealer(term.environment().loop(), term.environment().network(), state::findIdentity)
          .seal(open, state.retainedFrom(lease), List.of())
          .whenComplete((sealed, _) -> term.soon(() -> fenced(open, sealed)));
    }
  }

  private void fenced(Segment open, @Nullable Segment sealed) {
    fencing.remove(open.lease());
    Lease lease = state.leases().findLive(open.lease());
    revoke(open.lease(), GONE);
    if (sealed != null && lease != null && open.equals(lease.lastSegment())) {
      workspace.change(new Change.LeaseSealed(lease.id(), sealed));
    }
  }

  @Override
  public void restarted(NodeIdentity node) {
    Node known = state.findNode(node.name());
    if (known != null && known.role() == node.role() && !known.identity().equals(node)) {
      register(node);
    }
  }

  @Override
  public void becameUsable(String node) {
    workspace.mayBeUsable(node);
  }

  private CompletableFuture<CoordinatorRequest.Lease> granted(long id) {
    long index = state.index();
    boolean refusesWrites = HandOverSite.refusesWrites(state);
    boolean refusesQueries = HandOverSite.isComplete(state);
    return workspace.answer(
        () -> new CoordinatorRequest.Lease(id, index, refusesWrites, refusesQueries));
  }

  /** Returns false if this life of the node is already known, with its rack. */
  private boolean join(NodeIdentity identity) {
    Node known = state.findNode(identity.name());
    if (known != null && known.role() != identity.role()) {
      throw new TallowException(
          ErrorCode.WRONG_OBJECT_TYPE,
          "the name " + identity.name() + " belongs to a node with the role " + known.role());
    }
    boolean isNews =
        known == null
            || !known.identity().equals(identity)
            || !Objects.equals(known.identity().rack(), identity.rack());
    // Every node joins at once after a blackout, and one that has stayed can displace no other.
    if (known == null || !known.identity().address().equals(identity.address())) {
      state.nodes().stream()
          .filter(other -> other.identity().address().equals(identity.address()))
          .filter(other -> !other.name().equals(identity.name()))
          .toList()
          .forEach(other -> displace(other, identity));
    }
    if (isNews) {
      workspace.change(new Change.NodeJoined(identity));
    }
    return isNews;
  }

  /** Requests go by address, so the newcomer would answer for both, and count as two copies. */
  private void displace(Node former, NodeIdentity newcomer) {
    LOG.warn("{} has taken the address of {}", newcomer.name(), former.name());
    workspace.change(new Change.NodeJoined(former.identity().withoutPort()));
    revoke(former.lease(), GONE);
  }
}
