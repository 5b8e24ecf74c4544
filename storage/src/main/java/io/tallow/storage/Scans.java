package io.tallow.storage;

import io.tallow.disk.LogWriter;
import io.tallow.engine.RegionStore;
import io.tallow.wire.ScanGate;
import io.tallow.wire.StorageRequest.Outcome;
import io.tallow.wire.StorageRequest.Scan;
import io.tallow.wire.StorageRequest.Scanned;
import io.tallow.wire.StorageRequest.Target;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs a scan while it confirms that its answer is not stale, and answers only if both succeed. */
final class Scans {
  private static final int MAX_RUNNING = 1024;
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(1);
  private static final int TABLE_SCANS_AT_ONCE = 4;
  private static final int FILTERED_SCANS_AT_ONCE = 32;

  private final Services services;
  private final LogWriter log;
  private final Regions regions;
  private final VersionCheck versions;
  private final Lane tableScans;
  private final Lane filteredScans;
  private int running;

  /** Keeps scans of whole tables from holding up those of a farm. */
  private record Lane(ScanGate gate, LoopAllowance allowance) {
    Lane(Loop loop, int places) {
      this(new ScanGate(loop, places, LONGEST_WAIT), new LoopAllowance(loop));
    }
  }

  Scans(Services services, LogWriter log, Regions regions, VersionCheck versions) {
    this.services = services;
    this.log = log;
    this.regions = regions;
    this.versions = versions;
    this.tableScans = new Lane(services.loop(), TABLE_SCANS_AT_ONCE);
    this.filteredScans = new Lane(services.loop(), FILTERED_SCANS_AT_ONCE);
  }

  CompletableFuture<Scanned> scan(Scan request) {
    if (running >= MAX_RUNNING) {
      return refusal(Outcome.BUSY);
    }
    running++;
    return regions
        .opened(request.targets())
        .thenCompose(_ -> start(request))
        .whenComplete((_, _) -> running--);
  }

  private Lane laneOf(Scan request) {
    return request.plan().tagFilters().isEmpty() ? tableScans : filteredScans;
  }

  private CompletableFuture<Scanned> start(Scan request) {
    List<Region> targets = new ArrayList<>(request.targets().size());
    for (Target target : request.targets()) {
      Region region = regions.serving(target);
      if (region == null) {
        return refusal(Outcome.NOT_SERVING);
      }
      region.scanned();
      targets.add(region);
    }
    // Pinned before the version check, so that no row of a later version is seen (S5).
    List<RegionStore.Snapshot> snapshots =
        targets.stream().map(region -> region.store().pin()).toList();
    CompletableFuture<Outcome> stillOwner =
        log.confirmOpen()
            .handle((_, failure) -> failure == null ? Outcome.DONE : Outcome.NOT_SERVING); // S13
    long version = request.targets().getFirst().version();
    // The check may wait for a coordinator, and must hold no place at the gate meanwhile.
    ScanGate gate = laneOf(request).gate();
    return checkVersion(targets, version)
        .thenCompose(outcome ->
            outcome == Outcome.DONE
                ? gate.run(() -> read(request, targets, snapshots), new Scanned(Outcome.BUSY, null))
                : refusal(outcome))
        .whenComplete((_, _) -> snapshots.forEach(RegionStore.Snapshot::close))
        .thenCombine(
            stillOwner,
            (scanned, owner) -> owner == Outcome.DONE ? scanned : new Scanned(owner, null));
  }

  private CompletableFuture<Outcome> checkVersion(List<Region> targets, long version) {
    CompletableFuture<Outcome> all = CompletableFuture.completedFuture(Outcome.DONE);
    for (Region region : targets) {
      all =
          all.thenCombine(
              versions.forScan(region, version), (one, other) -> one == Outcome.DONE ? other : one);
    }
    return all;
  }

  private CompletableFuture<Scanned> read(
      Scan request, List<Region> targets, List<RegionStore.Snapshot> snapshots) {
    long oldest = targets.getFirst().schema().oldestLiveTime(services.clock().wallNanosOrOwn());
    return services
        .loop()
        .adopt(
            laneOf(request)
                .allowance()
                .start(() -> services.engine().scan(request.plan().notBefore(oldest), snapshots)))
        .thenApply(result -> new Scanned(Outcome.DONE, result))
        .exceptionallyCompose(failure ->
            // The next owner may have deleted objects that these snapshots list.
            request.targets().stream().anyMatch(target -> regions.serving(target) == null)
                ? refusal(Outcome.NOT_SERVING)
                : CompletableFuture.failedFuture(failure));
  }

  private static CompletableFuture<Scanned> refusal(Outcome outcome) {
    return CompletableFuture.completedFuture(new Scanned(outcome, null));
  }
}
