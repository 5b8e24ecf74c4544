package io.tallow.storage.upkeep;

import io.tallow.engine.RegionStore;
import io.tallow.engine.RegionStore.StoredTotals;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.version.Feature;
import io.tallow.storage.region.Region;
import io.tallow.storage.region.RegionExpiry;
import io.tallow.storage.region.RegionFolder;
import io.tallow.storage.region.Regions;
import io.tallow.storage.region.Services;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.CoordinatorRequest.BeginRewrite;
import io.tallow.wire.CoordinatorRequest.CommitManifest;
import io.tallow.wire.Probe;
import io.tallow.wire.RegionSpec;
import io.tallow.wire.StorageRequest.RegionState;
import io.tallow.wire.fair.Job;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one region's flushes and compactions in turn, each through to its commit (S14). */
public final class Rewriter {
  private static final Logger logger = LoggerFactory.getLogger(Rewriter.class);

  /** A region with this share of a full flush is summarized in less time than an object is read. */
  private static final int FLUSHES_TOO_SMALL_FOR_MINUTES = 512;

  /** Each of an unhurried rewrite's two requests may wait 100 ms, and a node must keep up. */
  private static final Duration TIME_FOR_UNHURRIED_REWRITE = Duration.ofMillis(400);

  private final Services services;
  private final long lease;
  private final Regions regions;
  private final Region region;
  private final RegionExpiry expiry;
  private final RewritePace pace;
  private final Runnable installed;
  private CompletableFuture<Boolean> latest = CompletableFuture.completedFuture(true);
  private CompletableFuture<Boolean> flushingAhead = latest;
  private final Interruptions interruptions;
  private final RollupStep rollupStep;

  /** Whether nothing waits for the rewrite under way, so that it can share others' Raft entries. */
  private boolean isUnhurried;

  /** Since the last compaction that was written, or step of a view that failed. */
  private boolean hasCompactionFailed;

  Rewriter(
      Services services,
      long lease,
      Regions regions,
      Region region,
      RewritePace pace,
      Runnable installed) {
    this.pace = pace;
    this.installed = installed;
    this.services = services;
    this.lease = lease;
    this.regions = regions;
    this.region = region;
    expiry = new RegionExpiry(region, services.clock());
    interruptions = new Interruptions(services.loop(), () -> region.store().interruptRewrite());
    rollupStep = new RollupStep(services.loop(), region);
  }

  RollupStep rollupStep() {
    return rollupStep;
  }

  boolean isBusy() {
    return !latest.isDone();
  }

  /**
   * Takes a turn, so that the manifest stays as it is. Gives false if the work failed or never ran.
   */
  public CompletableFuture<Boolean> holdDuring(Supplier<CompletableFuture<?>> work) {
    return inTurn(() -> work.get().thenApply(_ -> true));
  }

  /** Flushes all that is applied by now. Gives false if that was not committed. */
  public CompletableFuture<Boolean> flush() {
    return inTurn(this::flushNow);
  }

  /** The leader is asked first, so that it can count the owners that are lost in a flush. */
  public CompletableFuture<Boolean> flushUnlessHeld() {
    return inTurn(this::flushIfPermitted);
  }

  /** The same, when no more than the rows' age calls for it. */
  CompletableFuture<Boolean> flushForAge(boolean isLate) {
    return inTurn(
        () -> {
          isUnhurried &= !isLate;
          return flushIfPermitted();
        },
        true);
  }

  private CompletableFuture<Boolean> flushIfPermitted() {
    return region.tail().isDirty() ? ifPermitted(true, this::flushNow) : flushNow();
  }

  /**
   * Shortens the tail before a move or a split. A repeated request joins the flush under way, since
   * a fresh one could outlast its caller's time-out every time.
   */
  CompletableFuture<Boolean> flushAhead() {
    if (flushingAhead.isDone()) {
      flushingAhead = flushUnlessHeld();
    }
    return flushingAhead;
  }

  /** Leaves live objects that all exist, and from which any part of the region's range can open. */
  public CompletableFuture<Boolean> flushForCopy() {
    return flushUnlessHeld()
        .thenCompose(
            flushed -> flushed ? relistIfLost() : CompletableFuture.completedFuture(false));
  }

  private CompletableFuture<Boolean> relistIfLost() {
    return services
        .loop()
        .adopt(region.store().listsLostObjects())
        .thenCompose(isLost ->
            isLost
                ? inTurn(() -> run(region.store().relist(keptSchema(), expiry.rewriteTime()), null))
                : CompletableFuture.completedFuture(true));
  }

