package io.tallow.engine;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tallow.engine.codec.Effort;
import io.tallow.engine.object.Manifest;
import io.tallow.engine.object.RegionObjects;
import io.tallow.engine.object.StoredObject;
import io.tallow.engine.object.StoredRollup;
import io.tallow.engine.scan.Futures;
import io.tallow.engine.scan.RegionView;
import io.tallow.engine.scan.Scanner;
import io.tallow.engine.scan.StaleBuckets;
import io.tallow.engine.series.Extent;
import io.tallow.engine.series.Selection;
import io.tallow.engine.series.TagMatcher;
import io.tallow.engine.series.TimeSet;
import io.tallow.engine.series.UnflushedRows;
import io.tallow.model.KeyRange;
import io.tallow.model.Rollup;
import io.tallow.model.RollupProgress;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.scan.RollupQuery;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ViewExpiry;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a region's {@linkplain StoredRollup rollups} up to date, one bounded step at a time. A step
 * stores some stale buckets or compacts stored ones, and then seals what it can. Raw rows are
 * deleted only where every rollup is sealed.
 */
final class RollupKeeper {
  /** A bucket waits so long after its end for late rows, or its own width if that is less. */
  private static final long LONGEST_WAIT_NANOS = TimeUnit.MINUTES.toNanos(10);

  private static final long RETRY_NANOS = TimeUnit.HOURS.toNanos(1);

  private static final int MOST_RUNS = 24;
  private static final int MOST_HALVINGS = 20;
  private static final int MOST_PIECES_IN_A_FLUSH = 8;

  /** A step that only seals must be worth its commit. */
  private static final int SEALS_PER_TTL = 16;

  /** A step that is due, and gives the manifest after it. */
  record Due(
      Supplier<CompletableFuture<Manifest>> start, boolean onlyFreesRoom, boolean holdsUpExpiry) {}

  private record Step(StoredRollup rollup, BucketWork work) {}

  private final ColumnarEngine.Resources resources;
  private final Scanner scanner;
  private final KeyRange range;
  private final RegionObjects folder;
  private final BooleanSupplier masksMustGo;

  /** By rollup, the buckets whose aggregates fail, as on an overflow. They stay stale. */
  private final Map<Integer, TimeSet> failing = new ConcurrentHashMap<>();

  private final Map<Integer, String> errors = new ConcurrentHashMap<>();
  private long retryAt = Long.MIN_VALUE;
  private volatile @Nullable RunRewriter rewriter;
  private volatile @Nullable Step step;

  /** By view, the work on a bucket that goes on although its step was interrupted. */
  private final Map<Rollup.Contents, BucketWork> interrupted = new ConcurrentHashMap<>();

  private volatile boolean isStopped;

  /** Steps shrink while they are being stopped, so that a slow view still gets on. */
  private final AtomicInteger halvings = new AtomicInteger();

  RollupKeeper(
      ColumnarEngine.Resources resources,
      Scanner scanner,
      KeyRange range,
      RegionObjects folder,
      BooleanSupplier masksMustGo) {
    this.masksMustGo = masksMustGo;
    this.resources = resources;
    this.scanner = scanner;
    this.range = range;
    this.folder = folder;
  }

  /** Returns the schema by which rewrites delete raw rows. It spares those of unsealed buckets. */
  static TableSchema sparingUnsealed(TableSchema schema, Manifest manifest, long nowNanos) {
    TableSchema spared = schema;
    for (Rollup rollup : schema.allRollups()) {
      spared =
          sparing(spared, StoredRollup.in(manifest, rollup.contents()).sealedBefore(), nowNanos);
    }
    return spared;
  }

  private static TableSchema sparing(TableSchema schema, long from, long nowNanos) {
    if (from >= schema.oldestLiveTime(nowNanos)) {
      return schema;
    }
    boolean isEndless = schema.ttlNanos() == 0 || (from < nowNanos && nowNanos - from < 0);
    return schema.withExpiry(
        isEndless ? 0 : Math.max(schema.ttlNanos(), nowNanos - from),
        Math.min(schema.expiredBefore(), from));
  }

