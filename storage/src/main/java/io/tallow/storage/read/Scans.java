package io.tallow.storage.read;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tallow.disk.LogWriter;
import io.tallow.engine.Engine;
import io.tallow.engine.RegionStore;
import io.tallow.model.ErrorCode;
import io.tallow.model.Reliance;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.scan.FoldedPage;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.storage.region.Region;
import io.tallow.storage.region.RegionExpiry;
import io.tallow.storage.region.Regions;
import io.tallow.storage.region.Services;
import io.tallow.storage.region.SpreadCorrections;
import io.tallow.storage.region.VersionCheck;
import io.tallow.wire.Caller;
import io.tallow.wire.CorrectionCut;
import io.tallow.wire.Done;
import io.tallow.wire.OpenLog;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.StorageRequest.Outcome;
import io.tallow.wire.StorageRequest.Scan;
import io.tallow.wire.StorageRequest.Scanned;
import io.tallow.wire.fair.Job;
import io.tallow.wire.fair.SharedLoop;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Runs a scan while it confirms that its answer is not stale, and answers only if both succeed. */
public final class Scans {
  /** A scan's plan and snapshots. Charging them also bounds how many scans can wait. */
  private static final long BYTES_PER_SCAN = 16 << 10;

  private static final int MILLIS_BETWEEN_LOOKS = 10;

  private final Services services;
  private final LogWriter log;
  private final Regions regions;
  private final VersionCheck versions;
  private final Predicate<Region> hasRoom;
  private final LongPredicate isPreparing;
  private final SharedLoop loop;
  private final Sequels sequels;
  private int running;

  public Scans(
      Services services,
      LogWriter log,
      Regions regions,
      VersionCheck versions,
      Predicate<Region> hasRoom,
      LongPredicate isPreparing) {
    this.isPreparing = isPreparing;
    this.services = services;
    this.log = log;
    this.regions = regions;
    this.versions = versions;
    this.hasRoom = hasRoom;
    this.loop = new SharedLoop(services.loop());
    sequels = new Sequels(services);
  }

  /** Cancelling the future stops the scan. */
  public CompletableFuture<Scanned> scan(Scan request) {
    if (!request.plan().readsEverySeries()) {
      services.background().noteLiveRequest();
    }
    return new Run(request).start();
  }

  /** Counts the scans that still hold anything, also those that are already answered. */
  public int running() {
    return running + sequels.running();
  }

  /** Where a scan goes on in its next turn. */
  private enum Stage {
    PIN,
    READ,
    REPLY
  }

  /**
   * One scan, which is also its reply and the task of its turns. All of its work on the loop is in
   * turns, so that writes and probes pass any number of scans. The usual scan takes one turn, and
   * then waits only for the disks.
   */
  private final class Run extends CompletableFuture<Scanned> implements Runnable {
    final Scan request;
    final Job job;
    final Executor turns;
    final List<Region> targets;
    final List<RegionStore.Snapshot> snapshots;
    Stage stage = Stage.PIN;
    Loop.Timer timer = () -> {};
    long pinnedAt;

    /** The latest write that was staged when the scan arrived, or 0. */
    long awaitedWrite;

    /** What to answer if the caller's patience ends now. It is DONE once nothing is waited for. */
    Outcome checked = Outcome.NOT_SERVING;

    /** Succeeds once the disks have confirmed that this node still owns its regions (S13). */
    @Nullable CompletableFuture<Done> stillOwner;

    /** Set in place of that if the gateway will ask the disks. */
    @Nullable OpenLog unconfirmed;

    @Nullable CompletableFuture<ScanResult> rows;
    @Nullable Scanned found;
    volatile Engine.@Nullable Sequel sequel;

    /** Whether the loop or a worker has begun to read rows. */
    volatile boolean hasBegun;

    /** Whether no turn and no worker will use its memory again. */
    boolean hasStoppedWork;

    Run(Scan request) {
      this.request = request;
      Caller caller = request.caller();
      job = new Job(services.loop(), caller.tenant(), caller.id(), services.engine().scanMemory());
      turns = loop.of(job);
      targets = new ArrayList<>(request.targets().size());
      snapshots = new ArrayList<>(request.targets().size());
    }

    CompletableFuture<Scanned> start() {
      job.memory().charge(BYTES_PER_SCAN);
      running++;
      timer = after(request.caller().waitMillis(), this::endPatience);
      CompletableFuture<?> readable = regions.readable(request.targets());
      if (readable.state() == State.SUCCESS) {
        turns.execute(this);
      } else {
        readable.whenComplete((_, failure) -> goOn(failure));
      }
      return this;
    }

