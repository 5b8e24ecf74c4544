package io.tallow.coordinator.leader;

import io.tallow.coordinator.consensus.LoopShare;
import io.tallow.coordinator.consensus.Term;
import io.tallow.coordinator.health.Liveness;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Leases;
import io.tallow.coordinator.state.Node;
import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.state.Tenure;
import io.tallow.model.Backoff;
import io.tallow.wire.Address;
import io.tallow.wire.CallFailure;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.RegionSpec;
import io.tallow.wire.Role;
import io.tallow.wire.StorageRequest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends each region's whole desired state to its owner until that owner confirms it (S2, S7). It
 * and its {@link TableRounds} are the only senders of orders: procedures change the state, and wait
 * for the confirmations.
 */
final class Reconciler {
  static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RETRY_PAUSE = Duration.ofMillis(50);

  /** An owner that takes longer to release a region, or to answer at all, loses its lease (S4). */
  private static final Duration DEADLINE = Duration.ofSeconds(10);

  /** A connection that keeps losing packets waits ever longer between its tries. */
  private static final Duration DEADLINE_ON_A_FULL_LINK = Duration.ofMinutes(2);

  private static final Duration MOMENT = Duration.ofSeconds(1);

  /** A late answer is dropped, so a time-out that stayed too short would never be met. */
  private static final Backoff TIMEOUTS = Backoff.doubling(CALL_TIMEOUT, DEADLINE);

  private static final int FEW_OWNERS = 128;

  /** Keeps a message small, and lets a node start on the first regions while it reads the rest. */
  static final int SPECS_PER_CALL = 256;

  static final int COLUMNS_PER_CALL = 1 << 15;

  /**
   * After a blackout every region may be opening for a minute, and its orders are due again each
   * second. The owners open and serve them meanwhile, so those repeats get only part of the loop.
   */
  private static final int REPEATS_PERCENT = 20;

  /** While more regions' orders are under way, confirmations share an entry every 0.1 s. */
  private static final int FEW_REGIONS = 128;

  /**
   * What earlier calls about the same regions have shown.
   *
   * @param since from when the owner's deadline runs
   * @param timeouts how many of those calls have timed out
   * @param isFirst whether there were none. Only such a call may go through a deputy.
   */
  private record Attempt(OwnerKnowledge known, long since, int timeouts, boolean isFirst) {
    /** A wait for the leader's own loop or link must not count against the owner. */
    Attempt delayedBy(long nanos) {
      return new Attempt(known, since + nanos, timeouts, isFirst);
    }
  }

  /** What one call stood for, as of an index. */
  private record Sent(Lease lease, long index, List<RegionSpec> specs, boolean hasClosures) {}

  /** The regions of one lease whose orders wait for their turn. */
  private final class Due implements OrderQueues.Waiting {
    final long leaseId;
    final Deque<Long> regionIds;
    final Attempt attempt;
    final long queuedAt = term.nanoTime();
    boolean withClosures;

    Due(long leaseId, List<Long> regionIds, boolean withClosures, Attempt attempt) {
      this.leaseId = leaseId;
      this.regionIds = new ArrayDeque<>(regionIds);
      this.withClosures = withClosures;
      this.attempt = attempt;
    }

    @Override
    public long sendSome(long room) {
      Lease lease = committed.leases().findLive(leaseId);
      if (lease == null) {
        regionIds.clear();
        return 0;
      }
      OrderRoutes.Route route =
          attempt.isFirst() ? routes.to(committed.node(lease.node().name())) : null;
      var draft =
          new OrderDraft(committed, workspace.context().stalledOpenings(), attempt.known(), route);
      while (!isSent() && !draft.isFull()) {
        Region region = committed.regions().find(regionIds.element());
        if (region != null && region.lease() == leaseId && needsOrders(region)) {
          // A message holds each schema once, so the table's other regions had better go along.
          if (draft.bytes() >= room && !draft.hasWholeSchemaOf(region)) {
            break;
          }
          draft.add(region);
        }
        regionIds.remove();
      }
      send(lease, draft, withClosures, attempt.delayedBy(term.nanoTime() - queuedAt), route);
      withClosures = false;
      return draft.bytes();
    }

