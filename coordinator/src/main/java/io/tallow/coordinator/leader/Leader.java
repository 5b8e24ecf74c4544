package io.tallow.coordinator.leader;

import io.tallow.coordinator.CoordinatorConfig;
import io.tallow.coordinator.balance.Balancer;
import io.tallow.coordinator.balance.MoveBudget;
import io.tallow.coordinator.balance.PlannedMoves;
import io.tallow.coordinator.balance.Relief;
import io.tallow.coordinator.consensus.Consensus;
import io.tallow.coordinator.consensus.Term;
import io.tallow.coordinator.disks.Duties;
import io.tallow.coordinator.disks.SegmentDisks;
import io.tallow.coordinator.health.LastHandOver;
import io.tallow.coordinator.health.Predecessor;
import io.tallow.coordinator.health.Succession;
import io.tallow.coordinator.procedures.Failover;
import io.tallow.coordinator.replica.Committed;
import io.tallow.coordinator.replica.Entry;
import io.tallow.coordinator.time.HostClocks;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.Metric;
import io.tallow.wire.runtime.Environment;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One term's leader: puts its parts together, and hands each request to the right one. */
public final class Leader {
  private final Term term;
  private final Workspace workspace;
  private final FailoverHistory failovers;
  private final Membership membership;
  private final Newcomers newcomers;
  private final EarlierReleases earlierReleases;
  private final Succession succession;
  private final Reconciler reconciler;
  private final CatalogFeed feed;
  private final FatalRewrites fatalRewrites;
  private final StorageRequests storage;
  private final SegmentDisks segmentDisks;
  private final Duties duties;
  private final Tickets tickets;
  private final SchemaRequests schemas;
  private final StatementTries tries;
  private final StagedTableKeeper staged;
  private final LockManager locks;
  private final ArchiveKeeper archive;
  private final Reporter reporter;
  private final PlacementKeeper placement;
  private final MoveBudget cures;
  private final PlannedMoves planned;
  private final Balancer balancer;
  private final AdminRequests admin;
  private @Nullable LostHistory lostHistory;
  private boolean started;
  private boolean isOrdering;
  private boolean isConfirmed;

  /**
   * Prepares to lead.
   *
   * @param copy equals {@code committed}, and becomes the working state
   * @param unconfirmedSince for each {@link Entry}
   * @param restart called if the working state can no longer be trusted
   */
  public Leader(
      Environment environment,
      CoordinatorConfig config,
      Consensus consensus,
      long termNumber,
      Committed committed,
      Committed copy,
      LongSupplier unconfirmedSince,
      HostClocks clocks,
      LastHandOver lastHandOver,
      FaultySteps faultySteps,
      Runnable restart) {
    term = new Term(environment, restart);
    workspace =
        new Workspace(
            term,
            config,
            consensus,
            termNumber,
            committed,
            copy,
            unconfirmedSince,
            clocks,
            faultySteps);
    failovers = new FailoverHistory(workspace);
    membership = new Membership(workspace, consensus, failovers);
    newcomers = new Newcomers(term, workspace.state());
    earlierReleases = new EarlierReleases(term, workspace.state(), membership);
    succession =
        new Succession(
            term,
            config.self().name(),
            workspace.state(),
            workspace.liveness(),
            workspace.fitness(),
            consensus,
            lastHandOver);
    reconciler = new Reconciler(workspace, membership);
    feed = new CatalogFeed(workspace);
    fatalRewrites = new FatalRewrites(workspace);
    storage = new StorageRequests(workspace, fatalRewrites);
    segmentDisks = new SegmentDisks(term, workspace.context());
    duties = new Duties(workspace.context(), committed.cluster(), segmentDisks, term.random());
    locks = new LockManager(workspace);
    tickets = new Tickets(workspace.term(), workspace.config().limits().keepResults());
    schemas = new SchemaRequests(workspace, locks, tickets);
    tries = new StatementTries(workspace);
    staged = new StagedTableKeeper(workspace);
    archive = new ArchiveKeeper(workspace);
    reporter = new Reporter(workspace, consensus, archive);
    placement = new PlacementKeeper(workspace, consensus);
    cures =
        new MoveBudget(
            term, workspace.state(), workspace.fitness(), workspace.ledger(), workspace.executor());
    planned = new PlannedMoves(term, workspace.state(), workspace.fitness(), cures);
    balancer =
        new Balancer(
            term,
            workspace.chores(),
            workspace.state(),
            workspace.fitness(),
            cures,
            planned,
            membership.deputies());
    workspace.context().takeSizesFrom(balancer.sizes());
    admin = new AdminRequests(workspace, reporter, balancer, membership, locks, tickets);
  }

