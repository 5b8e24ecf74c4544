package io.tallow.storage.region;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.engine.RegionStore;
import io.tallow.engine.object.Section;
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
  private final RegionSpec spec;
  private final RecentBatches recent;
  private final Deque<LogSpan> spans;
  private final ReplayMemory.Share memory;
  private final CompletableFuture<RegionStore> replayed = new CompletableFuture<>();

  private Replay(
      Services services,
      CompletableFuture<RegionStore> store,
      RegionSpec spec,
      RecentBatches recent) {
    this.recent = recent;
    this.services = services;
    this.store = store;
    this.spec = spec;
    this.spans = new ArrayDeque<>(spec.replay());
    memory = services.replays().open();
  }

  /** Opens the spec's manifest and replays its logs, reading the first page meanwhile. */
  static CompletableFuture<RegionStore> whole(
      Services services, RegionSpec spec, RegionFolder folder, RecentBatches recent) {
    CompletableFuture<RegionStore> flushed =
        services
            .loop()
            .adopt(services.engine().open(spec.range(), spec.manifest(), folder))
            .thenApply(opened -> {
              recent.load(opened.section(Section.RECENT_BATCHES));
              return opened;
            });
    if (spec.replay().isEmpty()) {
      return flushed;
    }
    Replay replay = new Replay(services, flushed, spec, recent);
    replay.takePage();
    return replay.replayed;
  }

  private void takePage() {
    LogSpan span = spans.remove();
    memory
        .nextPage()
        .thenCompose(bytes -> services.inheritances().read(spec.regionId(), span, bytes))
        .thenCompose(page -> {
          if (page.rest() != null) {
            spans.push(page.rest());
          }
          return store.thenCompose(opened -> apply(opened, span, page.payloads()));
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
  private CompletableFuture<RegionStore> apply(
      RegionStore opened, LogSpan span, List<byte[]> batches) {
    if (batches.stream().mapToLong(batch -> batch.length).sum() <= MOST_BYTES_ON_THE_LOOP) {
      applyAll(opened, span, batches);
      return completedFuture(opened);
    }
    return services
        .loop()
        .offload(() -> {
          applyAll(opened, span, batches);
          return opened;
        });
  }

  private void applyAll(RegionStore opened, LogSpan span, List<byte[]> payloads) {
    for (byte[] payload : payloads) {
      Change change = Change.fromPayload(payload);
      (span.ancestor() == 0 ? change : change.within(spec.range())).applyTo(opened);
      recent.replayed(change, span.epoch());
    }
  }
}
