package io.tallow.storage.read;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tallow.disk.LogWriter;
import io.tallow.engine.RegionStore;
import io.tallow.model.ErrorCode;
import io.tallow.model.Reliance;
import io.tallow.model.TallowException;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.storage.region.Region;
import io.tallow.storage.region.Regions;
import io.tallow.storage.region.Services;
import io.tallow.storage.region.VersionCheck;
import io.tallow.wire.Caller;
import io.tallow.wire.StorageRequest.Outcome;
import io.tallow.wire.StorageRequest.Scan;
import io.tallow.wire.StorageRequest.Scanned;
import io.tallow.wire.StorageRequest.Target;
import io.tallow.wire.fair.Job;
import io.tallow.wire.fair.SharedLoop;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Runs a scan while it confirms that its answer is not stale, and answers only if both succeed. */
public final class Scans {
  /** A scan's plan and snapshots. Charging them also bounds how many scans can wait. */
  private static final long BYTES_PER_SCAN = 16 << 10;

  private final Services services;
  private final LogWriter log;
  private final Regions regions;
  private final VersionCheck versions;
  private final SharedLoop loop;
  private int running;

  public Scans(Services services, LogWriter log, Regions regions, VersionCheck versions) {
    this.services = services;
    this.log = log;
    this.regions = regions;
    this.versions = versions;
    this.loop = new SharedLoop(services.loop());
  }

  /** Cancelling the future stops the scan. */
  public CompletableFuture<Scanned> scan(Scan request) {
    return new Run(request).start();
  }

  /** Counts the scans that still hold anything, also those that are already answered. */
  public int running() {
    return running;
  }

  private final class Run {
    final Scan request;
    final Job job;
    final CompletableFuture<Scanned> reply = new CompletableFuture<>();
    Loop.Timer timer = () -> {};

    /** What to answer if the caller's patience ends now. It is DONE once nothing is waited for. */
    Outcome checked = Outcome.NOT_SERVING;

    boolean confirmed;

    Run(Scan request) {
      this.request = request;
      Caller caller = request.caller();
      job = new Job(services.loop(), caller.tenant(), caller.id(), services.engine().scanMemory());
    }

    CompletableFuture<Scanned> start() {
      job.memory().charge(BYTES_PER_SCAN);
      running++;
      timer = after(request.caller().waitMillis(), this::endPatience);
      reply.whenComplete((_, _) -> {
        timer.cancel();
        job.stop(unwanted());
      });
      // All of its work on the loop is in turns, so that writes and probes pass any number of
      // scans.
      regions
          .readable(request.targets())
          .thenComposeAsync(_ -> pinAndRead(), loop.of(job))
          .whenComplete((scanned, failure) -> {
            running--;
            var _ =
                failure == null ? reply.complete(scanned) : reply.completeExceptionally(failure);
            job.close();
          });
      return reply;
    }

    Loop.Timer after(int millis, Runnable task) {
      return services.loop().schedule(Duration.ofMillis(millis), task);
    }

    void endPatience() {
      if (checked != Outcome.DONE || !confirmed) {
        reply.complete(new Scanned(checked == Outcome.BUSY ? checked : Outcome.NOT_SERVING, null));
      } else {
        // The caller cancels sooner, unless it is cut off.
        int left = request.caller().millisLeft() - request.caller().waitMillis();
        timer = after(Math.max(0, left), () -> job.stop(unwanted()));
      }
    }

    CompletableFuture<Scanned> pinAndRead() {
      job.check();
      int[] fields = services.engine().fieldsOf(request.plan());
      List<Region> targets = new ArrayList<>(request.targets().size());
      for (Target target : request.targets()) {
        Region region = regions.serving(target);
        if (region == null) {
          return refusal(Outcome.NOT_SERVING);
        }
        region.scanned(fields);
        targets.add(region);
      }
      // Pinned before the version check, so that no row of a later version is seen (S5).
      List<RegionStore.Snapshot> snapshots =
          targets.stream().map(region -> region.store().pin()).toList();
      long now = services.clock().wallNanos();
      CompletableFuture<Boolean> stillOwner =
          log.confirmOpen().handle((_, failure) -> confirmed = failure == null); // S13
      checked = Outcome.BUSY;
      CompletableFuture<Outcome> version = checkVersion(targets);
      return version
          .thenComposeAsync(
              outcome -> {
                checked = outcome;
                return outcome == Outcome.DONE
                    ? read(targets.getFirst(), snapshots, now)
                    : refusal(outcome);
              },
              version.isDone() ? Runnable::run : loop.of(job))
          .whenComplete((_, _) -> snapshots.forEach(RegionStore.Snapshot::close))
          .thenCompose(scanned ->
              job.failOnStop(stillOwner)
                  .thenApply(owner -> owner ? scanned : new Scanned(Outcome.NOT_SERVING, null)));
    }

    CompletableFuture<Outcome> checkVersion(List<Region> targets) {
      CompletableFuture<Outcome> all = completedFuture(Outcome.DONE);
      for (Region region : targets) {
        all =
            all.thenCombine(
                versions.forScan(region, version(), request.use(), request.vouched()),
                (one, other) -> one == Outcome.DONE ? other : one);
      }
      return all;
    }

    long version() {
      return request.targets().getFirst().version();
    }

    CompletableFuture<Scanned> read(
        Region first, List<RegionStore.Snapshot> snapshots, long pinnedAt) {
      // Rows expire by the version that was checked, at the time when they were pinned.
      if (!first.schema().holds(version(), Reliance.SCAN, request.use())) {
        return refusal(Outcome.STALE_SCHEMA);
      }
      ScanPlan plan =
          request
              .plan()
              .notBefore(first.schema().oldestLiveTime(pinnedAt))
              .withoutSeriesOfLostTags(first.schema());
      Executor workers = services.workers().of(job);
      // A small scan is quickest on the loop, as long as the loop has time for it.
      CompletableFuture<ScanResult> result =
          completedFuture(plan)
              .thenComposeAsync(
                  _ -> {
                    job.check();
                    return services.engine().scan(plan, snapshots, workers, job.memory());
                  },
                  loop.isInDemand() ? workers : Runnable::run);
      // Encoding a large reply is work for the loop too.
      Executor replying = task -> services.loop().execute(() -> loop.of(job).execute(task));
      return (result.isDone() ? result : result.whenCompleteAsync((_, _) -> {}, replying))
          .thenApply(found -> new Scanned(Outcome.DONE, found))
          .exceptionallyCompose(failure ->
              // The next owner may have deleted objects that these snapshots list.
              request.targets().stream().anyMatch(target -> regions.serving(target) == null)
                  ? refusal(Outcome.NOT_SERVING)
                  : failedFuture(failure));
    }
  }

  private static CompletableFuture<Scanned> refusal(Outcome outcome) {
    return completedFuture(new Scanned(outcome, null));
  }

  private static TallowException unwanted() {
    return new TallowException(ErrorCode.UNAVAILABLE, "nobody waits for the scan any more");
  }
}