  public static TallowException notLeader() {
    return new TallowException(ErrorCode.NOT_LEADER, "this coordinator is not the leader");
  }

  /**
   * Begins to lead. A catalog that may be outdated would give out ids again, and purge what later
   * changes had kept. So it runs only failovers, and with a salvage due not even those (S15).
   *
   * @param confirmed completes once the catalog is known to be current, or has been salvaged
   */
  public void start(
      @Nullable Predecessor predecessor,
      Duration unwatched,
      Relocation relocation,
      CompletableFuture<?> confirmed,
      @Nullable Acceptance acceptance) {
    if (acceptance != null) {
      lostHistory = new LostHistory(workspace, membership, acceptance);
    }
    if (!confirmed.isDone()) {
      workspace.hold(step -> acceptance != null || !(step instanceof Failover));
    }
    relocation.awaitCallers(
        term,
        workspace.state(),
        () -> {
          workspace.liveness().termBeganAfter(unwatched);
          workspace.version().start();
          failovers.start();
          if (relocation.mayBeACopy(workspace.state())) {
            relocation.forgetAddresses(workspace, membership);
            // Probes, orders and routes come from the committed state.
            workspace.afterCommit(() -> term.soon(() -> startParts(null, confirmed)));
          } else {
            startParts(predecessor, confirmed);
          }
        });
  }

  private void startParts(@Nullable Predecessor predecessor, CompletableFuture<?> confirmed) {
    started = true;
    // It may expect a full link, which the first probes must allow for.
    succession.start();
    membership.start(predecessor);
    earlierReleases.start();
    if (lostHistory == null) {
      startOrdering();
    }
    if (confirmed.isDone()) {
      startKeepers();
    } else {
      confirmed.thenRun(() -> term.soon(this::startKeepers));
    }
    workspace.executor().start();
  }

  private void startOrdering() {
    if (!isOrdering) {
      isOrdering = true;
      reconciler.start();
    }
  }

  private void startKeepers() {
    isConfirmed = true;
    lostHistory = null;
    workspace.hold(_ -> false);
    startOrdering();
    new Relief(term, workspace.context(), cures, planned).start();
    new HeirNamer(workspace, cures).start();
    new DroppedTableKeeper(workspace).start(new RowsForBackups(workspace)::advance);
    new FullDisks(workspace).start();
    placement.start();
    new DoomedRestores(workspace).checkAll();
    tries.start();
    staged.start();
    locks.start();
    archive.wake();
    new ChangeRecorder(workspace).start();
    if (workspace.config().autoBalance()) {
      balancer.start();
    }
  }

  public List<Metric> metrics() {
    List<Metric> ofCluster = ClusterMetrics.of(workspace, reporter, fatalRewrites.held());
    return Stream.of(ofCluster, cures.metrics(), membership.deputies().metrics())
        .flatMap(List::stream)
        .toList();
  }

  public boolean hasStopped() {
    return term.isOver();
  }

  public void stop() {
    term.end();
    workspace.abandon();
  }

  /** A region or a lease has changed in the committed state. */
  public void touched(long id) {
    reconciler.touched(id);
  }

  /** The entry that this leader is waiting for, if these are its bytes. */
  public @Nullable Entry proposed(byte[] bytes) {
    return workspace.proposed(bytes);
  }

