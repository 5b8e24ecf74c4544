package io.tallow.coordinator.leader;

import io.tallow.coordinator.consensus.LoopShare;
import io.tallow.coordinator.consensus.Term;
import io.tallow.coordinator.health.Liveness;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Leases;
import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.state.Tenure;
import io.tallow.wire.RegionSpec;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.TableRevision;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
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

  /** Keeps a message small, and lets a node start on the first regions while it reads the rest. */
  static final int SPECS_PER_CALL = 256;

  static final int COLUMNS_PER_CALL = 1 << 15;

  /**
   * After a blackout every region may be opening for a minute, and its orders are due again each
   * second. The owners open and serve them meanwhile, so those repeats get only part of the loop.
   */
  private static final int REPEATS_PERCENT = 20;

  /** For which regions an owner is taken to have the schema, or the one before. */
  private enum Known {
    NONE,
    CONFIRMED,
    ALL;

    /** An owner leaves a region out of its answer if it lacks what a revision builds on. */
    Known after(StorageRequest.ApplyRegions orders, StorageRequest.@Nullable Applied reply) {
      if (reply == null) {
        return this == NONE ? CONFIRMED : this;
      }
      Set<Long> held =
          reply.regions().stream()
              .filter(status ->
                  status.state() == StorageRequest.RegionState.OPENING
                      || status.state() == StorageRequest.RegionState.SERVING)
              .map(StorageRequest.RegionStatus::regionId)
              .collect(Collectors.toSet());
      return orders.specs().stream().allMatch(spec -> held.contains(spec.regionId())) ? ALL : NONE;
    }
  }

  private final Workspace workspace;
  private final Membership membership;
  private final Term term;
  private final TableRounds tables;
  private final LoopShare repeats;
  private final ClusterState committed;
  private final NavigableSet<Long> changed = new TreeSet<>();

  /** For regions and leases with orders on their way: the index of the latest. */
  private final Map<Long, Long> sentAt = new HashMap<>();

  Reconciler(Workspace workspace, Membership membership) {
    this.workspace = workspace;
    this.membership = membership;
    term = workspace.term();
    tables = new TableRounds(workspace);
    repeats = new LoopShare(term, () -> REPEATS_PERCENT);
    committed = workspace.committed().cluster();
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

  /** Sends what has changed since the last time, in one call for each lease. */
  void sendOrders() {
    NavigableMap<Long, List<Region>> due = new TreeMap<>();
    for (long id : changed) {
      long sent = sentAt.getOrDefault(id, 0L);
      Region region = committed.regions().find(id);
      if (region != null) {
        if (!region.tenure().isConfirmed() && sent < region.tenure().changedAt()) {
          due.computeIfAbsent(region.lease(), _ -> new ArrayList<>()).add(region);
        }
      } else if (committed.leases().closuresOf(id).stream().anyMatch(c -> sent < c.index())) {
        due.computeIfAbsent(id, _ -> new ArrayList<>());
      }
    }
    changed.clear();
    long now = term.nanoTime();
    due.forEach((lease, regions) -> {
      int from = 0;
      do {
        int to = endOfCall(regions, from);
        send(lease, regions.subList(from, to), from == 0, Known.CONFIRMED, now);
        from = to;
      } while (from < regions.size());
    });
    tables.sendOrders();
  }

  private int endOfCall(List<Region> regions, int from) {
    int to = from;
    for (long columns = 0;
        to < regions.size() && to - from < SPECS_PER_CALL && columns < COLUMNS_PER_CALL;
        to++) {
      columns += committed.catalog().table(regions.get(to).tableId()).schema().columns().size();
    }
    return to;
  }

  /** By table. */
  private Map<Long, TableRevision> revisionsFor(List<Region> regions, Known known) {

    Map<Long, TableRevision> revisions = new TreeMap<>();
    regions.forEach(region ->
        revisions.computeIfAbsent(region.tableId(), committed.catalog()::revisionForOwners));
    regions.stream()
        .filter(region -> known != Known.ALL && region.tenure().confirmedAt() == 0)
        .forEach(region -> revisions.remove(region.tableId()));
    return revisions;
  }

  private void send(
      long leaseId, List<Region> regions, boolean withClosures, Known known, long firstTry) {
    Lease lease = committed.leases().findLive(leaseId);
    long index = committed.index();
    List<StorageRequest.Closure> closures =
        committed.leases().closuresOf(withClosures ? leaseId : 0).stream()
            .map(closure -> new StorageRequest.Closure(closure.regionId(), index))
            .toList();
    if (lease == null || (regions.isEmpty() && closures.isEmpty())) {
      return;
    }
    regions.forEach(region -> sentAt.put(region.id(), index));
    if (!closures.isEmpty()) {
      sentAt.put(leaseId, index);
    }
    Map<Long, TableRevision> revisions =
        known != Known.NONE && committed.version() >= 3 ? revisionsFor(regions, known) : Map.of();
    List<RegionSpec> specs = new ArrayList<>(regions.size());
    for (Region region : regions) {
      TableRevision revision = revisions.get(region.tableId());
      RegionSpec spec = committed.spec(region);
      specs.add(revision == null ? spec : spec.with(revision.outline()));
    }
    var orders =
        new StorageRequest.ApplyRegions(
            leaseId,
            specs,
            closures,
            lease.segments(),
            revisions.isEmpty() ? null : List.copyOf(revisions.values()));
    term.call(
        lease.node().address(),
        orders,
        CALL_TIMEOUT,
        (reply, _) -> {
          if (reply != null) {
            confirm(orders, index, reply);
          }
          if (reply != null && orders.specs().stream().noneMatch(spec -> isOpen(spec, index))) {
            followUp(lease, orders, index, true, Known.NONE, firstTry);
          } else {
            repeatLater(queuedFor ->
                followUp(
                    lease,
                    orders,
                    index,
                    reply != null,
                    known.after(orders, reply),
                    firstTry + queuedFor));
          }
        });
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

  private void confirm(
      StorageRequest.ApplyRegions orders, long index, StorageRequest.Applied reply) {
    ClusterState state = workspace.state();
    for (StorageRequest.RegionStatus status : reply.regions()) {
      Region region = state.regions().find(status.regionId());
      if (region == null || region.lease() != orders.lease()) {
        continue;
      }
      if (region.tenure().confirmedAt() == 0) {
        workspace.context().stalledOpenings().note(region, status);
      }
      if (settles(region.tenure(), status)) {
        // An opening ends a failover, and a successor waits for a release.
        if (region.tenure().confirmedAt() == 0 || region.tenure().isPromised()) {
          workspace.change(new Change.RegionConfirmed(status));
        } else {
          workspace.changeAtLeisure(new Change.RegionConfirmed(status));
        }
      }
    }
    for (Leases.Closure closure : state.leases().closuresOf(orders.lease())) {
      if (!orders.closures().isEmpty() && closure.index() <= index) {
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
  private void followUp(
      Lease lease,
      StorageRequest.ApplyRegions orders,
      long index,
      boolean answered,
      Known known,
      long firstTry) {
    List<Region> open = new ArrayList<>();
    for (RegionSpec spec : orders.specs()) {
      if (sentAt.remove(spec.regionId(), index) && isOpen(spec, index)) {
        Region region = committed.regions().find(spec.regionId());
        if (region != null && region.lease() == lease.id()) {
          open.add(region);
        }
      }
    }
    boolean closuresOpen =
        !orders.closures().isEmpty() && sentAt.remove(lease.id(), index) && !answered;
    boolean releasing = open.stream().anyMatch(r -> r.tenure().goal() == RegionSpec.Goal.RELEASE);
    long since = (answered && !releasing) || !isHeard(lease) ? term.nanoTime() : firstTry;
    if (term.nanoTime() - since > DEADLINE.toNanos()) {
      membership.revoke(
          lease.id(), answered ? "it did not release a region" : "it ignores its orders");
    }
    send(lease.id(), open, closuresOpen, known, since);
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

  /** A node that is not heard is the watchdog's business, and one that is behind gets time. */
  private boolean isHeard(Lease lease) {
    Liveness liveness = workspace.liveness();
    String node = lease.node().name();
    return liveness.isUp(node) && !liveness.isBehind(node) && liveness.canSeal(lease);
  }
}
