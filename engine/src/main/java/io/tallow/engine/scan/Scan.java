package io.tallow.engine.scan;

import io.tallow.engine.object.Manifest;
import io.tallow.engine.series.Selection;
import io.tallow.engine.series.SeriesMerger;
import io.tallow.engine.series.TagMatcher;
import io.tallow.engine.series.ValueRange;
import io.tallow.model.KeyRange;
import io.tallow.model.batch.FieldKind;
import io.tallow.model.memory.MemoryBudget.Reservation;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.model.scan.ScanResults;
import io.tallow.model.scan.ScanStatistics;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** One pass of a plan over some regions: at once if it is small, else spread over the workers. */
final class Scan {
  /** About a third of a millisecond. Handing less to another thread costs more than it frees. */
  private static final long MOST_WORK_ON_CALLER = 64 << 10;

  private static final long LEAST_WORK_PER_WORKER = 48 << 10;
  private static final long PAGE_BYTES = 16 << 20;
  private static final long LONGEST_TEXT = 64 << 10;

  /** A scan that may stop early starts with tiles and slices that are so many times smaller. */
  private static final int SMALL_START = 8;

  private final ScanPlan plan;
  private final ScanColumns columns;
  private final Allotment allotment;
  private final int parallelism;
  private final LatestIndex.Reader lastValues;
  private final Cutter tileCutter;
  private final Cutter sliceCutter;
  private @Nullable SeriesAhead setAside;
  private @Nullable WholeSeriesScan wholeSeries;
  private List<KeyRange> ranges;
  private boolean hasWholeSeries = true;

  /** Whether the tag filters alone would let other series through. */
  private boolean hasOwnKeys;

  Scan(ScanColumns columns, Allotment allotment, int parallelism, LatestIndex latest) {
    this.columns = columns;
    this.allotment = allotment;
    plan = columns.plan;
    ranges = plan.keyRanges(KeyRange.ALL);
    lastValues = latest.reader(plan);
    // The slices that its workers hold at once must leave room for the answer.
    long each = 3 * Math.max(allotment.pieceBytes(), widestRow());
    this.parallelism =
        allotment.sieves() ? 1 : Math.clamp(allotment.memory().largest() / each, 1, parallelism);
    int smaller = columns.order() == Cutter.Order.BY_KEY ? 1 : SMALL_START;
    tileCutter = new Cutter(allotment.pieceBytes() / smaller, columns.order());
    sliceCutter = new Cutter(allotment.pieceBytes() / Math.min(2, smaller), columns.order());
  }

  /** No cut parts a row. */
  private long widestRow() {
    long bytes = 0;
    for (int field : columns.fields) {
      bytes += FieldKind.of(field) == FieldKind.TEXT ? LONGEST_TEXT : 0;
    }
    return bytes;
  }

  /** A scan for one group needs no index, since it stops at the newest values. */
  boolean usesLastValues() {
    return columns.needsOnlyLast() && !columns.hasOneGroup();
  }

  Scan settingAside(SeriesAhead ahead) {
    setAside = ahead;
    return this;
  }

  /** Makes it the first step of another scan, which gets whole series as soon as they are read. */
  Scan feeding(@Nullable WholeSeriesScan later) {
    wholeSeries = later;
    return this;
  }

  /** Tells it that other scans read other times of the same series. */
  Scan overPartsOfSeries() {
    hasWholeSeries = false;
    return this;
  }

  /** Whether a rollup might save it work. Last values have a quicker way. */
  boolean mayUseRollups(List<RegionView> views) {
    if ((wholeSeries != null && !wholeSeries.onlyFilters())
        || !(plan.output() instanceof ScanPlan.Groups)
        || columns.needsOnlyLast()) {
      return false;
    }
    for (RegionView view : views) {
      if (!view.manifest().rollups().isEmpty()) {
        return true;
      }
    }
    return false;
  }