  /** An entry has been applied. Returns false if it was not this leader's own. */
  public boolean applied(Entry entry) {
    if (!workspace.applied(entry)) {
      return false;
    }
    // Owners hear first, so that a gateway finds a region where its new route says.
    if (isOrdering) {
      reconciler.sendOrders();
    }
    if (isConfirmed) {
      archive.wake();
    }
    feed.applied(entry);
    failovers.entryApplied();
    workspace.executor().entryClosed();
    return true;
  }

  /** While a salvage is due, a disk node gets no duties, but its request shows what was lost. */
  public void hearBeforeSalvage(CoordinatorRequest.FetchDuties disk) {
    if (!term.isOver() && started && lostHistory != null) {
      lostHistory.hear(disk);
    }
  }

  public CompletableFuture<?> handle(CoordinatorRequest<?> request) {
    if (term.isOver() || !started) {
      return CompletableFuture.failedFuture(notLeader());
    }
    if (workspace.isOverloaded()) {
      return CompletableFuture.failedFuture(
          new TallowException(ErrorCode.OVERLOADED, "the coordinator has too many requests"));
    }
    try {
      membership.refuseNameInUse(request);
      earlierReleases.refuseUntilAnswered(request);
      workspace.version().admit(request);
      newcomers.refuseUntilFound(request);
      return dispatch(request);
    } catch (TallowException refusal) {
      // A refusal is an answer too, and a deposed leader must not give it.
      return workspace.answer(() -> {
        throw refusal;
      });
    }
  }

  private CompletableFuture<?> dispatch(CoordinatorRequest<?> request) {
    return switch (request) {
      case CoordinatorRequest.Register r -> membership.register(r.node());
      case CoordinatorRequest.AcquireLease r -> membership.acquireLease(r);
      case CoordinatorRequest.ChooseDisks r ->
          CompletableFuture.completedFuture(segmentDisks.choose(r));
      case CoordinatorRequest.RollSegment r -> storage.roll(r);
      case CoordinatorRequest.CommitManifest r -> storage.commitManifest(r);
      case CoordinatorRequest.BeginRewrite r -> storage.beginRewrite(r);
      case CoordinatorRequest.DiscardStage r -> storage.discardStage(r);
      case CoordinatorRequest.TrimLog r -> storage.trim(r);
      case CoordinatorRequest.NoteMissedCopies r -> storage.noteMissedCopies(r);
      case CoordinatorRequest.CheckVersions r when r.known().isEmpty() ->
          CompletableFuture.completedFuture(
              new CoordinatorRequest.Versions(List.of(), List.of(), null, tickets.issue()));
      case CoordinatorRequest.CheckVersions r -> storage.checkVersions(r.known());
      case CoordinatorRequest.FetchCatalog r -> feed.fetch(r);
      case CoordinatorRequest.ChangeSchema r -> schemas.change(r);
      case CoordinatorRequest.KeepStaged r ->
          CompletableFuture.completedFuture(staged.keep(r.table()));
      case CoordinatorRequest.TakeTicket _ -> CompletableFuture.completedFuture(tickets.issue());
      case CoordinatorRequest.CorrectRows r -> new CorrectionRequests(workspace, locks).correct(r);
      case CoordinatorRequest.SetLocks r -> locks.set(r);
      case CoordinatorRequest.NoteTry r -> tries.note(r);
      case CoordinatorRequest.FetchDuties r -> workspace.answerAtLeisure(() -> duties.of(r));
      case CoordinatorRequest.Busy r -> membership.busy(r);
      case CoordinatorRequest.Gathered _ ->
          throw new IllegalStateException("the node takes gathered requests apart");
      case CoordinatorRequest.CommitRound r -> archive.commit(r);
      case CoordinatorRequest.RaiseFloor r -> archive.raise(r);
      case AdminRequest<?> r -> admin.handle(r);
    };
  }
}
