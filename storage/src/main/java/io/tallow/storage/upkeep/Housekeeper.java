package io.tallow.storage.upkeep;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.engine.RegionStore;
import io.tallow.model.version.Feature;
import io.tallow.storage.region.Region;
import io.tallow.storage.region.Regions;
import io.tallow.storage.region.Services;
import io.tallow.wire.LogPressure;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.StorageRequest.Outcome;
import io.tallow.wire.StorageRequest.RegionState;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs a lease's background work. None of it looks at a region that has nothing due. */
public final class Housekeeper {
  public static final Duration PERIOD = Duration.ofSeconds(1);
  static final double MOST_JITTER = 1.2;

  private final Services services;
  private final long lease;
  private final Regions regions;
  private final Map<Region, Rewriter> rewriters = new HashMap<>();
  private final RewritePace pace;
  private final FlushPolicy policy;
  private final Flusher flusher;
  private final Compactor compactor;
  private final Warmer warmer;
  private final AbandonedStages stages;
  private Loop.Timer nextRound;
  private boolean flushesTypes;

  public Housekeeper(
      Services services, long lease, Regions regions, Supplier<LogPressure> pressure) {
    this.services = services;
    this.lease = lease;
    this.regions = regions;
    pace = new RewritePace(services.loop(), services.workers(), services.background());
    policy = new FlushPolicy(services, regions, pressure);
    flusher =
        new Flusher(
            services,
            policy,
            pace,
            new LogTrimmer(services, lease, pressure),
            regions,
            this::rewriterOf);
    compactor = new Compactor(services, this::rewriterOf);
    warmer = new Warmer(services.loop(), services.background());
    stages = new AbandonedStages(services.loop(), this::rewriterOf);
    regions.flushLongReplaysWith(region -> new ReplayFlush(services, lease, regions, pace, region));
    regions.tell(this::changed);
    regions.tell(new RegionMemory(services.engine())::changed);
    nextRound = services.loop().scheduleOnTick(PERIOD, this::round);
  }

  public void stop() {
    nextRound.cancel();
    flusher.stop();
    compactor.stop();
  }

  public boolean hasRoomFor(Region region) {
    return policy.hasRoomFor(region);
  }

  public void grew(Region region, int bytes) {
    policy.grew(region, bytes);
    flusher.watch(region);
  }

  public CompletableFuture<Outcome> flushNow(StorageRequest.Flush request) {
    CompletableFuture<Boolean> all = completedFuture(true);
    for (StorageRequest.Target target : request.targets()) {
      Region region = regions.serving(target);
      if (region == null) {
        return completedFuture(Outcome.NOT_SERVING);
      }
      Rewriter rewriter = rewriterOf(region);
      Supplier<CompletableFuture<Boolean>> flush =
          request.mayBeHeld() ? rewriter::flushAhead : rewriter::flush;
      all = all.thenCompose(done -> done ? flush.get() : completedFuture(false));
      if (request.compact()) {
        all = all.thenCompose(done -> done ? rewriter.compactFully() : completedFuture(false));
      }
    }
    return all.thenApply(done -> done ? Outcome.DONE : Outcome.BUSY);
  }

  /** Starts a rewrite in the region's turn. Gives false if one began and was not committed. */
  public CompletableFuture<Boolean> rewrite(
      Region region, Supplier<RegionStore.@Nullable Rewrite> start) {
    return region.state() == RegionState.CLOSED
        ? completedFuture(false)
        : rewriterOf(region).runInTurn(start);
  }

  public Rewriter rewriterOf(Region region) {
    return rewriters.computeIfAbsent(
        region, _ -> new Rewriter(services, lease, regions, region, pace, () -> rewritten(region)));
  }

  private void rewritten(Region region) {
    if (region.folder().hasFreedRoom()) {
      compactor.lookAtOnce(region);
    } else {
      compactor.wake(region);
    }
    stages.watch(region);
  }

  /** A region has opened, closed or got new orders, which may have changed its TTL. */
  private void changed(Region region) {
    if (region.state() == RegionState.CLOSED) {
      rewriters.remove(region);
      compactor.forget(region);
    } else if (region.state() == RegionState.SERVING) {
      rewriterOf(region).rollupStep().stopIfInTheWay();
      if (compactor.wake(region)) {
        warmer.add(region);
      }
      watchForFlushes(region);
      stages.watch(region);
    }
  }

  /** An idle region records its columns too, so that an accepted loss can prove its table. */
  private void watchForFlushes(Region region) {
    if (flushesTypes && region.state() == RegionState.SERVING && FlushMarks.lacksTypes(region)) {
      region.tail().requireFlush();
    }
    flusher.watch(region);
  }

  private void round() {
    nextRound = services.loop().scheduleOnTick(PERIOD, this::round);
    if (!flushesTypes && services.coordinator().isOn(Feature.FLUSHED_COLUMNS)) {
      flushesTypes = true;
      regions.all().forEach(this::watchForFlushes);
    }
    policy.reclaimFlushedRows();
    pace.renew();
    flusher.survey();
    compactor.startNext();
    warmer.startNext();
  }

  /** Regions that opened together must not do their chores together. */
  static double jitter(Loop loop) {
    return loop.random().nextDouble(MOST_JITTER / 2, MOST_JITTER);
  }
}