    @Override
    public boolean isSent() {
      return regionIds.isEmpty();
    }
  }

  private final Workspace workspace;
  private final Membership membership;
  private final Term term;
  private final TableRounds tables;
  private final LoopShare repeats;
  private final OrderQueues queues;
  private final OrderRoutes routes;
  private final ClusterState committed;
  private final NavigableSet<Long> changed = new TreeSet<>();

  /** For regions and leases with orders on their way: the index of the latest. */
  private final Map<Long, Long> sentAt = new HashMap<>();

  Reconciler(Workspace workspace, Membership membership) {
    this.workspace = workspace;
    this.membership = membership;
    term = workspace.term();
    tables = new TableRounds(workspace, membership.deputies());
    repeats = new LoopShare(term, () -> REPEATS_PERCENT);
    committed = workspace.committed().cluster();
    queues =
        new OrderQueues(
            term,
            this::followers,
            () -> committed.nodes(Role.STORAGE).size(),
            workspace.liveness()::ordersFillLink);
    routes = new OrderRoutes(term, membership.deputies(), this::isFlood);
  }

  private List<Address> followers() {
    return committed.nodes(Role.COORDINATOR).stream()
        .filter(node -> !node.name().equals(workspace.config().self().name()))
        .map(node -> node.identity().address())
        .toList();
  }

  void start() {
    committed.regions().unconfirmed().forEach(region -> changed.add(region.id()));
    committed.leases().closures().forEach(closure -> changed.add(closure.lease()));
    sendOrders();
    tables.start();
  }

  void touched(long id) {
    Region region = committed.regions().find(id);
    if (region == null && committed.pendingTables().orderedAt(id) != 0) {
      tables.ordered(id);
    } else if (region == null
        && committed.leases().find(id) != null
        && committed.leases().findLive(id) == null) {
      tables.leaseEnded();
    }
    if (region == null || !region.tenure().isConfirmed()) {
      changed.add(id);
    }
    if (region == null || region.tenure().confirmedAt() != 0) {
      workspace.context().stalledOpenings().forget(id);
    }
  }

  /** Sends what has changed since the last time, as fast as the links carry it. */
  void sendOrders() {
    NavigableMap<Long, List<Long>> due = new TreeMap<>();
    for (long id : changed) {
      Region region = committed.regions().find(id);
      if (region != null) {
        if (needsOrders(region)) {
          due.computeIfAbsent(region.lease(), _ -> new ArrayList<>()).add(id);
        }
      } else if (committed.leases().closuresOf(id).stream()
          .anyMatch(closure -> sentAt.getOrDefault(id, 0L) < closure.index())) {
        due.computeIfAbsent(id, _ -> new ArrayList<>());
      }
    }
    changed.clear();
    var first = new Attempt(OwnerKnowledge.UNTRIED, term.nanoTime(), 0, true);
    due.forEach((lease, regions) -> enqueue(lease, regions, true, first));
    tables.sendOrders();
  }

  private boolean needsOrders(Region region) {
    return !region.tenure().isConfirmed()
        && sentAt.getOrDefault(region.id(), 0L) < region.tenure().changedAt();
  }

  private void enqueue(long leaseId, List<Long> regionIds, boolean withClosures, Attempt attempt) {
    Lease lease = committed.leases().findLive(leaseId);
    if (lease != null && (withClosures || !regionIds.isEmpty())) {
      queues.add(lease.node().address(), new Due(leaseId, regionIds, withClosures, attempt));
    }
  }