  /** No bucket is sealed while it, or an earlier one, has unflushed rows. */
  static boolean waitsForFlushOf(
      List<UnflushedRows> unflushed, TableSchema schema, Manifest manifest, long nowNanos) {
    long oldestLive = schema.oldestLiveTime(nowNanos);
    return !schema.allRollups().isEmpty()
        && unflushed.stream()
            .anyMatch(
                rows -> ExpiredRoom.growsBetween(manifest, rows.extent().minTime(), oldestLive));
  }

  /** Returns a manifest in which the buckets of newly flushed rows are stale. */
  Manifest afterFlush(Manifest manifest, List<UnflushedRows> flushed) {
    var all = new Selection(range, Long.MIN_VALUE, Long.MAX_VALUE, new int[0], TagMatcher.ANY);
    discardIf((view, work) ->
        overlap(
            work.bucket(),
            StaleBuckets.afterWrites(StoredRollup.in(Manifest.EMPTY, view), flushed, all).stale()));
    return manifest.withEachRollup(each -> StaleBuckets.afterWrites(each, flushed, all));
  }

  /**
   * Notes that a correction has changed the rows at some times, and so may have cured a failure.
   */
  void corrected(TimeSet changed) {
    discardIf((_, work) -> overlap(work.bucket(), changed));
    retryFailed();
  }

  private static boolean overlap(TimeSet bucket, TimeSet times) {
    return !times.within(bucket.first(), bucket.last()).isEmpty();
  }

  /** Ends all work for other views than these. */
  void keepOnly(List<Rollup> views) {
    Predicate<Rollup.Contents> isGone =
        view -> views.stream().noneMatch(each -> each.contents().equals(view));
    Step current = step;
    if (current != null
        && !current.rollup.isOfMinutes()
        && isGone.test(current.rollup.contents())) {
      current.work.stop();
    }
    discardIf((view, _) -> isGone.test(view));
  }

  private void discardIf(BiPredicate<Rollup.Contents, BucketWork> isUseless) {
    interrupted.forEach((view, work) -> {
      if (isUseless.test(view, work) && interrupted.remove(view, work)) {
        work.close();
      }
    });
  }

  /** Completes once the interrupted steps compute nothing any more. */
  CompletableFuture<?> idle() {
    return CompletableFuture.allOf(
        interrupted.values().stream().map(BucketWork::idle).toArray(CompletableFuture<?>[]::new));
  }

  static boolean differ(TableSchema schema, Manifest manifest) {
    return !manifest.rollups().stream()
        .filter(each -> !each.isOfMinutes())
        .map(StoredRollup::contents)
        .toList()
        .equals(schema.allRollups().stream().map(Rollup::contents).toList());
  }