  TableSchema keptSchema() {
    return expiry.keptSchema();
  }

  private CompletableFuture<Boolean> flushNow() {
    if (!region.tail().isDirty()) {
      return CompletableFuture.completedFuture(true);
    }
    RegionStore.Rewrite flush =
        region.store().flush(keptSchema(), expiry.rewriteTime(), totalsToStore());
    region.recentBatches().handTo(flush, services.loop().nanoTime());
    region.tail().flushBegan(regions.logEnd().entry());
    return run(flush, regions.logEnd().entry())
        .whenComplete(
            (committed, failure) -> region.tail().flushEnded(failure == null && committed));
  }

  private StoredTotals totalsToStore() {
    long least = services.config().flushBytes() / FLUSHES_TOO_SMALL_FOR_MINUTES;
    if (services.coordinator().isOn(Feature.PRIMERS)) {
      return region.unflushedBytes() + region.store().storedBytes() >= least
          ? StoredTotals.ROLLUP_AND_PRIMER
          : StoredTotals.NONE;
    }
    return region.unflushedBytes() >= least ? StoredTotals.ROLLUP : StoredTotals.NONE;
  }

  /** Starts a rewrite once no other is under way. Gives false if it was not committed. */
  CompletableFuture<Boolean> runInTurn(Supplier<RegionStore.@Nullable Rewrite> start) {
    return inTurn(() -> {
      RegionStore.Rewrite rewrite = start.get();
      return rewrite == null ? CompletableFuture.completedFuture(true) : run(rewrite, null);
    });
  }

  /** Rollups come first, since expired rows stay until their buckets are sealed. */
  CompletableFuture<Boolean> compactFully() {
    boolean[] hadStep = {false};
    return inTurn(
            () -> {
              RegionStore.Rewrite step = rollUp(true);
              hadStep[0] = step != null;
              return step == null
                  ? CompletableFuture.completedFuture(true)
                  : rollupStep.watch(run(step, null), () -> {});
            })
        .thenCompose(committed -> {
          if (!committed) {
            return CompletableFuture.completedFuture(false);
          }
          return hadStep[0]
              ? compactFully()
              : runInTurn(() -> region.store().compact(keptSchema(), expiry.rewriteTime(), true));
        });
  }

  private RegionStore.@Nullable Rewrite rollUp(boolean full) {
    long now = expiry.rewriteTime();
    // A block has checked its rows against the times that are sealed now (S19). And only the time
    // tells which buckets a view wants back before they are sealed.
    if (now == Probe.UNKNOWN_TIME) {
      return null;
    }
    TableSchema schema = keptSchema();
    return region
        .store()
        .rollUp(
            new RegionStore.Upkeep(schema, expiry.shownSchema(), now, full, workersForViews()),
            region.sealedTimes().closeBefore(schema.oldestLiveTime(now)));
  }

  /** Each database's are a tenant of their own, so that no flush waits for their threads. */
  private Executor workersForViews() {
    return services.workers().of(Job.upkeepOf(services.loop(), region.schema().databaseId()));
  }

  CompletableFuture<Boolean> compactUnlessHeld() {
    return compactUnlessHeld(true, () -> {});
  }

  /** Runs {@code whenSlow} if the work is a {@link RollupStep} that turns out to be slow. */
  CompletableFuture<Boolean> compactUnlessHeld(boolean withViews, Runnable whenSlow) {
    return inTurn(
        () -> {
          RegionStore.Rewrite compaction =
              region.store().compact(keptSchema(), expiry.rewriteTime(), false);
          RegionStore.Rewrite step = rollUp(false);
          // Full disks may refuse the compaction for as long as the expired rows are not sealed.
          boolean isStep =
              step != null
                  && (step.onlyFreesRoom()
                      || (withViews
                          && (compaction == null
                              || (hasCompactionFailed && step.holdsUpExpiry()))));
          RegionStore.Rewrite due = isStep ? step : compaction;
          // A client may be waiting for a rollup.
          isUnhurried &= due != null && !isStep;
          if (due == null) {
            return CompletableFuture.completedFuture(true);
          }
          var begun = interruptions.watch(ifPermitted(false, () -> run(due, null)));
          begun.whenComplete((_, failure) ->
              hasCompactionFailed =
                  isStep ? hasCompactionFailed && failure == null : failure != null);
          return isStep && withViews ? rollupStep.watch(begun, whenSlow) : begun;
        },
        true);
  }