  private void send(
      Lease lease,
      OrderDraft draft,
      boolean withClosures,
      Attempt attempt,
      OrderRoutes.@Nullable Route route) {
    long index = committed.index();
    List<StorageRequest.Closure> closures =
        committed.leases().closuresOf(withClosures ? lease.id() : 0).stream()
            .map(closure -> new StorageRequest.Closure(closure.regionId(), index))
            .toList();
    var sent = new Sent(lease, index, draft.meaning(), !closures.isEmpty());
    if (sent.specs().isEmpty() && !sent.hasClosures()) {
      return;
    }
    sent.specs().forEach(spec -> sentAt.put(spec.regionId(), index));
    if (sent.hasClosures()) {
      sentAt.put(lease.id(), index);
    }
    StorageRequest.ApplyRegions orders = draft.message(lease, closures);
    boolean hasRevisions = orders.revisions() != null;
    call(
        committed.node(lease.node().name()),
        orders,
        hasRevisions ? null : route,
        draft.bytes(),
        timeoutOf(attempt, lease),
        (reply, failure) -> ended(sent, attempt, hasRevisions, reply, failure));
  }

  private void ended(
      Sent sent,
      Attempt attempt,
      boolean hadRevisions,
      StorageRequest.@Nullable Applied reply,
      @Nullable Throwable failure) {
    Lease lease = sent.lease();
    if (reply != null) {
      confirm(sent, reply);
      if (sent.specs().stream().noneMatch(spec -> isOpen(spec, sent.index()))) {
        followUp(sent, true, attempt);
        return;
      }
    }
    // A silent owner would get its orders that much later once it is back.
    boolean timedOut =
        failure instanceof CallFailure call
            && call.kind() == CallFailure.Kind.TIMED_OUT
            && (workspace.liveness().isUp(lease.node().name()) || isBehind(lease));
    OwnerKnowledge known = attempt.known().after(sent.specs(), reply);
    var next = new Attempt(known, attempt.since(), attempt.timeouts() + (timedOut ? 1 : 0), false);
    if (attempt.isFirst() && hadRevisions && !known.lacking().isEmpty()) {
      // This is no repeat: a failover waits for those schemas.
      followUp(sent, true, next);
    } else {
      repeatLater(queuedFor -> followUp(sent, reply != null, next.delayedBy(queuedFor)));
    }
  }

  private void call(
      Node owner,
      StorageRequest.ApplyRegions orders,
      OrderRoutes.@Nullable Route route,
      long bytes,
      Duration usualTimeout,
      Term.Callback<StorageRequest.Applied> callback) {
    NodeIdentity first = route == null ? owner.identity() : route.deputy;
    OrderWindow window = queues.window();
    OrderWindow.Flight flight =
        window.depart(
            first.address(), route != null, bytes, () -> workspace.liveness().isUp(first.name()));
    Duration timeout = window.isCrowded() ? OrderWindow.PATIENCE : usualTimeout;
    Term.Callback<StorageRequest.Applied> ended =
        (reply, failure) -> {
          flight.end(reply != null);
          callback.ended(reply, failure);
        };
    if (route == null) {
      term.call(first.address(), orders, timeout, ended);
    } else {
      route.send(owner, orders, timeout, ended);
    }
  }

  /** After a blackout, or the loss of many hosts. */
  private boolean isFlood() {
    return workspace.fitness().isRecovering(Duration.ZERO)
        || queues.countOwnersWaiting() > FEW_OWNERS;
  }

  /** It grows with each time-out, but does not put off the owner's deadline. */
  private Duration timeoutOf(Attempt attempt, Lease lease) {
    int step = attempt.timeouts() + (isBehind(lease) ? 2 : 1);
    long left = attempt.since() + DEADLINE.toNanos() - term.nanoTime();
    return Duration.ofNanos(
        Math.clamp(left, CALL_TIMEOUT.toNanos(), TIMEOUTS.after(step).toNanos()));
  }

  /** Its process runs, but its answers are overdue. With the usual time-out none would count. */
  private boolean isBehind(Lease lease) {
    Liveness liveness = workspace.liveness();
    return !liveness.isUp(lease.node().name()) && liveness.answersAs(lease.node());
  }

  /** The repeat is told how long it waited for its turn, which must not count against the owner. */
  private void repeatLater(LongConsumer repeat) {
    term.schedule(
        RETRY_PAUSE,
        () -> {
          long dueAt = term.nanoTime();
          repeats.run(() -> repeat.accept(term.nanoTime() - dueAt));
        });
  }