  /**
   * Returns the next step, or null if none is due.
   *
   * @param sealableBefore no earlier row can be written or corrected any more
   */
  @Nullable Due nextStep(Manifest manifest, RegionStore.Upkeep upkeep, long sealableBefore) {
    TableSchema schema = upkeep.kept();
    TableSchema shown = upkeep.shown();
    long nowNanos = upkeep.nowNanos();
    isStopped = false;
    if (nowNanos >= retryAt) {
      retryFailed();
      retryAt = nowNanos + RETRY_NANOS;
    }
    long sealable = Math.min(sealableBefore, schema.oldestLiveTime(nowNanos));
    List<StoredRollup> all = new ArrayList<>();
    for (Rollup rollup : schema.allRollups()) {
      long wantedFrom =
          new ViewExpiry(shown, shown.allRollups().get(all.size())).visibleFrom(nowNanos);
      all.add(
          StoredRollup.in(manifest, rollup.contents())
              .expiredBefore(new ViewExpiry(schema, rollup).visibleFrom(nowNanos))
              .regainedFrom(wantedFrom, manifest));
    }
    Supplier<Manifest> outcome =
        () ->
            manifest
                .withRollups(all)
                .withEachRollup(each -> each.sealedUpTo(sealable))
                .withRollupOfMinutes(manifest.rollupOfMinutes());
    // It comes first, since it needs the least room.
    if (sealingFreesRoom(manifest, all, sealable)) {
      return new Due(() -> completedFuture(outcome.get()), true, false);
    }
    // Full disks refuse the other views' steps, which must not take these ones' turns.
    List<Integer> urgentFirst =
        IntStream.range(0, all.size())
            .boxed()
            .sorted(
                Comparator.comparing(i -> !holdsUpExpiry(manifest, all.get(i), sealable, nowNanos)))
            .toList();
    Due first = null;
    for (int position : urgentFirst) {
      StoredRollup stored = all.get(position);
      TableSchema table =
          sparing(
              RollupQuery.tableOf(schema, schema.allRollups().get(position)),
              stored.keptFrom(),
              nowNanos);
      var work = new Work(manifest, schema, stored, table, nowNanos, upkeep.workers());
      Function<StoredRollup, Manifest> after =
          changed -> {
            all.set(position, changed);
            return outcome.get();
          };
      RewritePlan compaction = work.compaction();
      if (compaction != null && (compaction.onlyDropsObjects() || compaction.trimsObjects())) {
        return new Due(() -> work.compact(compaction).thenApply(after), true, false);
      }
      var next = first == null ? work.next(upkeep.full(), compaction) : null;
      if (next != null) {
        boolean isAwaited = holdsUpExpiry(manifest, stored, sealable, nowNanos);
        first = new Due(() -> next.get().thenApply(after), false, isAwaited);
      }
    }
    if (first != null) {
      return first;
    }
    boolean isDue =
        differ(schema, manifest)
            || all.stream()
                .anyMatch(each -> {
                  long next = each.sealedUpTo(sealable).sealedBefore();
                  return next > manifest.minTime()
                      && (double) next - each.sealedBefore()
                          > (upkeep.full() ? 0 : (double) schema.ttlNanos() / SEALS_PER_TTL);
                });
    return isDue ? new Due(() -> completedFuture(outcome.get()), false, false) : null;
  }

  private boolean holdsUpExpiry(
      Manifest manifest, StoredRollup rollup, long sealable, long nowNanos) {
    TimeSet due = settledStaleTimes(rollup, nowNanos);
    return !due.isEmpty()
        && !failing.containsKey(rollup.contents().id())
        && ExpiredRoom.growsBetween(manifest, due.first(), sealable);
  }

  private static boolean sealingFreesRoom(
      Manifest manifest, List<StoredRollup> all, long sealable) {
    long sealed = Long.MAX_VALUE;
    long next = Long.MAX_VALUE;
    for (StoredRollup each : all) {
      sealed = Math.min(sealed, each.sealedBefore());
      next = Math.min(next, each.sealedUpTo(sealable).sealedBefore());
    }
    return ExpiredRoom.growsBetween(manifest, sealed, next);
  }

  /** Returns the stale buckets that are unlikely to get more rows. */
  private static TimeSet settledStaleTimes(StoredRollup rollup, long nowNanos) {
    long wait = Math.min(LONGEST_WAIT_NANOS, rollup.query().bucket().width());
    return rollup.stale().within(Long.MIN_VALUE, rollup.query().bucketStart(nowNanos - wait) - 1);
  }

  /**
   * Adds a step of the {@link MinuteRollup} to a flush's manifest, if one is due. It never fails,
   * since a flush is whole without it.
   *
   * @param flushed has the same rows as the manifest, and the totals in memory
   */
  CompletableFuture<Manifest> withMinutes(
      Manifest manifest, RegionView flushed, TableSchema schema, long nowNanos, boolean hasPrimer) {
    StoredRollup due =
        MinuteRollup.due(manifest, requireNonNull(flushed.stamp().minutes()), schema, nowNanos);
    if (due == null) {
      return completedFuture(manifest);
    }
    isStopped = false;
    CompletableFuture<StoredRollup> stored = completedFuture(due);
    for (int piece = 0; piece < MOST_PIECES_IN_A_FLUSH; piece++) {
      stored =
          stored.thenCompose(rollup ->
              new Work(manifest, schema, rollup, schema, nowNanos, resources.workers())
                  .refreshBlock(flushed, MinuteRollup.lastTimeToStore(nowNanos, hasPrimer)));
    }
    return stored.handle(
        (rollup, failure) -> failure == null ? manifest.withRollupOfMinutes(rollup) : manifest);
  }

