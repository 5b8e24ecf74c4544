package io.tallow.coordinator.state;

import io.tallow.model.ChangeScope;
import io.tallow.model.Database;
import io.tallow.model.TableSchema;
import io.tallow.wire.CatalogDelta;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.RegionSpec;
import io.tallow.wire.Role;
import io.tallow.wire.Segment;
import io.tallow.wire.TableOrders;
import io.tallow.wire.TableRevision;
import io.tallow.wire.Token;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Applies one change. It reads nothing but the state, so every replica does the same. */
final class Transition {
  /** Column ids are scarcer than indexes. The smallest skip leaves out 15 full tables' worth. */
  private static final int CHANGES_A_COLUMN = 16;

  private final ClusterState state;
  private final Catalog catalog;
  private final Leases leases;
  private final Regions regions;
  private final Observer observer;

  Transition(ClusterState state, Observer observer) {
    this.state = state;
    this.catalog = state.catalog();
    this.leases = state.leases();
    this.regions = state.regions();
    this.observer = observer;
  }

  void apply(Change change) {
    switch (change) {
      case Change.NodeJoined c -> {
        noteEvaluator(c.node().name(), c.node());
        join(c.node());
      }
      case Change.BuildReported c -> state.put(c.build());
      case Change.HistorySkipped c -> skip(c.to());
      case Change.Salvaged c -> state.enter(c.era());
      case Change.VersionRaised c -> state.raiseVersion(c.version(), c.founding());
      case Change.StatementTried c -> state.statementKeys().put(c.key(), c.attempt());
      case Change.StatementKeysAged _ -> state.statementKeys().age();
      case Change.KeySpent c -> state.spentKeys().add(c.key());
      case Change.LocksSet c -> state.sessionLocks().put(c.holding());
      case Change.ChangeRecorded c -> state.history().add(c.change(), c.lagNanos());
      case Change.RecordedChangeFailed c -> state.history().noteFailure(c.procedureId(), c.error());
      case Change.NodeDraining c -> put(state.node(c.node()).withDraining(c.draining()));
      case Change.CellAssigned c -> put(state.node(c.node()).inCell(c.cell()));
      case Change.NodeRemoved c -> {
        noteEvaluator(c.node(), null);
        state.removeNode(c.node());
      }
      case Change.CopiesMissed c -> c.disks().forEach(this::noteMiss);
      case Change.LeaseGranted c -> grant(c);
      case Change.LeaseRevoked c -> {
        put(leases.get(c.id()).with(Lease.Phase.REVOKED));
        regions.ownedBy(c.id()).forEach(this::publish);
      }
      case Change.FailoverNoted c -> state.put(c.failover());
      case Change.LeaseSealed c -> seal(leases.get(c.id()), c.last());
      case Change.SegmentOpened c -> roll(leases.get(c.segment().lease()), c.segment());
      case Change.SegmentReplicasSet c -> {
        setReplicas(
            leases.get(c.lease()), s -> s.id() == c.segmentId() ? c.replicas() : s.replicas());
        leases.get(c.lease()).segments().stream()
            .filter(s -> s.id() == c.segmentId())
            .forEach(this::noteMisses);
      }
      case Change.SegmentsSet c -> put(leases.get(c.lease()).with(c.segments()));
      case Change.LogFlushed c -> {
        put(leases.get(c.lease()).flushed(c.beforeEntry()));
        prune(c.lease());
      }
      case Change.DatabaseSet c -> {
        catalog.put(c.database());
        announce(c.database().id());
      }
      case Change.DatabaseRemoved c -> remove(catalog.database(c.id()));
      case Change.TokenAdded c -> {
        catalog.put(c.token());
        announce(c.token().id());
      }
      case Change.TokenRemoved c -> removeToken(c.id());
      case Change.AlertSet c -> {
        if (catalog.alerts().isEmpty()) {
          observer.published(ClusterState.EVALUATORS_ID);
        }
        catalog.put(c.alert());
        announce(c.alert().id());
      }
      case Change.AlertRemoved c -> removeAlert(c.id());
      case Change.TablePrepared c -> {
        state.useId(c.schema().id());
        catalog.put(new Table(c.schema(), RegionSpec.Mark.NONE, false, 0, null));
      }
      case Change.TableShown c -> {
        Table table = catalog.table(c.id());
        catalog.put(table.with(table.schema(), RegionSpec.Mark.NONE, null));
        announce(c.id());
      }
      case Change.TableMarked c -> alter(catalog.table(c.id()).schema(), c.mark(), c.pending());
      case Change.TableAltered c -> commit(c.schema());
      case Change.TableRevised(TableRevision revision) ->
          commit(revision.applyTo(catalog.table(revision.outline().id()).schema()));
      case Change.TableTruncated c -> {
        Table table = catalog.table(c.id());
        catalog.put(new Table(table.schema(), table.mark(), true, table.truncations() + 1, null));
        passOnUnclaimed(c.id());
      }
      case Change.CheckpointTaken _ -> {}
      case Change.ArchiveSet c -> {
        boolean wasHandedOver = state.isHandedOver();
        state.put(c.archive());
        if (wasHandedOver != state.isHandedOver() && !catalog.alerts().isEmpty()) {
          observer.published(ClusterState.EVALUATORS_ID);
        }
      }
      case Change.CorrectionBegun c -> state.useId(c.id());
      case Change.CorrectionCounted c ->
          catalog.put(catalog.table(c.tableId()).countingCorrection(c.passedOverAt()));
      case Change.TableKept c -> {
        state.useId(c.schema().id());
        // While its regions have owners, the mark makes them refuse every request (S6).
        catalog.put(new Table(c.schema(), RegionSpec.Mark.FULL, false, 0, c.dropped()));
      }
      case Change.TableRemoved c -> remove(catalog.table(c.id()));
      case Change.RegionPrepared c -> prepare(c);
      case Change.LackFound c -> put(regions.get(c.regionId()).lacking(c.lack()));
      case Change.RegionFilled c -> {
        Region region = regions.get(c.id()).lacking(null);
        long epoch = c.epoch() + region.tenure().skippedEpochs();
        Tenure tenure = Tenure.begin(c.lease(), epoch, state.index());
        Contents filled = region.contents().commit(c.manifest(), null);
        put(region.with(c.replay() == null ? filled : filled.replaying(c.replay())).with(tenure));
        leases.removeClosure(c.lease(), c.id());
      }
      case Change.RegionShown c -> {
        Region region = regions.get(c.id()).shown();
        put(region);
        publish(region);
      }
      case Change.RegionTransferred c -> {
        if (state.awaitsTable(regions.get(c.id()))) {
          reorder(regions.get(c.id()));
        }
        Region region = regions.get(c.id());
        put(region.with(region.tenure().splittingInto(null)).hiddenIn(c.tableId()));
        callOffSplit(region);
        publish(region);
      }
      case Change.RegionParked c -> {
        Region region = regions.get(c.id());
        Contents contents = region.contents();
        put(
            region
                .with(contents.commit(contents.manifest(), 0L))
                .with(Tenure.begin(Tenure.NO_OWNER, region.tenure().nextEpoch(), state.index())));
        letGo(region);
      }
      case Change.RegionRemoved c -> remove(regions.get(c.id()));
      case Change.RegionReleasing c -> {
        Region region = regions.get(c.id());
        order(promised(region, c.successor()), RegionSpec.Goal.RELEASE);
      }
      case Change.RegionSplitting c -> promiseChildren(c);
      case Change.RegionAssigned c -> assign(regions.get(c.id()), c.lease());
      case Change.HeirNamed c -> {
        Region region = regions.get(c.regionId());
        reorder(region.with(region.tenure().naming(c.lease())));
      }
      case Change.RegionPlaced c -> {
        Region region = regions.get(c.id());
        reorder(region.with(region.contents().placedOn(c.disks())));
      }
      case Change.ManifestCommitted c -> {
        Region region = regions.get(c.regionId());
        Contents next = region.contents().commit(c.manifest(), c.flushedBefore());
        put(region.with(next).withTry(c.flushedBefore() != null, null));
        region.contents().replay().forEach(span -> prune(span.lease()));
      }
      case Change.RewriteTried c -> put(regions.get(c.regionId()).withTry(c.isFlush(), c.latest()));
      case Change.RegionConfirmed c -> {
        Region region = regions.get(c.status().regionId());
        put(region.with(region.tenure().confirm(c.status())));
        keepPromise(regions.get(region.id()));
      }
      case Change.RegionsReordered c -> regions.findAll(c.ids()).forEach(this::reorder);
      case Change.TableConfirmed c -> endOrders(c.id());
      case Change.ClosureConfirmed c -> leases.removeClosure(c.lease(), c.regionId());
    }
  }

