package io.tallow.storage.region;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.engine.RegionStore;
import io.tallow.model.Backoff;
import io.tallow.model.ObjectName;
import io.tallow.model.TallowException;
import io.tallow.wire.RegionSpec;
import io.tallow.wire.StorageRequest.RegionState;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds a region from its manifest and its earlier owners' logs, trying until it is not needed.
 */
final class Opening {
  private static final Logger logger = LoggerFactory.getLogger(Opening.class);
  private static final Backoff BACKOFF =
      Backoff.linear(Duration.ofMillis(50), Duration.ofMillis(500));
  private static final int FAILURES_BEFORE_WARNING = 5;

  private final Services services;
  private final Region region;
  private final Function<Region, PartFlushes> partFlushes;
  private final long started;
  private int failures;
  private boolean isTakeover;
  private boolean needsFlush;

  Opening(Services services, Region region, Function<Region, PartFlushes> partFlushes) {
    this.partFlushes = partFlushes;
    this.services = services;
    this.region = region;
    this.started = services.loop().nanoTime();
  }

  /** Goes on from what the heir has done, if anything. After a failure it begins anew. */
  void start(OpenHeir.@Nullable Takeover takeover) {
    if (takeover == null) {
      attempt();
    } else if (region.state() != RegionState.OPENING) {
      takeover.store().close();
    } else {
      isTakeover = true;
      rebuild(flushes -> Replay.rest(services, region.spec(), takeover, flushes));
    }
  }

  /** Takes the newest spec, because repair may have moved the log or the objects meanwhile. */
  private void attempt() {
    isTakeover = false;
    region.setAwaitsRetry(false);
    if (region.state() == RegionState.OPENING) {
      RegionSpec spec = region.spec();
      rebuild(flushes ->
          Replay.whole(services, spec, region.folder(), region.recentBatches(), flushes));
    }
  }

  private void rebuild(Function<PartFlushes, CompletableFuture<RegionStore>> replay) {
    RegionSpec spec = region.spec();
    PartFlushes flushes = partFlushes.apply(region);
    // While the flush is held back, a replay would only keep other regions from opening.
    (needsFlush
            ? flushes.askLeader().thenCompose(_ -> replay.apply(flushes))
            : replay.apply(flushes))
        .whenComplete((store, failure) -> {
          if (failure != null) {
            retry(failure, flushes);
          } else if (region.state() != RegionState.OPENING) {
            store.close();
          } else if (flushes.hasBegun()) {
            serveOnceCommitted(spec, store, flushes);
          } else {
            if (!spec.replay().isEmpty()) {
              region.tail().inherit();
            }
            serve(spec, spec.manifest(), store);
          }
        });
  }

  private void serveOnceCommitted(RegionSpec spec, RegionStore store, PartFlushes flushes) {
    completedFuture(store)
        .thenCompose(flushes::commit)
        .whenComplete((manifest, failure) -> {
          if (failure == null && region.state() == RegionState.OPENING) {
            serve(spec, manifest, store);
            return;
          }
          store.close();
          if (failure != null) {
            retry(failure, flushes);
          }
        });
  }

  private void serve(RegionSpec spec, @Nullable ObjectName manifest, RegionStore store) {
    region.folder().committed(manifest);

    region.recentBatches().opened(services.loop().nanoTime());
    region.opened(store);
    services.inheritances().countOpening(isTakeover);
    new RegionExpiry(region, services.clock()).opened();
    logger.debug(
        "Region {} opened {} in {} ms",
        spec.regionId(),
        isTakeover ? "from its heir" : "afresh",
        (services.loop().nanoTime() - started) / 1_000_000);
  }

  private void retry(Throwable failure, PartFlushes flushes) {
    needsFlush |= flushes.isNeeded();
    flushes.giveUp();
    if (++failures == FAILURES_BEFORE_WARNING) {
      logger.warn(
          "Region {} cannot open yet: {}",
          region.spec().regionId(),
          TallowException.of(failure).getMessage());
    }
    region.setAwaitsRetry(true);
    services.loop().schedule(BACKOFF.after(failures), this::attempt);
  }
}