  /** The keys must be ascending, and among the plan's. */
  Scan onlyOver(long[] keys) {
    ranges = Arrays.stream(keys).mapToObj(key -> new KeyRange(key, key)).toList();
    hasOwnKeys = true;
    return this;
  }

  private List<KeyRange> keyRanges(KeyRange within) {
    return within(ranges, within);
  }

  static List<KeyRange> within(List<KeyRange> ranges, KeyRange within) {
    List<KeyRange> cut = new ArrayList<>();
    for (KeyRange range : ranges) {
      if (range.first() <= within.last() && range.last() >= within.first()) {
        cut.add(
            new KeyRange(
                Math.max(range.first(), within.first()), Math.min(range.last(), within.last())));
      }
    }
    return cut;
  }

  CompletableFuture<ScanResult> run(List<RegionView> views) {
    TagMatcher tags = new TagMatcher(plan.tagFilters(), plan.table());
    List<ValueRange> values = ValueRanges.of(columns);
    List<Tile> tiles = new ArrayList<>(views.size());
    long indexBytes = 0;
    boolean isDeep = false;
    for (RegionView view : views) {
      List<KeyRange> wanted = keyRanges(view.range());
      if (!wanted.isEmpty()) {
        KeyRange keys = new KeyRange(wanted.getFirst().first(), wanted.getLast().last());
        Tile tile =
            tileOf(
                view,
                new Selection(keys, plan.minTime(), plan.maxTime(), columns.fields, tags, values));
        tiles.add(tile);
        indexBytes += tile.indexBytes();
        isDeep |= !tile.halves(tileCutter, allotment.pieceBytes()).isEmpty();
      }
    }
    return isDeep || indexBytes > allotment.pieceBytes()
        ? runTiles(tiles, views.size())
        : runSlices(tiles, indexBytes, views.size());
  }

  private Tile tileOf(RegionView view, Selection selection) {
    Tile all = Tile.of(view, view.manifest().objects(), selection);
    if (!columns.needsOnlyLast() || !view.manifest().hasDigestThrough(selection.maxTime())) {
      return all;
    }
    Tile digested = Tile.of(view, view.manifest().objectsWithLastValues(), selection);
    return Manifest.costOf(digested.objects()) < Manifest.costOf(all.objects()) ? digested : all;
  }

  /** Leaves it to each walk to read a tile's indexes when it gets there. */
  private CompletableFuture<ScanResult> runTiles(List<Tile> tiles, int regionCount) {
    if (isPaged() || columns.order() != Cutter.Order.BY_KEY) {
      return walk(List.of(tiles), regionCount, allotment.turns());
    }
    List<Tile> small = new ArrayList<>();
    tiles.forEach(tile -> addHalves(tile, small));
    return walk(divide(small, workersFor(small)), regionCount, allotment.turns());
  }

  /** No cut parts objects that overlap fully, so a tile can be much larger than a usual piece. */
  private int workersFor(List<Tile> tiles) {
    long largestTile = tiles.stream().mapToLong(Tile::indexBytes).max().orElse(0);
    // Each holds a tile and a slice, and a third is left for the answer.
    long each = largestTile + allotment.pieceBytes();
    return Math.clamp(allotment.memory().largest() / 3 * 2 / each, 1, parallelism);
  }

  private boolean isPaged() {
    return isPaged(plan);
  }

  static boolean isPaged(ScanPlan plan) {
    return plan.output() instanceof ScanPlan.RawRows rows && rows.orderToCutBy().isEmpty();
  }

  private void addHalves(Tile tile, List<Tile> small) {
    List<Tile> halves = tile.halves(tileCutter, allotment.pieceBytes());
    if (halves.isEmpty()) {
      small.add(tile);
    }
    halves.forEach(half -> addHalves(half, small));
  }