  /**
   * Objects are named by epoch. The present epoch stays, since the owner's log is filed by it. Logs
   * and objects may also hold cells of lost columns.
   */
  private void skip(long to) {
    long gap = to - state.index();
    state.skipTo(to);
    for (Table table : List.copyOf(catalog.tables())) {
      catalog.put(
          table.with(table.schema().skipping(gap, Math.toIntExact(gap / CHANGES_A_COLUMN))));
    }
    List.copyOf(regions.all()).forEach(region -> put(region.with(region.tenure().skipping(to))));
  }

  private void join(NodeIdentity identity) {
    Node old = state.findNode(identity.name());
    if (old == null) {
      put(new Node(identity, false, 0, 0, 0, 0));
      return;
    }
    put(old.with(identity));
    if (identity.role() == Role.DISK && !identity.address().equals(old.identity().address())) {
      regions.placedOn(identity.name()).forEach(this::reorder);
      for (Lease lease : leases.onDisk(identity.name())) {
        setReplicas(lease, segment -> state.readdressed(segment).replicas());
      }
    }
  }

  private void grant(Change.LeaseGranted grant) {
    Node node = state.node(grant.node());
    state.useId(grant.id());
    put(node.with(grant));
    put(new Lease(grant.id(), node.identity(), Lease.Phase.LIVE, 0, List.of()));
  }