  CompletableFuture<Boolean> discardStageIfAbandoned() {
    return inTurn(this::discardStageIfPermitted);
  }

  private CompletableFuture<Boolean> discardStageIfPermitted() {
    OptionalLong staged = region.store().stagedCorrection();
    if (staged.isEmpty()) {
      return CompletableFuture.completedFuture(true);
    }
    return services
        .coordinator()
        .call(
            new CoordinatorRequest.DiscardStage(region.schema().databaseId(), staged.getAsLong()),
            ManifestCommit.CALL_LIMIT)
        .thenCompose(permit -> {
          RegionStore.Rewrite discard =
              permit.granted() && region.state() == RegionState.SERVING
                  ? region.store().settle(staged.getAsLong(), false, 0)
                  : null;
          return discard == null ? CompletableFuture.completedFuture(false) : run(discard, null);
        });
  }

  /** Cuts a long compaction short, because a client waits for the rewrites behind it. */
  void hurry() {
    isUnhurried = false;
    pace.hurry();
    interruptions.request();
  }

  private CompletableFuture<Boolean> ifPermitted(
      boolean isFlush, Supplier<CompletableFuture<Boolean>> rewrite) {
    var begin = new BeginRewrite(lease, region.spec().regionId(), isFlush, isUnhurried);
    return services
        .coordinator()
        .call(begin, ManifestCommit.CALL_LIMIT)
        .thenCompose(permit ->
            permit.granted() && region.state() != RegionState.CLOSED
                ? rewrite.get().whenComplete((committed, _) -> takeBackUnless(committed, begin))
                : CompletableFuture.completedFuture(false));
  }

  /** The leader would otherwise count this node's next restart against the work. */
  private void takeBackUnless(@Nullable Boolean committed, BeginRewrite begin) {
    if (!Boolean.TRUE.equals(committed) && region.state() != RegionState.CLOSED) {
      var _ = services.coordinator().call(begin.takenBack(), ManifestCommit.CALL_LIMIT);
    }
  }

  private CompletableFuture<Boolean> inTurn(Supplier<CompletableFuture<Boolean>> rewrite) {
    return inTurn(rewrite, false);
  }

  private CompletableFuture<Boolean> inTurn(
      Supplier<CompletableFuture<Boolean>> rewrite, boolean mayWait) {
    long fewRegions =
        services.config().flushAge().toMillis() / TIME_FOR_UNHURRIED_REWRITE.toMillis();
    // A deputy makes each request wait about as long again.
    fewRegions /= services.coordinator().deputy().isPresent() ? 2 : 1;
    isUnhurried = mayWait && !isBusy() && regions.all().size() <= fewRegions;
    latest =
        rollupStep
            .giveWayUntil(latest)
            .thenCompose(_ ->
                region.state() != RegionState.CLOSED
                    ? rewrite.get()
                    : CompletableFuture.completedFuture(false))
            .exceptionally(this::failed);
    pace.follow(latest, !mayWait);
    return latest;
  }

  private boolean failed(Throwable failure) {
    if (region.state() == RegionState.SERVING
        && !TallowException.of(failure).code().isTemporary()) {
      logger.error("Region {} could not write its objects", region.spec().regionId(), failure);
    }
    return false;
  }

  private CompletableFuture<Boolean> run(
      RegionStore.Rewrite rewrite, @Nullable Long flushedBefore) {
    RegionFolder folder = region.folder();
    RegionSpec spec = region.spec();
    expiry.recordIn(rewrite);
    FlushMarks.putIn(rewrite, region.store(), expiry, flushedBefore, services);
    long placementVersion = folder.beginRewrite(rewrite.onlyFreesRoom() || rewrite.holdsUpExpiry());
    return services
        .loop()
        .adopt(rewrite.write())
        .thenCompose(manifest ->
            ManifestCommit.run(
                services,
                region,
                new CommitManifest(
                    lease,
                    spec.regionId(),
                    spec.epoch(),
                    placementVersion,
                    folder.manifest(),
                    manifest,
                    flushedBefore,
                    isUnhurried)))
        .whenComplete((committed, failure) -> {
          if (region.state() == RegionState.CLOSED) {
            return;
          }
          if (failure != null) {
            rewrite.abandon();
            // Its objects may be what has filled the disk.
            folder.failed();
            folder.collectGarbage(region.store().retainedObjects());
          } else if (committed) {
            rewrite.install();
            folder.collectGarbage(region.store().retainedObjects());
            installed.run();
          } else {
            rewrite.abandon();
            folder.refused();
          }
        });
  }
}