  /** Reads all indexes first, since slices make more even shares and tell a small scan. */
  private CompletableFuture<ScanResult> runSlices(
      List<Tile> tiles, long indexBytes, int regionCount) {
    CompletableFuture<List<List<Tile.Indexed>>> indexes =
        allotment
            .memory()
            .chargeWhenFree(indexBytes)
            .thenCompose(_ -> {
              List<CompletableFuture<List<Tile.Indexed>>> each = new ArrayList<>(tiles.size());
              tiles.forEach(tile -> each.add(tile.indexes()));
              return Futures.all(each);
            });
    return indexes
        .thenComposeAsync(
            objects -> {
              List<Slice> slices = new ArrayList<>();
              for (int i = 0; i < tiles.size(); i++) {
                slices.addAll(slicesOf(tiles.get(i), objects.get(i)));
              }
              boolean isSmall =
                  workOf(slices) <= MOST_WORK_ON_CALLER
                      && !columns.hasCostlyCalls()
                      && wholeSeries == null
                      && !allotment.sieves();
              return walk(
                  mustKeepOrder(slices) ? List.of(slices) : sharesOf(slices),
                  regionCount,
                  isSmall ? Runnable::run : allotment.turns());
            },
            indexes.isDone() ? Runnable::run : allotment.turns())
        .whenComplete((_, _) -> allotment.memory().release(indexBytes));
  }

  private List<Slice> slicesOf(Tile tile, List<Tile.Indexed> objects) {
    WorkEstimate estimate = WorkEstimate.of(columns);
    List<Slice> slices = new ArrayList<>();
    List<KeyRange> wanted = keyRanges(tile.selection().keys());
    boolean asOne = !hasOwnKeys && wanted.size() > 1 && tile.areDense(wanted.size());
    for (KeyRange keys : asOne ? List.of(tile.selection().keys()) : wanted) {
      slices.addAll(
          Slice.cut(tile.view(), objects, tile.selection().withKeys(keys), sliceCutter, estimate));
    }
    if (columns.needsOnlyLast()) {
      slices.replaceAll(slice -> lastValues.lighten(slice, estimate));
    }
    return slices;
  }

  /** Pages give each series oldest first, and a scan that will soon stop needs no helpers. */
  private boolean mustKeepOrder(List<Slice> slices) {
    return plan.output() instanceof ScanPlan.RawRows rows
        && isPaged()
        && ((rows.limit() <= rows.pageRows() && plan.rowFilter() == null)
            || !ScanColumns.all(slices, columns::spansAllTimes));
  }

  private boolean settlesQuantiles() {
    return hasWholeSeries
        && plan.output() instanceof ScanPlan.Groups groups
        && groups.quantiles() != null;
  }

  private List<List<Slice>> sharesOf(List<Slice> slices) {
    List<List<Slice>> shares = divide(slices, parallelism);
    return settlesQuantiles() ? FirstTagGroups.align(shares) : shares;
  }

  private static long workOf(List<? extends Piece> pieces) {
    long work = 0;
    for (Piece piece : pieces) {
      work += piece.work();
    }
    return work;
  }

  /** Gives each worker consecutive pieces, so that sums do not depend on the workers' timing. */
  private static <T extends Piece> List<List<T>> divide(List<T> pieces, int workers) {
    long work = workOf(pieces);
    int count = Math.clamp(work / LEAST_WORK_PER_WORKER, 1, workers);
    List<List<T>> shares = new ArrayList<>();
    int from = 0;
    long done = 0;
    for (int i = 0; i < pieces.size(); i++) {
      long middle = done + pieces.get(i).work() / 2;
      if (i > from && shares.size() + 1 < count && middle > work / count * (shares.size() + 1)) {
        shares.add(pieces.subList(from, i));
        from = i;
      }
      done += pieces.get(i).work();
    }
    shares.add(pieces.subList(from, pieces.size()));
    return shares;
  }