  private void roll(Lease lease, Segment next) {
    List<Segment> segments = new ArrayList<>(lease.segments());
    if (!segments.isEmpty()) {
      Segment last = segments.removeLast();
      segments.add(last.endingAt(next.firstEntry()));
      noteMisses(segments.getLast());
    }
    segments.add(next);
    put(lease.with(segments));
    prune(lease.id());
  }

  private void seal(Lease lease, @Nullable Segment last) {
    List<Segment> segments = new ArrayList<>(lease.segments());
    if (last != null) {
      // A salvage may have cut the segment while it was being sealed.
      Segment open = segments.removeLast();
      long first = open.firstEntry();
      segments.add(last.part(open.id(), first, Math.max(first, last.endEntry())));
      noteMisses(last);
    }
    put(lease.with(segments).with(Lease.Phase.SEALED));
    regions.ownedBy(lease.id()).forEach(this::keepPromise);
    prune(lease.id());
  }

  /** If two syncs acknowledged a segment's entries, any of its replicas may lack a third copy. */
  private void noteMisses(Segment sealed) {
    if (sealed.syncsNeeded() < 3 && sealed.endEntry() > sealed.firstEntry()) {
      sealed.replicas().forEach(replica -> noteMiss(replica.name()));
    }
  }

  private void noteMiss(String disk) {
    if (state.version() >= CoordinatorRequest.NoteMissedCopies.SINCE
        && state.findNode(disk) != null) {
      state.missedCopies().note(disk, state.index());
    }
  }

  private void setReplicas(Lease lease, Function<Segment, List<NodeIdentity>> replicas) {
    put(lease.with(lease.segments().stream().map(s -> s.withReplicas(replicas.apply(s))).toList()));
  }

  /** Forgets the segments of a lease that nobody needs, and in the end the lease itself. */
  private void prune(long leaseId) {
    Lease lease = leases.find(leaseId);
    if (lease == null) {
      return;
    }
    if (lease.phase() == Lease.Phase.SEALED
        && regions.countOwnedBy(leaseId) == 0
        && regions.promisedTo(leaseId).isEmpty()
        && regions.replaying(leaseId).isEmpty()) {
      leases.remove(leaseId);
      observer.touched(leaseId);
    } else if (lease.segments().size() > 1) {
      long first = state.retainedFrom(lease);
      Segment last = lease.segments().getLast();
      put(
          lease.with(
              lease.segments().stream()
                  .filter(s -> s.equals(last) || s.endEntry() > Math.max(first, s.firstEntry()))
                  .toList()));
    }
  }

