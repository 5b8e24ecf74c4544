package io.tallow.coordinator.leader;

import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.IdTable;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.state.Table;
import io.tallow.coordinator.state.TableShare;
import io.tallow.coordinator.state.Tenure;
import io.tallow.coordinator.state.TopologyMemo;
import io.tallow.wire.StorageRequest.ApplyTables;
import io.tallow.wire.StorageRequest.RegionState;
import io.tallow.wire.StorageRequest.RegionStatus;
import io.tallow.wire.TableOrders;
import io.tallow.wire.TableRevision;
import io.tallow.wire.runtime.Chain;
import io.tallow.wire.runtime.Destination;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells a table's owners of its new mark or version, at a cost for each owner rather than for each
 * region (S2, S7).
 *
 * <p>A <em>round</em> makes one call to each owner, about the regions whose own orders that owner
 * has already confirmed. Nothing is logged for those that confirm again. Any other region gets new
 * orders of its own, which the {@link Reconciler} repeats for as long as it takes. One change then
 * ends the round. A new leader begins unfinished rounds again.
 */
final class TableRounds {
  private static final class Round {
    final long tableId;
    final long orderedAt;
    int unanswered;

    Round(long tableId, long orderedAt) {
      this.tableId = tableId;
      this.orderedAt = orderedAt;
    }
  }

  /** A live lease, and the way to its node. */
  private record Owner(long lease, Destination destination) {}

  private record Part(Round round, TableShare share) {}

  /** One message, which may serve the rounds of many tables. */
  private static final class Call {
    final Owner owner;
    final List<Part> parts = new ArrayList<>(1);
    final List<TableOrders> orders = new ArrayList<>(1);
    final Chain.Link<Call> waiting;
    int regions;
    int columns;

    Call(Owner owner, Chain<Call> unanswered) {
      this.owner = owner;
      waiting = unanswered.add(this);
    }

    boolean isFull() {
      return regions >= Reconciler.SPECS_PER_CALL || columns >= Reconciler.COLUMNS_PER_CALL;
    }
  }

  private final Workspace workspace;
  private final ClusterState committed;
  private final Set<Long> due = new LinkedHashSet<>();
  private final Chain<Call> calls = new Chain<>();
  private final TopologyMemo<IdTable<Owner>> owners;
  private boolean anyLeaseEnded;

  TableRounds(Workspace workspace) {
    this.workspace = workspace;
    committed = workspace.committed().cluster();
    owners = new TopologyMemo<>(committed, IdTable::new);
  }

  void start() {
    due.addAll(committed.pendingTables().ids());
    sendOrders();
  }

  /** A table has new orders in the committed state. */
  void ordered(long tableId) {
    due.add(tableId);
  }

  void leaseEnded() {
    anyLeaseEnded = true;
  }

  void sendOrders() {
    if (anyLeaseEnded) {
      anyLeaseEnded = false;
      calls.toList().stream()
          .filter(call -> committed.leases().findLive(call.owner.lease()) == null)
          .forEach(call -> ended(call, List.of()));
    }
    Map<Long, Call> gathering = new LinkedHashMap<>();
    due.forEach(tableId -> begin(tableId, gathering));
    due.clear();
    gathering.values().forEach(this::send);
  }

  private void begin(long tableId, Map<Long, Call> gathering) {
    var round = new Round(tableId, committed.pendingTables().orderedAt(tableId));
    if (round.orderedAt == 0) {
      return;
    }
    Table table = committed.catalog().table(tableId);
    TableRevision revision = committed.catalog().revisionForOwners(tableId);
    long undropWindow = committed.undropWindowNanos(table);
    List<TableShare> shares = committed.regions().confirmedSharesOf(tableId);
    round.unanswered = shares.size() + 1;
    for (TableShare share : shares) {
      Owner owner = ownerOf(share.lease());
      if (owner == null) {
        answered(round, share.regionIds());
        continue;
      }
      Call call = gathering.computeIfAbsent(share.lease(), _ -> new Call(owner, calls));
      call.parts.add(new Part(round, share));
      call.orders.add(
          new TableOrders(
              share.regionIds(), revision, table.mark(), table.pending(), undropWindow));
      call.regions += share.regionIds().size();
      call.columns += revision.outline().columns().size();
      if (call.isFull()) {
        gathering.remove(share.lease());
        send(call);
      }
    }
    answered(round, List.of());
  }

  private @Nullable Owner ownerOf(long leaseId) {
    Owner owner = owners.get().get(leaseId);
    Lease lease = owner == null ? committed.leases().findLive(leaseId) : null;
    if (lease != null) {
      owner = new Owner(leaseId, workspace.term().destination(lease.node().address()));
      owners.get().put(leaseId, owner);
    }
    return owner;
  }

  private void send(Call call) {
    workspace
        .term()
        .call(
            call.owner.destination(),
            new ApplyTables(call.owner.lease(), committed.index(), call.orders),
            Reconciler.CALL_TIMEOUT,
            (reply, _) -> {
              if (reply != null) {}
              ended(call, reply == null ? List.of() : reply.regions());
            });
  }

  /** The statuses are in the order in which the regions were named, unless some are missing. */
  private void ended(Call call, List<RegionStatus> statuses) {
    if (!call.waiting.remove()) {
      return;
    }
    int next = 0;
    for (Part part : call.parts) {
      List<Long> ids = part.share.regionIds();
      List<Long> unconfirmed = new ArrayList<>(0);
      for (int i = 0; i < ids.size(); i++) {
        boolean isNamed = next < statuses.size() && statuses.get(next).regionId() == ids.get(i);
        if (!isNamed || !confirms(statuses.get(next++), part.share.epochs()[i], part.round)) {
          unconfirmed.add(ids.get(i));
        }
      }
      answered(part.round, unconfirmed);
    }
  }

  /** A region that has had another epoch since then has orders of its own (S7). */
  private static boolean confirms(RegionStatus status, long epoch, Round round) {
    return status.epoch() == epoch
        && status.index() >= round.orderedAt
        && status.state() == RegionState.SERVING;
  }

  private void answered(Round round, List<Long> unconfirmed) {
    round.unanswered--;
    ClusterState state = workspace.state();
    if ((round.unanswered > 0 && unconfirmed.isEmpty())
        || state.pendingTables().orderedAt(round.tableId) != round.orderedAt) {
      return;
    }
    List<Long> behind =
        state.regions().findAll(unconfirmed).stream()
            .filter(region -> region.lease() != Tenure.NO_OWNER)
            .filter(region -> region.tenure().changedAt() < round.orderedAt)
            .map(Region::id)
            .toList();
    if (!behind.isEmpty()) {
      workspace.change(new Change.RegionsReordered(behind));
    }
    if (round.unanswered == 0) {
      workspace.changeAtLeisure(new Change.TableConfirmed(round.tableId));
    }
  }
}
