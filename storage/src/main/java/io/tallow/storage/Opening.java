package io.tallow.storage;

import io.tallow.engine.RegionStore;
import io.tallow.model.TallowException;
import io.tallow.wire.LogSpan;
import io.tallow.wire.RegionSpec;
import io.tallow.wire.StorageRequest.RegionState;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds a region from its manifest and its earlier owners' logs, trying until it is not needed.
 */
final class Opening {
  private static final Logger logger = LoggerFactory.getLogger(Opening.class);
  private static final Duration RETRY_PAUSE = Duration.ofMillis(50);
  private static final int FAILURES_BEFORE_WARNING = 5;

  private final Services services;
  private final Region region;
  private final long started;
  private int failures;

  Opening(Services services, Region region) {
    this.services = services;
    this.region = region;
    this.started = services.loop().nanoTime();
  }

  void attempt() {
    if (region.state() != RegionState.OPENING) {
      return;
    }
    // The newest spec, because repair may have moved the log or the objects since the last try.
    RegionSpec spec = region.spec();
    CompletableFuture<List<byte[]>> batches = readLogs(spec);
    CompletableFuture<RegionStore> store =
        services
            .loop()
            .adopt(services.engine().open(spec.range(), spec.manifest(), region.folder()));
    store
        .thenCompose(opened -> batches.thenCompose(logged -> replay(opened, logged)))
        .whenComplete((replayed, failure) -> {
          if (failure == null && region.state() == RegionState.OPENING) {
            serve(spec, replayed);
            return;
          }
          store.thenAccept(RegionStore::close);
          if (failure != null) {
            retry(failure);
          }
        });
  }

  private CompletableFuture<List<byte[]>> readLogs(RegionSpec spec) {
    CompletableFuture<List<byte[]>> all = CompletableFuture.completedFuture(List.of());
    for (LogSpan span : spec.replay()) {
      all =
          all.thenCombine(
              services.log().read(spec.regionId(), span),
              (older, newer) -> Stream.concat(older.stream(), newer.stream()).toList());
    }
    return all;
  }

  /** Not on the workers, where it could wait behind long scans and compactions. */
  private CompletableFuture<RegionStore> replay(RegionStore store, List<byte[]> batches) {
    if (batches.isEmpty()) {
      return CompletableFuture.completedFuture(store);
    }
    return services
        .loop()
        .offload(() -> {
          batches.forEach(store::apply);
          return store;
        });
  }

  private void serve(RegionSpec spec, RegionStore store) {
    if (!spec.replay().isEmpty()) {
      region.tail().inherit();
    }
    region.folder().committed(spec.manifest());
    region.opened(store);
    logger.debug(
        "Region {} opened in {} ms",
        spec.regionId(),
        (services.loop().nanoTime() - started) / 1_000_000);
  }

  private void retry(Throwable failure) {
    if (++failures == FAILURES_BEFORE_WARNING) {
      logger.warn(
          "Region {} cannot open yet: {}",
          region.spec().regionId(),
          TallowException.of(failure).getMessage());
    }
    services.loop().schedule(RETRY_PAUSE.multipliedBy(Math.min(failures, 10)), this::attempt);
  }
}