  private void commit(TableSchema next) {
    alter(next, RegionSpec.Mark.NONE, null);
    announce(next.id());
  }

  private void alter(TableSchema schema, RegionSpec.Mark mark, @Nullable ChangeScope pending) {
    catalog.put(catalog.table(schema.id()).with(schema, mark, pending));
    if (state.version() < TableOrders.SINCE) {
      regions.ofTable(schema.id()).forEach(this::reorder);
    } else if (regions.countOfTable(schema.id()) > 0) {
      // The table's orders build on those that an owner has confirmed.
      regions.unconfirmedOf(schema.id()).forEach(this::reorder);
      state.pendingTables().put(new PendingTables.Pending(schema.id(), state.index()));
      observer.touched(schema.id());
    }
  }

  private void endOrders(long tableId) {
    state.pendingTables().remove(tableId);
    observer.touched(tableId);
  }

  private void prepare(Change.RegionPrepared c) {
    state.useId(c.id());
    long databaseId = catalog.table(c.tableId()).schema().databaseId();
    Tenure tenure = Tenure.begin(c.lease(), 1, state.index());
    Contents contents = Contents.empty(c.disks());
    put(
        new Region(
            c.id(),
            databaseId,
            c.tableId(),
            c.range(),
            true,
            tenure,
            contents,
            null,
            null,
            null,
            c.ancestor(),
            null));
  }

  private Region promised(Region region, long successor) {
    if (successor == 0 || region.tenure().goal() == RegionSpec.Goal.RELEASE) {
      return region;
    }
    // A closure from an earlier time with that lease must not close what it is about to take over.
    leases.removeClosure(successor, region.id());
    return region.with(region.tenure().promisedTo(successor));
  }

  /**
   * A successor may be serving already, so it gets the region in the very change that ends the
   * owner's writes, even if its own lease has ended. The owner's word then confirms no orders (S7).
   */
  private void keepPromise(Region region) {
    if (region.tenure().successor() != 0) {
      assign(region, region.tenure().successor());
    } else if (region.tenure().children() != null) {
      split(region);
    }
  }

  private void promiseChildren(Change.RegionSplitting c) {
    for (int i = 0; i < c.children().size(); i++) {
      put(promised(regions.get(c.children().get(i)), c.successors().get(i)));
    }
    Region parent = regions.get(c.id());
    order(parent.with(parent.tenure().splittingInto(c.children())), RegionSpec.Goal.RELEASE);
  }

  private void split(Region parent) {
    Lease owner = leases.get(parent.lease());
    Contents left = parent.contentsLeftBy(owner, finalLogEnd(parent, owner));
    for (Region child : state.childrenOf(parent)) {
      Tenure first =
          Tenure.begin(child.tenure().successor(), parent.tenure().nextEpoch(), state.index());
      Region shown = child.with(child.contents().inherit(parent.id(), left)).with(first).shown();
      put(shown);
      publish(shown);
    }
    put(parent.with(parent.tenure().splittingInto(null)));
    remove(regions.get(parent.id()));
  }

  /**
   * Only a drop or a truncation takes a parent away. It must have confirmed that mark before it was
   * told to split, so no child has opened.
   */
  private void callOffSplit(Region parent) {
    for (Region child : state.childrenOf(parent)) {
      put(child.with(child.tenure().promisedTo(0)));
      letGo(child);
    }
  }

  private void assign(Region region, long newLease) {
    Lease owner = leases.get(region.lease());
    Region assigned =
        region
            .handedOver(owner, finalLogEnd(region, owner), newLease, state.index())
            .withHome(homeAfter(region, owner, newLease));
    put(assigned);
    publish(assigned);
    leave(region);
    // The new orders supersede a closure, and must not race with one.
    leases.removeClosure(newLease, region.id());
  }

  private @Nullable String homeAfter(Region region, Lease owner, long newLease) {
    String home = region.home();
    if (state.version() >= 3 && !owner.isLive() && (home == null || state.findNode(home) == null)) {
      home = owner.node().name();
    }
    Lease next = leases.find(newLease);
    return next == null || next.node().name().equals(home) ? null : home;
  }

