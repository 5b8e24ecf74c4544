package io.tallow.storage.backup;

import io.tallow.engine.RegionStore;
import io.tallow.engine.object.RegionObjects;
import io.tallow.model.KeyRange;
import io.tallow.model.ObjectName;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.storage.region.Services;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Searches one region's rows where they lie in a backup. */
final class BackedUpRows implements RegionObjects {
  private record Read(ObjectName name, CompletableFuture<byte[]> bytes) {}

  private final Services services;
  private final Function<ObjectName, CompletableFuture<byte[]>> readWhole;

  /** A backup's checksums cover whole objects, and a scan asks for several parts of one. */
  private @Nullable Read latest;

  BackedUpRows(Services services, Function<ObjectName, CompletableFuture<byte[]>> readWhole) {
    this.services = services;
    this.readWhole = readWhole;
  }

  /** Whether a plan for raw rows finds any. It completes on the loop. */
  CompletableFuture<Boolean> hasAny(KeyRange range, ObjectName manifest, ScanPlan plan) {
    return services
        .engine()
        .open(range, manifest, this)
        .thenComposeAsync(
            store -> {
              RegionStore.Snapshot pinned = store.pin();
              return services
                  .loop()
                  .adopt(services.engine().scan(plan, List.of(pinned)))
                  .whenComplete((_, _) -> {
                    pinned.close();
                    store.close();
                  });
            },
            services.loop())
        .whenCompleteAsync((_, _) -> {}, services.loop())
        .thenApply(result -> ((ScanResult.Page) result).size() > 0);
  }

  @Override
  public CompletableFuture<byte[]> read(ObjectName name, int offset, int length) {
    return CompletableFuture.completedFuture(name)
        .thenComposeAsync(this::whole, services.loop())
        .thenApply(bytes ->
            Arrays.copyOfRange(bytes, offset, length < 0 ? bytes.length : offset + length));
  }

  @Override
  public CompletableFuture<ObjectName> write(byte[] bytes) {
    throw new UnsupportedOperationException("a scan writes nothing");
  }

  private CompletableFuture<byte[]> whole(ObjectName name) {
    if (latest == null || !latest.name.equals(name)) {
      latest = new Read(name, readWhole.apply(name));
    }
    return latest.bytes;
  }
}
