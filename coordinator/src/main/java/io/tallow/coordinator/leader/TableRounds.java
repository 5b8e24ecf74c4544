package io.tallow.coordinator.leader;

import io.tallow.coordinator.health.Deputies;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.IdTable;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Node;
import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.state.Table;
import io.tallow.coordinator.state.TableShare;
import io.tallow.coordinator.state.Tenure;
import io.tallow.coordinator.state.TopologyMemo;
import io.tallow.wire.Address;
import io.tallow.wire.DeputyRequest.Delivery;
import io.tallow.wire.DeputyRequest.Notice;
import io.tallow.wire.DeputyRequest.Share;
import io.tallow.wire.StorageRequest.ApplyTables;
import io.tallow.wire.StorageRequest.RegionStatus;
import io.tallow.wire.TableOrders;
import io.tallow.wire.runtime.Chain;
import io.tallow.wire.runtime.Destination;
import java.util.ArrayList;
import java.util.HashMap;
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
 * ends the round. A new leader begins unfinished rounds again. Deputies may make the calls ({@link
 * Spreads}).
 */
final class TableRounds {
  /** Every deputy that a spread reaches is sent all its tables. */
  private static final int MOST_TABLES_A_SPREAD = 32;

  private static final class Round {
    final long tableId;
    final Notice notice;
    int unanswered;

    Round(long tableId, Notice notice) {
      this.tableId = tableId;
      this.notice = notice;
    }

    int columns() {
      return notice.orders().revision().outline().columns().size();
    }
  }

  /** A live lease, and the way to its node. */
  private record Owner(long lease, Address address, int cell, Destination destination) {}

  /** {@code notice} is the round's place in its spread. */
  private record Part(Round round, TableShare share, int notice) {}

  /** One message to an owner, which may serve the rounds of many tables. */
  private final class Call implements Spreads.Errand {
    final Owner owner;

    /** Of the state that its orders come from, however late it is sent (S2). */
    final long index = committed.index();

    final List<Part> parts = new ArrayList<>(1);
    final Chain.Link<Call> waiting = calls.add(this);
    boolean hasEnded;
    int regions;
    int columns;

    Call(Owner owner) {
      this.owner = owner;
    }

    void add(Part part) {
      parts.add(part);
      regions += part.share.regionIds().size();
      columns += part.round.columns();
    }

    boolean isFull() {
      return regions >= Reconciler.SPECS_PER_CALL || columns >= Reconciler.COLUMNS_PER_CALL;
    }

    /** Gives false if it has ended already. */
    boolean end() {
      hasEnded = true;
      return waiting.remove();
    }

    @Override
    public long lease() {
      return owner.lease;
    }

    @Override
    public int cell() {
      return owner.cell;
    }

    @Override
    public Delivery delivery() {
      List<Share> shares = new ArrayList<>(parts.size());
      for (Part part : parts) {
        shares.add(new Share(part.notice, part.share.regionIds(), part.share.epochs()));
      }
      return new Delivery(owner.address, owner.lease, shares);
    }

    @Override
    public void confirmed() {
      if (end()) {
        parts.forEach(part -> answered(part.round, List.of()));
      }
    }

    @Override
    public void makeDirectly() {
      if (hasEnded) {
        return;
      }
      List<TableOrders> orders = new ArrayList<>(parts.size());
      parts.forEach(part -> orders.add(part.round.notice.orders().of(part.share.regionIds())));
      workspace
          .term()
          .call(
              owner.destination,
              new ApplyTables(owner.lease, index, orders),
              Reconciler.CALL_TIMEOUT,
              (reply, _) -> ended(this, reply == null ? List.of() : reply.regions()));
    }
  }

  /** Gathers the parts of rounds that begin together into as few calls as will hold them. */
  private final class Calls {
    final List<Call> all = new ArrayList<>();
    final Map<Long, Call> latest = new HashMap<>();

    void add(Owner owner, Part part) {
      Call call = latest.get(owner.lease);
      if (call == null || call.isFull()) {
        call = new Call(owner);
        latest.put(owner.lease, call);
        all.add(call);
      }
      call.add(part);
    }
  }