  /** Where the region's records end, now that its owner can log no more (S8). */
  private static long finalLogEnd(Region region, Lease lease) {
    Long releasedAt = region.tenure().releasedAt();
    if (releasedAt == null && lease.phase() != Lease.Phase.SEALED) {
      throw new IllegalStateException("region " + region.id() + " may still have a writer");
    }
    return releasedAt == null ? lease.endEntry() : releasedAt;
  }

  private void leave(Region region) {
    if (region.lease() == Tenure.NO_OWNER) {
      return;
    }
    leases.put(new Leases.Closure(region.lease(), region.id(), state.index()));
    observer.touched(region.lease());
    // Pruning looks at every region that has left, so a failover does it only after the last.
    if (leases.findLive(region.lease()) != null || regions.countOwnedBy(region.lease()) == 0) {
      prune(region.lease());
    }
  }

  private void remove(Database database) {
    catalog.tablesOf(database.id()).forEach(this::remove);
    catalog.droppedOf(database.id()).forEach(this::remove);
    for (Token token : List.copyOf(catalog.tokens())) {
      if (token.databaseId() == database.id()) {
        removeToken(token.id());
      }
    }
    catalog.alertsOf(database.id()).forEach(alert -> removeAlert(alert.id()));
    state.statementKeys().orphan(database.name());
    catalog.remove(database);
    observer.published(database.id());
  }

  private void remove(Table table) {
    passOnUnclaimed(table.id());
    regions.ofTable(table.id()).forEach(this::remove);
    catalog.remove(table);
    endOrders(table.id());
    observer.published(table.id());
  }

  /** The folders that a table keeps go only with the last table whose rows they may hold. */
  private void passOnUnclaimed(long tableId) {
    List<Region> unclaimed =
        regions.ofTable(tableId).stream().filter(each -> each.lack() == Region.Lack.TABLE).toList();
    if (unclaimed.isEmpty()) {
      return;
    }
    Region keeper =
        regions.all().stream()
            .filter(each -> each.lack() == Region.Lack.ROWS)
            .filter(each -> !each.hidden() && each.tableId() != tableId)
            .min(Comparator.comparingLong(Region::id))
            .orElse(null);
    for (Region region : unclaimed) {
      remove(region);
      if (keeper != null) {
        put(region.keptBy(keeper));
      }
    }
  }

  private void remove(Region region) {
    regions.remove(region);
    observer.touched(region.id());
    publish(region);
    letGo(region);
    callOffSplit(region);
  }

  private void letGo(Region region) {
    leave(region);
    long successor = region.tenure().successor();
    if (successor != 0) {
      leases.put(new Leases.Closure(successor, region.id(), state.index()));
      observer.touched(successor);
      prune(successor);
    }
    region.contents().replay().forEach(span -> prune(span.lease()));
  }

  private void removeAlert(long id) {
    catalog.removeAlert(id);
    observer.published(id);
  }

  /** Gateways share the alerts out among themselves, so they must hear of each other. */
  private void noteEvaluator(String name, @Nullable NodeIdentity next) {
    if (!catalog.alerts().isEmpty()
        && !Objects.equals(asEvaluator(state.findIdentity(name)), asEvaluator(next))) {
      observer.published(ClusterState.EVALUATORS_ID);
    }
  }

  private static CatalogDelta.@Nullable Evaluator asEvaluator(@Nullable NodeIdentity node) {
    return node == null || node.role() != Role.GATEWAY ? null : CatalogDelta.Evaluator.of(node);
  }

  private void removeToken(long id) {
    catalog.removeToken(id);
    observer.published(id);
  }

  private void reorder(Region region) {
    order(region, region.tenure().goal());
  }

  private void order(Region region, RegionSpec.Goal goal) {
    put(region.with(region.tenure().order(goal, state.index())));
  }

  private void put(Node node) {
    state.put(node);
  }

  private void put(Lease lease) {
    leases.put(lease);
    regions.setLive(lease.id(), lease.isLive());
    observer.touched(lease.id());
  }

  private void put(Region region) {
    regions.put(region);
    observer.touched(region.id());
  }

  private void publish(Region region) {
    if (!region.hidden()) {
      observer.published(region.id());
    }
  }

  private void announce(long id) {
    state.useId(id);
    observer.published(id);
  }
}