    void goOn(@Nullable Throwable failure) {
      turns.execute(failure == null ? this : () -> fail(failure));
    }

    @Override
    public void run() {
      try {
        switch (stage) {
          case PIN -> pin();
          case READ -> read();
          case REPLY -> reply();
        }
      } catch (RuntimeException | Error failure) {
        fail(failure);
      }
    }

    @Override
    public boolean cancel(boolean mayInterrupt) {
      boolean cancelled = super.cancel(mayInterrupt);
      answered();
      return cancelled;
    }

    Loop.Timer after(int millis, Runnable task) {
      return services.loop().schedule(Duration.ofMillis(millis), task);
    }

    void endPatience() {
      if (checked != Outcome.DONE || (stillOwner != null && stillOwner.state() != State.SUCCESS)) {
        answer(refusal(checked == Outcome.BUSY ? checked : Outcome.NOT_SERVING));
      } else if (!hasBegun) {
        // The workers are behind, and begin newer scans first.
        answer(refusal(Outcome.BUSY));
      } else {
        // The caller cancels sooner, unless it is cut off.
        int left = request.caller().millisLeft() - request.caller().waitMillis();
        timer = after(Math.max(0, left), () -> job.stop(unwanted()));
      }
    }

    /**
     * A staged write's client may have had an error already, so no query may miss it (S9). The
     * client of one that is staged after the scan's arrival still waited then, or it never commits.
     * That also holds for one that this node is still preparing in another region.
     */
    boolean awaitsStagedWrite() {
      boolean isFirstLook = awaitedWrite == 0;
      boolean awaits = false;
      for (StorageRequest.Target target : request.targets()) {
        Region region = regions.serving(target);
        if (region != null && region.store().hasStagedWriteIn(region.schema(), request.plan())) {
          long id = region.store().stagedCorrection().orElseThrow();
          awaitedWrite = isFirstLook ? Math.max(awaitedWrite, id) : awaitedWrite;
          awaits = awaits || (id <= awaitedWrite && !isPreparing.test(id));
        }
      }
      return awaits;
    }

    void pin() {
      job.check();
      if (awaitsStagedWrite()) {
        after(MILLIS_BETWEEN_LOOKS, () -> turns.execute(this));
        return;
      }
      int[] fields = services.engine().fieldsOf(request.plan());
      for (int i = 0; i < request.targets().size(); i++) {
        Region region = regions.serving(request.targets().get(i));
        if (region == null) {
          stopWork();
          answer(refusal(Outcome.NOT_SERVING));
          return;
        }
        Scanned ofCut = refusalOfCut(region);
        if (ofCut != null) {
          stopWork();
          answer(ofCut);
          return;
        }
        region.scanned(request.plan(), fields);
        targets.add(region);
        // Pinned before the version check, so that no row of a later version is seen (S5).
        snapshots.add(
            request.snapshot() == 0
                ? region.store().pin()
                : region.snapshots().require(request.snapshot()).pin());
      }
      pinnedAt = services.clock().agreedNanos();
      unconfirmed = request.gatewayConfirms() ? log.openLog() : null;
      stillOwner = unconfirmed == null ? log.confirmOpen() : null;
      CompletableFuture<Outcome> version = checkVersion(targets.getFirst());
      for (int i = 1; i < targets.size(); i++) {
        version =
            version.thenCombine(
                checkVersion(targets.get(i)), (one, other) -> one == Outcome.DONE ? other : one);
      }
      checked = version.getNow(Outcome.BUSY);
      if (version.isDone()) {
        read();
        return;
      }
      stage = Stage.READ;
      version.whenComplete((outcome, failure) -> {
        checked = failure == null ? outcome : checked;
        goOn(failure);
      });
    }

    @Nullable Scanned refusalOfCut(Region region) {
      CorrectionCut cut = request.cut();
      if (cut == null) {
        return null;
      }
      SpreadCorrections own = SpreadCorrections.of(region);
      if (own.settled().isBeyond(cut)) {
        return new Scanned(Outcome.STALE_SCHEMA, null, null, null, own.settled(), 0, null);
      }
      return own.isBehind(cut) ? refusal(Outcome.NOT_SERVING) : null;
    }

    CompletableFuture<Outcome> checkVersion(Region region) {
      return versions.forScan(region, version(), request.use(), request.vouched());
    }

