package io.tallow.storage.region;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.engine.RegionStore;
import io.tallow.wire.LogSpan;
import io.tallow.wire.RegionSpec;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Applies earlier owners' logs to a region's store, a page at a time. */
final class Replay {
  /** About a millisecond's work. Another thread would cost more, most of all a new one. */
  private static final int MOST_BYTES_ON_THE_LOOP = 512 << 10;

  private final Services services;
  private final CompletableFuture<RegionStore> store;
  private final long regionId;
  private final Deque<LogSpan> spans;
  private final ReplayMemory.Share memory;
  private final CompletableFuture<RegionStore> replayed = new CompletableFuture<>();

  private Replay(
      Services services, CompletableFuture<RegionStore> store, long regionId, List<LogSpan> spans) {
    this.services = services;
    this.store = store;
    this.regionId = regionId;
    this.spans = new ArrayDeque<>(spans);
    memory = services.replays().open();
  }

  /** Opens the spec's manifest and replays its logs, reading the first page meanwhile. */
  static CompletableFuture<RegionStore> whole(
      Services services, RegionSpec spec, RegionFolder folder) {
    CompletableFuture<RegionStore> flushed =
        services.loop().adopt(services.engine().open(spec.range(), spec.manifest(), folder));
    if (spec.replay().isEmpty()) {
      return flushed;
    }
    Replay replay = new Replay(services, flushed, spec.regionId(), spec.replay());
    replay.takePage();
    return replay.replayed;
  }

  private void takePage() {
    LogSpan span = spans.remove();
    memory
        .nextPage()
        .thenCompose(bytes -> services.inheritances().read(regionId, span, bytes))
        .thenCompose(page -> {
          if (page.rest() != null) {
            spans.push(page.rest());
          }
          return store.thenCompose(opened -> apply(opened, page.payloads()));
        })
        .whenComplete((opened, failure) -> {
          if (failure != null) {
            store.thenAccept(RegionStore::close);
            memory.close();
            replayed.completeExceptionally(failure);
          } else if (spans.isEmpty()) {
            memory.close();
            replayed.complete(opened);
          } else {
            memory.applied(opened.unflushedBytes());
            takePage();
          }
        });
  }

  /** Not on the workers, where it could wait behind long scans and compactions. */
  private CompletableFuture<RegionStore> apply(RegionStore opened, List<byte[]> batches) {
    if (batches.stream().mapToLong(batch -> batch.length).sum() <= MOST_BYTES_ON_THE_LOOP) {
      applyAll(opened, batches);
      return completedFuture(opened);
    }
    return services
        .loop()
        .offload(() -> {
          applyAll(opened, batches);
          return opened;
        });
  }

  private static void applyAll(RegionStore store, List<byte[]> payloads) {
    for (byte[] payload : payloads) {
      Change.fromPayload(payload).applyTo(store);
    }
  }
}