  /** The calls that deputies are to make for some tables. */
  private final class Spread {
    final List<Notice> notices = new ArrayList<>();
    final Calls calls = new Calls();
    int columns;

    boolean isFull() {
      return notices.size() >= MOST_TABLES_A_SPREAD || columns >= Reconciler.COLUMNS_PER_CALL;
    }

    void send() {
      spreads.send(committed.index(), notices, calls.all);
    }
  }

  private final Workspace workspace;
  private final ClusterState committed;
  private final Set<Long> due = new LinkedHashSet<>();
  private final Chain<Call> calls = new Chain<>();
  private final TopologyMemo<IdTable<Owner>> owners;
  private final Spreads spreads;
  private boolean anyLeaseEnded;

  TableRounds(Workspace workspace, Deputies deputies) {
    this.workspace = workspace;
    committed = workspace.committed().cluster();
    spreads = new Spreads(workspace, deputies);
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
    if (due.isEmpty()) {
      return;
    }
    var direct = new Calls();
    var spread = new Spread();
    for (long tableId : due) {
      begin(tableId, direct, spread);
      if (spread.isFull()) {
        spread.send();
        spread = new Spread();
      }
    }
    due.clear();
    spread.send();
    direct.all.forEach(Call::makeDirectly);
  }

  private void begin(long tableId, Calls direct, Spread spread) {
    long orderedAt = committed.pendingTables().orderedAt(tableId);
    if (orderedAt == 0) {
      return;
    }
    Table table = committed.catalog().table(tableId);
    var orders =
        new TableOrders(
            List.of(),
            committed.catalog().revisionForOwners(tableId),
            table.mark(),
            table.pending(),
            committed.undropWindowNanos(table));
    var round = new Round(tableId, new Notice(orders, orderedAt));
    int notice = spread.notices.size();
    spread.notices.add(round.notice);
    spread.columns += round.columns();
    List<TableShare> shares = committed.regions().confirmedSharesOf(tableId);
    round.unanswered = shares.size() + 1;
    for (TableShare share : shares) {
      Owner owner = ownerOf(share.lease());
      if (owner == null) {
        answered(round, share.regionIds());
      } else {
        Calls way = spreads.reach(owner.cell) ? spread.calls : direct;
        way.add(owner, new Part(round, share, notice));
      }
    }
    answered(round, List.of());
  }

  private @Nullable Owner ownerOf(long leaseId) {
    Owner owner = owners.get().get(leaseId);
    Lease lease = owner == null ? committed.leases().findLive(leaseId) : null;
    if (lease != null) {
      Address address = lease.node().address();
      Node node = committed.findNode(lease.node().name());
      int cell = node == null ? 0 : node.cell();
      owner = new Owner(leaseId, address, cell, workspace.term().destination(address));
      owners.get().put(leaseId, owner);
    }
    return owner;
  }

  /** The statuses are in the order in which the regions were named, unless some are missing. */
  private void ended(Call call, List<RegionStatus> statuses) {
    if (!call.end()) {
      return;
    }
    int next = 0;
    for (Part part : call.parts) {
      long orderedAt = part.round.notice.orderedAt();
      List<Long> ids = part.share.regionIds();
      List<Long> unconfirmed = new ArrayList<>(0);
      for (int i = 0; i < ids.size(); i++) {
        boolean isNamed = next < statuses.size() && statuses.get(next).regionId() == ids.get(i);
        if (!isNamed || !statuses.get(next++).confirms(part.share.epochs()[i], orderedAt)) {
          unconfirmed.add(ids.get(i));
        }
      }
      answered(part.round, unconfirmed);
    }
  }

  private void answered(Round round, List<Long> unconfirmed) {
    round.unanswered--;
    ClusterState state = workspace.state();
    if ((round.unanswered > 0 && unconfirmed.isEmpty())
        || state.pendingTables().orderedAt(round.tableId) != round.notice.orderedAt()) {
      return;
    }
    List<Long> behind =
        state.regions().findAll(unconfirmed).stream()
            .filter(region -> region.lease() != Tenure.NO_OWNER)
            .filter(region -> region.tenure().changedAt() < round.notice.orderedAt())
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