    long version() {
      return request.targets().getFirst().version();
    }

    void read() {
      // Rows expire by the version that was checked, at the time when they were pinned.
      TableSchema schema = targets.getFirst().schema();
      if (checked != Outcome.DONE || !schema.holds(version(), Reliance.SCAN, request.use())) {
        answerIfOwner(refusal(checked == Outcome.DONE ? Outcome.STALE_SCHEMA : checked));
        return;
      }
      ScanPlan plan =
          new RegionExpiry(targets.getFirst(), services.clock())
              .limit(request.plan(), pinnedAt)
              .withoutSeriesOfLostTags(schema);
      // A dashboard's first scan reads an hour of rows, and small scans wait for its totals.
      boolean isWide =
          request.plan().readsEverySeries()
              && !services.engine().mayKeepTotals(plan, services.clock().wallNanos());
      Executor workers =
          new ScanTurns(
              services.loop(), services.workers().of(job), services.background(), job, isWide);
      // A small scan is quickest on the loop, as long as the loop has time for it.
      rows =
          loop.isInDemand()
              ? completedFuture(plan).thenComposeAsync(_ -> scan(plan, workers), workers)
              : scan(plan, workers);
      if (rows.isDone()) {
        reply();
      } else {
        // Encoding a large reply is work for the loop too.
        stage = Stage.REPLY;
        rows.whenCompleteAsync((_, _) -> turns.execute(this), services.loop());
      }
    }

    CompletableFuture<ScanResult> scan(ScanPlan plan, Executor workers) {
      try {
        job.check();
        hasBegun = true;
        // A kept snapshot's memory is its statement's, and is not held past that.
        return request.snapshot() == 0
            ? services.engine().scan(plan, snapshots, workers, job.memory(), work -> sequel = work)
            : services.engine().scan(plan, snapshots, workers, job.memory());
      } catch (RuntimeException failure) {
        return failedFuture(failure);
      }
    }

    void reply() {
      Engine.Sequel work = sequel;
      sequel = null;
      if (work != null && requireNonNull(rows).state() == State.SUCCESS) {
        sequels.start(work, job.tenant(), snapshots);
      }
      if (requireNonNull(rows).state() == State.SUCCESS) {
        ScanResult result = rows.resultNow();
        FoldedPage folded = FoldedPage.of(result);
        answerIfOwner(
            new Scanned(
                Outcome.DONE,
                folded == null ? result : null,
                unconfirmed,
                folded,
                null,
                job.usedNanos(),
                millisSinceStall()));
      } else if (request.targets().stream().anyMatch(target -> regions.serving(target) == null)) {
        // The next owner may have deleted objects that these snapshots list.
        answerIfOwner(refusal(Outcome.NOT_SERVING));
      } else {
        fail(rows.exceptionNow());
      }
    }

    @Nullable Long millisSinceStall() {
      Long least = null;
      for (Region region : targets) {
        Long millis =
            region.stalls().millisSinceLast(services.loop().nanoTime(), () -> hasRoom.test(region));
        least = millis != null && (least == null || millis < least) ? millis : least;
      }
      return least;
    }

    void answerIfOwner(Scanned scanned) {
      stopWork();
      job.check();
      if (scanned.unconfirmed() != null) {
        answer(scanned);
        return;
      }
      found = scanned;
      stillOwner = stillOwner == null ? log.confirmOpen() : stillOwner;
      stillOwner.whenComplete((_, fenced) ->
          answer(fenced == null && found != null ? found : refusal(Outcome.NOT_SERVING)));
    }

    void stopWork() {
      hasStoppedWork = true;
      while (!snapshots.isEmpty()) {
        snapshots.removeLast().close();
      }
    }

    void fail(Throwable failure) {
      stopWork();
      completeExceptionally(failure);
      answered();
    }

    void answer(Scanned scanned) {
      complete(scanned);
      answered();
    }

    /** Work that is still under way stops at its next check, and then comes here again. */
    void answered() {
      timer.cancel();
      if (!hasStoppedWork) {
        job.stop(unwanted());
      } else if (!job.isClosed()) {
        // Silent disks keep this object for longer than its memory is charged.
        rows = null;
        found = null;
        running--;
        job.close();
      }
    }
  }

  private static Scanned refusal(Outcome outcome) {
    return new Scanned(outcome, null);
  }

  private static TallowException unwanted() {
    return new TallowException(ErrorCode.UNAVAILABLE, "nobody waits for the scan any more");
  }
}