  RollupProgress progressOf(Rollup rollup, Manifest manifest, long nowNanos) {
    StoredRollup stored = StoredRollup.in(manifest, rollup.contents());
    TimeSet due = settledStaleTimes(stored, nowNanos);
    long rows = 0;
    long staleRows = 0;
    for (StoredObject object : manifest.objects()) {
      Extent extent = object.extent();
      double share =
          due.within(extent.minTime(), extent.maxTime()).nanos()
              / TimeSet.of(extent.minTime(), extent.maxTime()).nanos();
      rows += extent.rowCount();
      staleRows += (long) Math.ceil(share * extent.rowCount());
    }
    long bytes =
        stored.buckets().objects().stream().mapToLong(each -> each.summary().bytes()).sum();
    TimeSet failed = failing.get(rollup.id());
    return new RollupProgress(
        rollup.id(),
        rows,
        staleRows,
        bytes,
        failed == null ? null : failed.first(),
        errors.get(rollup.id()));
  }

  private void retryFailed() {
    failing.clear();
    errors.clear();
  }

  /** Makes the step that is under way fail soon. */
  void stop() {
    isStopped = true;
    Stream.ofNullable(rewriter).forEach(RunRewriter::stop);
    Stream.ofNullable(step).forEach(current -> current.work.interrupt());
  }

  /** The upkeep of one rollup. */
  private final class Work {
    private final Manifest manifest;
    private final TableSchema schema;
    private final StoredRollup stored;
    private final TableSchema table;
    private final long nowNanos;
    private final Executor workers;

    Work(
        Manifest manifest,
        TableSchema schema,
        StoredRollup stored,
        TableSchema table,
        long nowNanos,
        Executor workers) {
      this.workers = workers;
      this.manifest = manifest;
      this.schema = schema;
      this.stored = stored;
      this.table = table;
      this.nowNanos = nowNanos;
    }

    @Nullable Supplier<CompletableFuture<StoredRollup>> next(
        boolean full, @Nullable RewritePlan compaction) {
      TimeSet due =
          (full ? stored.stale() : settledStaleTimes(stored, nowNanos))
              .minus(failing.getOrDefault(stored.contents().id(), TimeSet.NONE));
      discardIf(
          (view, work) -> view.equals(stored.contents()) && !work.bucket().minus(due).isEmpty());
      if (!due.isEmpty()) {
        var rows = new RegionView(range, RegionView.Stamp.NONE, manifest, List.of());
        BucketWork begun = interrupted.get(stored.contents());
        TimeSet times = begun == null ? due : begun.bucket();
        return () -> refresh(new StaleBuckets(rows, stored, range, times));
      }
      return compaction == null ? null : () -> compact(compaction);
    }

    @Nullable RewritePlan compaction() {
      return new CompactionPolicy(
              range, stored.buckets(), table, nowNanos, MOST_RUNS, 0, masksMustGo.getAsBoolean())
          .plan(false);
    }

    CompletableFuture<StoredRollup> compact(RewritePlan plan) {
      return write(plan, Effort.THOROUGH)
          .thenApply(objects -> stored.withBuckets(plan.manifestWith(objects)));
    }

    CompletableFuture<StoredRollup> refreshBlock(RegionView rows, long end) {
      if (MinuteRollup.staleTimes(stored, end).isEmpty()) {
        return completedFuture(stored);
      }
      return onWorker(work -> {
        StaleBuckets block = MinuteRollup.nextBlock(rows, stored, end, mostRows(work));
        return store(block, work)
            .thenApply(objects -> stored.refreshed(block.times(), objects, nowNanos));
      });
    }

    private CompletableFuture<StoredRollup> refresh(StaleBuckets due) {
      return onWorker(work -> refreshOldest(due, work))
          .whenComplete((_, _) ->
              halvings.updateAndGet(n -> Math.clamp(n + (isStopped ? 2L : -1L), 0, MOST_HALVINGS)));
    }