  private void confirm(Sent sent, StorageRequest.Applied reply) {
    ClusterState state = workspace.state();
    boolean areManyUnderWay = sentAt.size() - sent.specs().size() > FEW_REGIONS;
    for (StorageRequest.RegionStatus status : reply.regions()) {
      Region region = state.regions().find(status.regionId());
      if (region == null || region.lease() != sent.lease().id()) {
        continue;
      }
      if (region.tenure().confirmedAt() == 0) {
        workspace.context().stalledOpenings().note(region, status);
      }
      if (settles(region.tenure(), status)) {
        // The last opening ends a failover, and a successor waits for a release.
        if ((region.tenure().confirmedAt() == 0 && !areManyUnderWay)
            || region.tenure().isPromised()) {
          workspace.change(new Change.RegionConfirmed(status));
        } else {
          workspace.changeAtLeisure(new Change.RegionConfirmed(status));
        }
      }
    }
    for (Leases.Closure closure : state.leases().closuresOf(sent.lease().id())) {
      if (sent.hasClosures() && closure.index() <= sent.index()) {
        workspace.changeAtLeisure(new Change.ClosureConfirmed(closure.lease(), closure.regionId()));
      }
    }
  }

  /** Only the current epoch's word counts, and only on the current orders (S7). */
  private static boolean settles(Tenure tenure, StorageRequest.RegionStatus status) {
    StorageRequest.RegionState wanted =
        switch (tenure.goal()) {
          case SERVE -> StorageRequest.RegionState.SERVING;
          case RELEASE -> StorageRequest.RegionState.RELEASED;
        };
    return !tenure.isConfirmed()
        && status.epoch() == tenure.epoch()
        && status.index() >= tenure.changedAt()
        && status.state() == wanted;
  }

  /** Sends afresh whatever is still unconfirmed, unless newer orders are already on their way. */
  private void followUp(Sent sent, boolean answered, Attempt attempt) {
    Lease lease = sent.lease();
    long index = sent.index();
    List<Region> open = new ArrayList<>();
    for (RegionSpec spec : sent.specs()) {
      if (sentAt.remove(spec.regionId(), index) && isOpen(spec, index)) {
        Region region = committed.regions().find(spec.regionId());
        if (region != null && region.lease() == lease.id()) {
          open.add(region);
        }
      }
    }
    boolean closuresOpen = sent.hasClosures() && sentAt.remove(lease.id(), index) && !answered;
    boolean releasing = open.stream().anyMatch(r -> r.tenure().goal() == RegionSpec.Goal.RELEASE);
    long since = (answered && !releasing) || isExcused(lease) ? term.nanoTime() : attempt.since();
    // An order that the full link held up gets the usual time after that has ended.
    Duration deadline =
        workspace.liveness().hasLinkSeemedFull(DEADLINE) ? DEADLINE_ON_A_FULL_LINK : DEADLINE;
    long waited = workspace.fitness().unexcused(lease.node().name(), term.nanoTime() - since);
    if (waited > deadline.toNanos() && workspace.liveness().answersAs(lease.node())) {
      membership.revoke(
          lease.id(), answered ? "it did not release a region" : "it ignores its orders");
    }
    enqueue(
        lease.id(),
        open.stream().map(Region::id).toList(),
        closuresOpen,
        new Attempt(attempt.known(), since, attempt.timeouts(), false));
  }

  /**
   * Newer orders are sent when they commit. Repeating the last meanwhile would feed an overload.
   */
  private boolean isOpen(RegionSpec sent, long index) {
    Region working = workspace.state().regions().find(sent.regionId());
    return working != null
        && !working.tenure().isConfirmed()
        && working.tenure().changedAt() <= index;
  }

  /** A silent node is the watchdog's business, and under strain nobody could help. */
  private boolean isExcused(Lease lease) {
    Liveness liveness = workspace.liveness();
    // A node that is behind is often silent for a moment, which must not start its time anew.
    return (!liveness.answersAs(lease.node())
            && liveness.silence(lease.node().name()).compareTo(MOMENT) > 0)
        || workspace.fitness().isStrained()
        || !liveness.canSeal(lease);
  }
}
