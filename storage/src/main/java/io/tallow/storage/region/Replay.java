package io.tallow.storage.region;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.engine.RegionStore;
import io.tallow.engine.object.Section;
import io.tallow.model.FlushMark;
import io.tallow.model.KeyRange;
import io.tallow.storage.region.LogPages.Logged;
import io.tallow.wire.Done;
import io.tallow.wire.LogSpan;
import io.tallow.wire.RegionSpec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Applies earlier owners' logs to a region's store, a page at a time. */
final class Replay {
  /** About a millisecond's work. Another thread would cost more, most of all a new one. */
  private static final int MOST_BYTES_ON_THE_LOOP = 512 << 10;

  private final Services services;
  private final CompletableFuture<RegionStore> store;
  private final RegionSpec spec;
  private final RecentBatches recent;
  private final PartFlushes flushes;
  private final LogPages pages;
  private final Deque<Logged> unapplied = new ArrayDeque<>(0);
  private final ReplayMemory.Share memory;
  private final CompletableFuture<RegionStore> replayed = new CompletableFuture<>();

  private Replay(
      Services services,
      CompletableFuture<RegionStore> store,
      RegionSpec spec,
      List<LogSpan> spans,
      RecentBatches recent,
      PartFlushes flushes) {
    this.recent = recent;
    this.flushes = flushes;
    this.services = services;
    this.store = store;
    this.spec = spec;
    pages =
        new LogPages(
            spans, (span, bytes) -> services.inheritances().read(spec.regionId(), span, bytes));
    memory = services.replays().open();
  }

  /**
   * Opens the spec's manifest and replays its logs, reading the first page meanwhile. A refused
   * region never opens.
   */
  static CompletableFuture<RegionStore> whole(
      Services services,
      RegionSpec spec,
      RegionFolder folder,
      RecentBatches recent,
      PartFlushes flushes) {
    if (spec.isRefused()) {
      return new CompletableFuture<>();
    }
    CompletableFuture<RegionStore> flushed =
        services
            .loop()
            .adopt(services.engine().open(spec.range(), spec.manifest(), folder))
            .thenCompose(opened -> {
              recent.load(opened.section(Section.RECENT_BATCHES));
              return services
                  .loop()
                  .adopt(opened.prime(besideTheLoop(services)))
                  .thenApply(_ -> opened);
            });
    if (spec.replay().stream().noneMatch(LogSpan::mayBeFlushed)) {
      return onto(services, flushed, spec, spec.replay(), recent, flushes);
    }
    // Corrections are not logged, so a record that the manifest holds would undo them.
    return flushed.thenCompose(opened -> {
      FlushMark mark = FlushMark.of(opened.section(Section.FLUSH_MARK));
      List<LogSpan> unflushed =
          spec.replay().stream().flatMap(span -> Stream.ofNullable(span.after(mark))).toList();
      return onto(services, flushed, spec, unflushed, recent, flushes);
    });
  }

  /** Replays the log that an heir has not yet applied. */
  static CompletableFuture<RegionStore> rest(
      Services services, RegionSpec spec, OpenHeir.Takeover takeover, PartFlushes flushes) {
    return onto(
        services,
        completedFuture(takeover.store()),
        spec,
        takeover.rest(),
        takeover.recent(),
        flushes);
  }

  static Executor besideTheLoop(Services services) {
    return task -> services.loop().offload(Executors.callable(task, Done.DONE));
  }

  private static CompletableFuture<RegionStore> onto(
      Services services,
      CompletableFuture<RegionStore> flushed,
      RegionSpec spec,
      List<LogSpan> spans,
      RecentBatches recent,
      PartFlushes flushes) {
    if (spans.isEmpty()) {
      return flushed;
    }
    Replay replay = new Replay(services, flushed, spec, spans, recent, flushes);
    replay.takePage();
    return replay.replayed;
  }

  private void takePage() {
    memory
        .nextPage()
        .thenCompose(bytes ->
            readIfAllIsApplied(bytes)
                .thenCompose(_ -> store)
                .thenCompose(opened -> apply(opened, bytes)))
        .thenCompose(this::flushIfTooLarge)
        .whenComplete((opened, failure) -> {
          if (failure != null) {
            store.thenAccept(RegionStore::close);
            memory.close();
            replayed.completeExceptionally(failure);
          } else if (!pages.hasNext() && unapplied.isEmpty()) {
            memory.close();
            replayed.complete(opened);
          } else {
            memory.applied(
                opened.unflushedBytes(),
                pages.bytesAhead()
                    + unapplied.stream().mapToLong(left -> left.payload().length).sum());
            takePage();
          }
        });
  }

  private CompletableFuture<RegionStore> flushIfTooLarge(RegionStore opened) {
    return opened.unflushedBytes() > services.config().mostReplayedAtOnce()
        ? flushes.flushPart(opened).thenApply(_ -> opened)
        : completedFuture(opened);
  }

  private CompletableFuture<?> readIfAllIsApplied(int bytes) {
    if (!unapplied.isEmpty()) {
      return completedFuture(Done.DONE);
    }
    return pages.next(bytes).thenAccept(unapplied::addAll);
  }

  /**
   * Applies about so many bytes, since a compressed page may hold far more than there is room for.
   * Not on the workers, where it could wait behind long scans and compactions.
   */
  private CompletableFuture<RegionStore> apply(RegionStore opened, int room) {
    List<Logged> changes = new ArrayList<>();
    long bytes = 0;
    while (bytes < room && !unapplied.isEmpty()) {
      changes.add(unapplied.remove());
      bytes += Change.plainBytes(changes.getLast().payload());
    }
    if (bytes <= MOST_BYTES_ON_THE_LOOP) {
      return completedFuture(applyAll(opened, changes));
    }
    return services.loop().offload(() -> applyAll(opened, changes));
  }

  private RegionStore applyAll(RegionStore opened, List<Logged> changes) {
    for (Logged logged : changes) {
      Change change = Change.fromPayload(logged.payload());
      if (logged.span().mayBeFlushed()) {
        change = change.readableAs(spec.schema());
      }
      apply(change, logged.span(), spec.range(), opened::apply, recent);
    }
    return opened;
  }

  static void apply(
      Change change, LogSpan span, KeyRange range, Consumer<byte[]> rows, RecentBatches recent) {
    (span.ancestor() == 0 ? change : change.within(range)).applyTo(rows);
    recent.replayed(change, span.epoch());
  }
}
