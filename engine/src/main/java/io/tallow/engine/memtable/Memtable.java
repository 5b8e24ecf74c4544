package io.tallow.engine.memtable;

import io.tallow.engine.series.Extent;
import io.tallow.engine.series.UnflushedRows;
import io.tallow.model.batch.RowBatchReader;
import io.tallow.model.bytes.ByteInterner;
import io.tallow.model.expression.Timestamps;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Recent rows, chained by series in order of arrival. Applying a row costs one look-up and one copy
 * however wide it is; sorting, merging and decoding are left to readers, on other threads.
 */
public final class Memtable {
  static final VarHandle HEADS = MethodHandles.arrayElementVarHandle(int[].class);
  static final VarHandle TIMES = MethodHandles.arrayElementVarHandle(long[].class);

  /** A collector that resends goes back some seconds, and a search runs on the region's thread. */
  private static final int DEEPEST_SEARCH = 32;

  private final RowArena arena;
  private final PagePool pool;
  private final long seed;
  private final int generation;
  private final SeriesDictionary dictionary;
  private final long inheritedBytes;
  private final ByteInterner shapes;
  private long[] earliestTimes = {};
  private long[] latestTimes = {};
  private int[] heads = {};
  private int[] largestRows = {};
  private int[] shapeOfBatchShape = new int[4];
  private int lastAddress;
  private int seriesCount;
  private long rowCount;
  private long minTime = Long.MAX_VALUE;
  private long maxTime = Long.MIN_VALUE;
  private long latestTimeWithNanoseconds = Long.MIN_VALUE;

  /** Sees each row of a batch just before the memtable takes it. */
  public interface Listener {
    void beforeRow(long seriesKey, int series, byte[] batch, RowBatchReader row);
  }

  /** What a memtable has at a row's series and time. */
  public enum Match {
    NONE,
    /** The last write there gave just the same fields and values. */
    EQUAL,
    OTHER_OR_UNKNOWN
  }

  /** Takes a seed that keeps writers from choosing tag sets that collide in its hash tables. */
  public Memtable(long seed, PagePool pool) {
    this(seed, pool, 0, new SeriesDictionary(seed));
  }

  private Memtable(long seed, PagePool pool, int generation, SeriesDictionary dictionary) {
    this.pool = pool;
    arena = new RowArena(pool);
    this.generation = generation;
    this.seed = seed;
    this.dictionary = dictionary;
    inheritedBytes = dictionary.heapBytes();
    shapes = new ByteInterner(seed);
  }

  /** Returns an empty memtable to take this one's place. This one must take no more rows. */
  public Memtable successor(long mostKeptBytes) {
    boolean seriesRecur =
        seriesCount * 2L > dictionary.size() && dictionary.heapBytes() <= mostKeptBytes;
    return new Memtable(
        seed, pool, generation + 1, seriesRecur ? dictionary : new SeriesDictionary(seed));
  }

  /** Frees its pages for other memtables. Neither it nor any of its views may be used again. */
  public void recycle() {
    arena.recycle();
  }

  public void apply(byte[] batch) {
    apply(batch, null);
  }

  /** Returns the earliest time in the batch. */
  public long apply(byte[] batch, @Nullable Listener listener) {
    long earliest = Long.MAX_VALUE;
    RowBatchReader rows = new RowBatchReader(batch);
    int batchShapes = 0;
    int series = 0;
    while (rows.next()) {
      if (rows.shape() == batchShapes) {
        shapeOfBatchShape = IntArrays.grow(shapeOfBatchShape, batchShapes + 1);
        shapeOfBatchShape[batchShapes++] =
            shapes.intern(batch, rows.shapeOffset(), rows.shapeLength());
      }
      series = rows.repeatsTags() ? series : dictionary.numberOf(batch, rows);
      if (listener != null) {
        listener.beforeRow(dictionary.keyOf(series), series, batch, rows);
      }
      append(series, batch, rows);
      earliest = Math.min(earliest, rows.time());
    }
    return earliest;
  }