  private <T extends Piece> CompletableFuture<ScanResult> walk(
      List<List<T>> shares, int regionCount, Executor firstTurn) {
    // Made before any starts, so that no walk is left running if one of them is refused.
    List<Part> parts = new ArrayList<>(shares.size());
    shares.forEach(_ -> parts.add(new Part(collector(shares.size()), ofWholeSeries())));
    parts.getFirst().statistics = new ScanStatistics(regionCount, 0, 0, 0);
    List<CompletableFuture<ScanResult>> results = new ArrayList<>(shares.size());
    for (int i = 0; i < shares.size(); i++) {
      Part part = parts.get(i);
      results.add(
          new SliceWalk(shares.get(i), tileCutter, allotment, true, part)
              .start(firstTurn)
              .thenApply(part::finish));
    }
    return results.size() == 1
        ? results.getFirst()
        : Futures.all(results).thenApply(all -> ScanResults.merge(plan, all));
  }

  /** Last values are few, and a scan for them may read a series twice, so they wait for its end. */
  private @Nullable Collector ofWholeSeries() {
    if (wholeSeries == null || !hasWholeSeries || columns.needsOnlyLast()) {
      return null;
    }
    return plan.output() instanceof ScanPlan.RawRows rows
        ? new WholeRowsCollector(columns, allotment.memory(), rows, wholeSeries.newReducer())
        : ((GroupCollector) collector(1)).handingOnTo(wholeSeries.newReducer());
  }

  private Collector collector(int partCount) {
    Reservation memory = allotment.memory();
    return switch (plan.output()) {
      case ScanPlan.Groups groups when columns.needsOnlyLast() ->
          new LatestCollector(columns, memory, groups, lastValues, setAside);
      case ScanPlan.Groups groups when settlesQuantiles() ->
          new GroupCollector(columns, memory, groups).settlingQuantiles(partCount);
      case ScanPlan.Groups groups -> new GroupCollector(columns, memory, groups);
      case ScanPlan.RawRows rows when rows.orderToCutBy().isEmpty() -> {
        long share = memory.largest() / (allotment.sieves() ? 24 : 12);
        long bytes = wholeSeries == null ? Math.min(PAGE_BYTES, share) : Long.MAX_VALUE;
        yield new PageCollector(
            columns, memory, rows, rows.pageRows() / partCount, bytes / partCount);
      }
      case ScanPlan.RawRows rows -> new TopRowsCollector(columns, memory, rows);
      case ScanPlan.WholeSeries _ -> throw new IllegalArgumentException("it takes two steps");
    };
  }

  /** One worker's share. */
  private final class Part implements SliceWalk.Visitor {
    final Collector collector;
    final @Nullable Collector ofWholeSeries;
    ScanStatistics statistics = ScanStatistics.NONE;

    Part(Collector collector, @Nullable Collector ofWholeSeries) {
      this.collector = collector;
      this.ofWholeSeries = ofWholeSeries;
    }

    ScanResult finish(List<Piece> unvisited) {
      collector.accountForSending();
      return collector.finish(unvisited, statistics);
    }

    @Override
    public List<Slice> slicesOf(Tile tile, List<Tile.Indexed> objects) {
      return Scan.this.slicesOf(tile, objects);
    }

    @Override
    public boolean wants(Selection selection) {
      return collector.wants(selection);
    }

    @Override
    public boolean readsStoredRowsAlone() {
      return columns.needsOnlyLast();
    }

    @Override
    public boolean isFull() {
      return collector.isFull();
    }

    @Override
    public SliceWalk.Progress visit(Slice slice, SeriesMerger series, Turn turn) {
      Collector chosen =
          ofWholeSeries != null && columns.spansAllTimes(slice) ? ofWholeSeries : collector;
      SliceWalk.Progress progress = chosen.addAll(slice, series, turn);
      if (progress != SliceWalk.Progress.PAUSED) {
        statistics = statistics.plus(series.statistics());
      }
      return progress;
    }
  }
}
