package io.tallow.engine.scan;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.engine.correction.NewRows;
import io.tallow.engine.object.StoredObject;
import io.tallow.engine.object.StoredRollup;
import io.tallow.engine.series.Extent;
import io.tallow.engine.series.Selection;
import io.tallow.engine.series.SeriesMerger;
import io.tallow.engine.series.SeriesSource;
import io.tallow.engine.series.TagMatcher;
import io.tallow.engine.series.TimeSet;
import io.tallow.engine.series.UnflushedRows;
import io.tallow.model.KeyRange;
import io.tallow.model.Rollup;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.ValueType;
import io.tallow.model.memory.MemoryBudget.Reservation;
import io.tallow.model.memory.Scratch;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.RollupQuery;
import io.tallow.model.scan.Samples;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResults;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/**
 * Some of a rollup's buckets that must be computed from a view's rows, for a reader or to be
 * stored.
 */
public record StaleBuckets(RegionView view, StoredRollup rollup, KeyRange keys, TimeSet times) {
  /** A value is held as a state that grows and is merged, as a result, and as a cell of a row. */
  private static final long BYTES_PER_VALUE = 512;

  private static final long FEWEST_VALUES = 4096;

  /** Reading so many rows takes about as long as one bucket may. This bounds a piece's time. */
  private static final double ROWS_PER_BUCKET = 128;

  /**
   * Unflushed rows that span fewer buckets than this, or have more rows a bucket, are taken to
   * reach all of them.
   */
  private static final int FEW_BUCKETS = 3;

  /** Returns a rollup with the buckets of some memtables' selected rows stale too. */
  public static StoredRollup afterWrites(
      StoredRollup rollup, List<UnflushedRows> memtables, Selection rows) {
    RollupQuery query = rollup.query();
    Set<TimeSet.Range> written = new HashSet<>();
    List<SeriesSource> scattered = new ArrayList<>();
    for (UnflushedRows memtable : memtables) {
      Extent extent = memtable.extent();
      double buckets = nanosIn(extent.minTime(), extent.maxTime()) / query.bucket().width();
      if (buckets
          < Math.max(
              FEW_BUCKETS, (double) extent.rowCount() / extent.seriesCount() / FEW_BUCKETS)) {
        written.add(new TimeSet.Range(extent.minTime(), extent.maxTime()));
      } else if (rows.overlaps(extent)) {
        scattered.add(memtable.open(rows, Scratch::charge));
      }
    }
    for (SeriesMerger series = new SeriesMerger(rows, scattered); series.nextSeries(); ) {
      while (series.nextWindow()) {
        addBuckets(series.rowTimes(), query, written);
      }
    }
    return rollup.staleAt(TimeSet.unionOf(written.stream()));
  }

  /** Adds each run of consecutive buckets that have rows. */
  private static void addBuckets(Samples rows, RollupQuery query, Set<TimeSet.Range> ranges) {
    for (int row = 0; row < rows.size; ) {
      long first = query.bucketStart(rows.times[row]);
      long last;
      do {
        last = query.bucketEnd(rows.times[row]);
        row = rows.firstAfter(last);
      } while (row < rows.size && query.bucketStart(rows.times[row]) == last + 1);
      ranges.add(new TimeSet.Range(first, last));
    }
  }

  /** Returns a view's rollup, in which the buckets of a plan's unflushed rows are stale. */
  static StoredRollup rollupOf(
      RegionView view, Rollup.Contents contents, ScanPlan plan, KeyRange keys) {
    StoredRollup stored =
        StoredRollup.in(view.manifest(), contents).regainedFrom(plan.minTime(), view.manifest());
    var rows =
        new Selection(
            keys,
            stored.query().bucketStart(plan.minTime()),
            stored.query().bucketEnd(plan.maxTime()),
            new int[0],
            new TagMatcher(plan.tagFilters(), plan.table()));
    return afterWrites(stored, view.memtables(), rows);
  }

  /** Returns how many rows of so many values can be computed at once. */
  public static long mostRows(int values, Allotment allotment) {
    return Math.max(
        1,
        Math.min(
                Math.max(FEWEST_VALUES, allotment.pieceBytes() / Long.BYTES),
                allotment.memory().largest() / BYTES_PER_VALUE)
            / (values + 2));
  }

  /**
   * Estimates how many rows these buckets have, or more if each takes long to compute. A source
   * counts whole however few of its keys are wanted, since one farm may have all of its series.
   */
  double size() {
    return Stream.concat(
            view.manifest().objects().stream().map(StoredObject::extent),
            view.memtables().stream().map(UnflushedRows::extent))
        .mapToDouble(this::sizeIn)
        .sum();
  }