    private CompletableFuture<StoredRollup> onWorker(
        Function<BucketWork, CompletableFuture<StoredRollup>> task) {
      BucketWork work =
          requireNonNullElseGet(
              interrupted.remove(stored.contents()),
              () -> new BucketWork(resources.allot(workers, resources.scanMemory().open(""))));
      step = new Step(stored, work);
      if (isStopped) {
        stop();
      }
      return completedFuture(work)
          .thenComposeAsync(task, workers)
          .whenComplete((_, failure) -> {
            step = null;
            if (failure != null && isStopped && work.canGoOn()) {
              interrupted.put(stored.contents(), work);
            } else {
              work.close();
            }
          });
    }

    /** The oldest come first, since their rows are the next to expire. */
    private CompletableFuture<StoredRollup> refreshOldest(StaleBuckets due, BucketWork work) {
      if (due.isOneBucket()) {
        work.persistFor(due.times());
      } else if (!due.fitsIn(mostRows(work) >> halvings.get())) {
        return refreshOldest(due.halves().getFirst(), work);
      }
      return store(due, work)
          .thenApply(objects -> stored.refreshed(due.times(), objects, nowNanos))
          .exceptionallyCompose(failure -> {
            TallowException error = TallowException.of(failure);
            if (error.code().httpStatus() >= 500) {
              return failedFuture(failure);
            }
            work.forgetPieces();
            return due.isOneBucket()
                ? failedFuture(giveUp(due.times(), error))
                : refresh(due.halves().getFirst());
          });
    }

    private TallowException giveUp(TimeSet bucket, TallowException cause) {
      errors.putIfAbsent(stored.contents().id(), String.valueOf(cause.getMessage()));
      failing.merge(stored.contents().id(), bucket, TimeSet::plus);
      return new TallowException(
          cause.code(),
          "materialized view \"%s\" cannot compute its bucket at %s, so rows from then on are not deleted when they expire: %s"
              .formatted(
                  table.allRollups().getFirst().name(),
                  Instant.EPOCH.plusNanos(bucket.first()),
                  cause.getMessage()));
    }

    private long mostRows(BucketWork work) {
      return StaleBuckets.mostRows(stored.query().aggregates().size(), work.allotment);
    }

    private CompletableFuture<List<StoredObject>> store(StaleBuckets due, BucketWork work) {
      return due.cutByKey(mostRows(work), workers)
          .thenCompose(pieces -> Futures.inLanes(pieces, 1, (_, piece) -> storePiece(piece, work)))
          .thenApply(objects -> objects.stream().flatMap(List::stream).toList());
    }

    private CompletableFuture<List<StoredObject>> storePiece(StaleBuckets piece, BucketWork work) {
      ScanPlan allSeries =
          ScanPlan.of(
                  schema,
                  Long.MIN_VALUE,
                  Long.MAX_VALUE,
                  List.of(),
                  null,
                  null,
                  ScanPlan.RawRows.inOnePage(List.of()))
              .withoutSeriesOfLostTags(schema);
      int firstId = stored.contents().id();
      int[] columnIds =
          IntStream.range(firstId, firstId + stored.query().aggregates().size()).toArray();
      var computed =
          work.rowsOf(piece, () -> piece.compute(allSeries, columnIds, scanner, work.allotment));
      if (isStopped) {
        stop();
      }
      return computed
          .thenCompose(rows ->
              write(
                  new RewritePlan(
                      RewritePlan.Kind.CORRECTION,
                      range,
                      Manifest.EMPTY,
                      0,
                      0,
                      List.of(rows),
                      table,
                      nowNanos),
                  Effort.HASTY))
          .whenComplete((_, _) -> work.pieceWritten());
    }

    private CompletableFuture<List<StoredObject>> write(RewritePlan plan, Effort effort) {
      RunRewriter work = RunRewriter.of(resources, folder, plan, effort);
      rewriter = work;
      if (isStopped) {
        stop();
      }
      return work.run(plan);
    }
  }
}
