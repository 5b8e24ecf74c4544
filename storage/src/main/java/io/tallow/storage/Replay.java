package io.tallow.storage;

import io.tallow.engine.RegionStore;
import io.tallow.wire.LogSpan;
import io.tallow.wire.RegionSpec;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Applies earlier owners' logs to a region's store. */
final class Replay {
  private Replay() {}

  /** Opens the spec's manifest, and replays its logs. */
  static CompletableFuture<RegionStore> whole(
      Services services, RegionSpec spec, RegionFolder folder) {
    CompletableFuture<RegionStore> flushed =
        services.loop().adopt(services.engine().open(spec.range(), spec.manifest(), folder));
    return onto(services, flushed, spec.regionId(), spec.replay());
  }

  /** Reads the logs while the store is still opening. If that fails, it closes the store. */
  static CompletableFuture<RegionStore> onto(
      Services services, CompletableFuture<RegionStore> store, long regionId, List<LogSpan> spans) {
    CompletableFuture<List<byte[]>> batches = read(services, regionId, spans);
    return store
        .thenCompose(opened -> batches.thenCompose(logged -> apply(services, opened, logged)))
        .whenComplete((_, failure) -> {
          if (failure != null) {
            store.thenAccept(RegionStore::close);
          }
        });
  }

  private static CompletableFuture<List<byte[]>> read(
      Services services, long regionId, List<LogSpan> spans) {
    CompletableFuture<List<byte[]>> all = CompletableFuture.completedFuture(List.of());
    for (LogSpan span : spans) {
      all =
          all.thenCombine(
              services.log().read(regionId, span),
              (older, newer) -> Stream.concat(older.stream(), newer.stream()).toList());
    }
    return all;
  }

  /** Not on the workers, where it could wait behind long scans and compactions. */
  private static CompletableFuture<RegionStore> apply(
      Services services, RegionStore store, List<byte[]> batches) {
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
}