  private double sizeIn(Extent source) {
    if (!keys.overlaps(source.keys())
        || source.minTime() > times.last()
        || source.maxTime() < times.first()) {
      return 0;
    }
    RollupQuery query = rollup.query();
    long first = query.bucketStart(source.minTime());
    long last = query.bucketEnd(source.maxTime());
    double nanos =
        times.within(first, last).ranges().stream()
            .mapToDouble(each -> nanosIn(each.first(), each.last()))
            .sum();
    double rows =
        Math.min((double) source.rowCount(), source.seriesCount() * nanos / query.bucket().width());
    double read = source.rowCount() * nanos / nanosIn(first, last);
    return Math.max(rows, read / ROWS_PER_BUCKET);
  }

  private static double nanosIn(long first, long last) {
    return 2.0 * ((last - first) >>> 1) + 1;
  }

  public boolean isOneBucket() {
    return rollup.query().bucketEnd(times.first()) >= times.last();
  }

  public boolean fitsIn(long mostRows) {
    return size() <= (double) mostRows;
  }

  /** Cuts it by key into pieces that fit, unless they have only one key. */
  public CompletableFuture<List<StaleBuckets>> cutByKey(long mostRows, Executor turns) {
    if (fitsIn(mostRows) || keys.first() == keys.last()) {
      return completedFuture(List.of(this));
    }
    var rows = new Selection(keys, times.first(), times.last(), new int[0], TagMatcher.ANY);
    return KeyCuts.of(view, rows, this::sizeIn, mostRows, turns)
        .thenApply(ranges ->
            ranges.stream().map(range -> new StaleBuckets(view, rollup, range, times)).toList());
  }

  /** Cuts it by time. It must have several buckets. */
  public List<StaleBuckets> halves() {
    long lastStart = rollup.query().bucketStart(times.last());
    long cut = rollup.query().bucketEnd(times.first() + ((lastStart - 1 - times.first()) >>> 1));
    return List.of(
        new StaleBuckets(view, rollup, keys, times.within(Long.MIN_VALUE, cut)),
        new StaleBuckets(view, rollup, keys, times.within(cut + 1, Long.MAX_VALUE)));
  }

  /**
   * Computes the buckets. Their memory stays charged.
   *
   * @param series gives the table and the conditions on tags
   * @param columnIds the aggregates that are wanted
   */
  public CompletableFuture<UnflushedRows> compute(
      ScanPlan series, int[] columnIds, Scanner scanner, Allotment allotment) {
    ScanPlan all = groupsOf(series, columnIds);
    var raw = List.of(view.within(keys));
    NewRows rows = new NewRows(all.table().firstTagId(), allotment.nanoClock().getAsLong());
    Reservation memory = allotment.memory();
    long before = memory.held();
    CompletableFuture<?> done = completedFuture(rows);
    for (TimeSet.Range range :
        times.within(rollup.contents().firstTime(), Long.MAX_VALUE).ranges()) {
      ScanPlan plan = all.within(range.first(), range.last());
      done =
          done.thenCompose(_ -> scanner.scan(plan, raw, allotment))
              .thenAcceptAsync(
                  found -> {
                    var _ =
                        Scratch.during(
                            memory,
                            () -> {
                              rows.addAll(
                                  ScanResults.finish(plan, List.of(found)),
                                  plan.table().tagIds(),
                                  columnIds);
                              return rows;
                            });
                    memory.release(memory.held() - before);
                    memory.charge(rows.heapBytes());
                  },
                  allotment.turns());
    }
    return done.thenApply(_ -> rows.finish());
  }

  private ScanPlan groupsOf(ScanPlan series, int[] columnIds) {
    RollupQuery query = rollup.query();
    List<Expression> groupKeys = new ArrayList<>();
    series.table().tagIds().forEach(id -> groupKeys.add(new Expression.Column(id, ValueType.TEXT)));
    groupKeys.add(query.storedTimeFrom(times.first()));
    List<Aggregate> aggregates =
        Arrays.stream(columnIds)
            .mapToObj(id -> query.aggregates().get(id - rollup.contents().id()))
            .toList();
    return new ScanPlan(
            series.table(),
            Long.MIN_VALUE,
            Long.MAX_VALUE,
            series.tagFilters(),
            series.seriesFilter(),
            query.filter(),
            new ScanPlan.Groups(groupKeys, aggregates, Integer.MAX_VALUE),
            null)
        .reading(null);
  }

  /**
   * Returns a view of the rollup in which these buckets have the given rows, in place of their
   * stored ones.
   */
  RegionView viewWith(List<UnflushedRows> computed) {
    return new RegionView(
        keys,
        RegionView.Stamp.NONE,
        rollup.bucketsWithout(times, 0),
        computed.stream().filter(each -> each.extent().rowCount() > 0).toList());
  }
}