  /** Looks for a row's time among the last rows of its series. */
  public Match find(int series, byte[] batch, RowBatchReader row) {
    long time = row.time();
    int address =
        series < heads.length && time <= latestTimes[series] ? heads[series] : RowArena.NONE;
    for (int depth = 0; address != RowArena.NONE && depth < DEEPEST_SEARCH; depth++) {
      byte[] page = RowArena.page(arena.pages(), address);
      int offset = RowArena.offset(address);
      if (RowArena.time(page, offset) == time) {
        int cells = offset + RowArena.CELLS;
        boolean isEqual =
            RowArena.shape(page, offset) == shapeOfBatchShape[row.shape()]
                && Arrays.equals(
                    page,
                    cells,
                    Math.min(page.length, cells + row.cellsLength()),
                    batch,
                    row.cellsOffset(),
                    row.cellsOffset() + row.cellsLength());
        return isEqual ? Match.EQUAL : Match.OTHER_OR_UNKNOWN;
      }
      boolean restIsOlder = RowArena.time(page, offset) < time && RowArena.isLatest(page, offset);
      address = restIsOlder ? RowArena.NONE : RowArena.previous(page, offset);
    }
    return address == RowArena.NONE ? Match.NONE : Match.OTHER_OR_UNKNOWN;
  }

  private void append(int series, byte[] batch, RowBatchReader row) {
    if (series >= heads.length) {
      heads = Arrays.copyOf(heads, Math.max(dictionary.size(), heads.length * 2));
      earliestTimes = Arrays.copyOf(earliestTimes, heads.length);
      latestTimes = Arrays.copyOf(latestTimes, heads.length);
    }
    if (row.cellsLength() > UnflushedRows.ORDINARY_ROW_BYTES) {
      largestRows = IntArrays.grow(largestRows, series + 1);
      largestRows[series] = Math.max(largestRows[series], row.cellsLength());
    }
    long time = row.time();
    int previous = heads[series];
    boolean isLatest = previous == RowArena.NONE || time > latestTimes[series];
    if (isLatest) {
      latestTimes[series] = time;
    }
    if (previous == RowArena.NONE || (!isLatest && time < earliestTimes[series])) {
      TIMES.setOpaque(earliestTimes, series, time);
    }
    int shape = shapeOfBatchShape[row.shape()];
    lastAddress =
        arena.append(previous, shape, isLatest, time, batch, row.cellsOffset(), row.cellsLength());
    HEADS.setRelease(heads, series, lastAddress);
    // Most rows share the latest time, and so need no division.
    if (time != maxTime && time > latestTimeWithNanoseconds && time % Timestamps.MICROSECOND != 0) {
      latestTimeWithNanoseconds = time;
    }
    minTime = Math.min(minTime, time);
    maxTime = Math.max(maxTime, time);
    seriesCount += previous == RowArena.NONE ? 1 : 0;
    rowCount++;
  }

  /** Returns the keys of up to {@code count} series, at even steps in order of arrival. */
  public long[] sampleKeys(int count) {
    return dictionary.view().sampleKeys(count);
  }

  public int knownSeries() {
    return dictionary.size();
  }

  /**
   * Returns how far the region's writes have got. It grows with each row, also across memtables.
   */
  public long position() {
    return (long) generation << Integer.SIZE | lastAddress;
  }

  /** Returns the latest time that is no whole microsecond, or {@code Long.MIN_VALUE}. */
  public long latestTimeWithNanoseconds() {
    return latestTimeWithNanoseconds;
  }

  public long maxTime() {
    return maxTime;
  }

  public boolean isEmpty() {
    return rowCount == 0;
  }

  /** Returns the memory of the series that it took over from its predecessor. */
  public long keptBytes() {
    return inheritedBytes;
  }

  /** Returns the memory that these rows have added. */
  public long heapBytes() {
    long seriesBytes = dictionary.heapBytes() - inheritedBytes + 20L * heads.length;
    return isEmpty() ? 0 : arena.heapBytes() + shapes.heapBytes() + seriesBytes;
  }

  /** Returns exactly the rows applied so far, for any thread. */
  public UnflushedRows view() {
    Extent extent =
        new Extent(Long.MIN_VALUE, Long.MAX_VALUE, minTime, maxTime, seriesCount, rowCount);
    return new MemtableView(
        arena,
        lastAddress,
        heads,
        earliestTimes,
        largestRows,
        dictionary.view(),
        shapes.strings(),
        extent);
  }
}
