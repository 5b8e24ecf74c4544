package io.tallow.engine.memtable;

import io.tallow.engine.series.Extent;
import io.tallow.engine.series.UnflushedRows;
import io.tallow.model.batch.RowBatchReader;
import io.tallow.model.bytes.ByteInterner;
import io.tallow.model.expression.Timestamps;
import it.unimi.dsi.fastutil.ints.IntArrays;
import org.jspecify.annotations.Nullable;

/**
 * Recent rows, in {@link Chains} by series. Applying a row costs one look-up and one copy; sorting,
 * merging and decoding are left to readers, on other threads.
 */
public final class Memtable {
  private final Arena arena;
  private final Chains chains;
  private final PagePool pool;
  private final long seed;
  private final int generation;
  private final SeriesDictionary dictionary;
  private final long inheritedBytes;
  private final ByteInterner shapes;
  private int[] shapeOfBatchShape = new int[4];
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
    this(seed, pool, 0, new SeriesDictionary(seed), Chains.Before.NOTHING);
  }

  private Memtable(
      long seed, PagePool pool, int generation, SeriesDictionary dictionary, Chains.Before before) {
    this.pool = pool;
    arena = new Arena(pool);
    chains = new Chains(arena, before);
    this.generation = generation;
    this.seed = seed;
    this.dictionary = dictionary;
    inheritedBytes = dictionary.heapBytes();
    shapes = new ByteInterner(seed);
  }

  /** Returns an empty memtable to take this one's place. This one must take no more rows. */
  public Memtable successor(long mostKeptBytes) {
    boolean seriesRecur =
        chains.seriesCount() * 2L > dictionary.size() && dictionary.heapBytes() <= mostKeptBytes;
    SeriesDictionary next = seriesRecur ? dictionary : new SeriesDictionary(seed);
    int series = Math.max(1, chains.seriesCount());
    var before = new Chains.Before(rowCount / series, arena.rowBytes() / series, next.size());
    return new Memtable(seed, pool, generation + 1, next, before);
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
    chains.startBatch();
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
    return chains.find(series, shapeOfBatchShape[row.shape()], batch, row);
  }

  private void append(int series, byte[] batch, RowBatchReader row) {
    long time = row.time();
    chains.expect(series, dictionary.size());
    chains.append(series, shapeOfBatchShape[row.shape()], batch, row);
    // Most rows share the latest time, and so need no division.
    if (time != maxTime && time > latestTimeWithNanoseconds && time % Timestamps.MICROSECOND != 0) {
      latestTimeWithNanoseconds = time;
    }
    minTime = Math.min(minTime, time);
    maxTime = Math.max(maxTime, time);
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
   * Returns how far the region's writes have got. It grows with each batch, also across memtables.
   */
  public long position() {
    return (long) generation << Integer.SIZE | arena.lastAddress();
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
    long seriesBytes = dictionary.heapBytes() - inheritedBytes + chains.heapBytes();
    return isEmpty() ? 0 : arena.heapBytes() + shapes.heapBytes() + seriesBytes;
  }

  /** Returns exactly the rows applied so far, for any thread. */
  public UnflushedRows view() {
    Extent extent =
        new Extent(
            Long.MIN_VALUE, Long.MAX_VALUE, minTime, maxTime, chains.seriesCount(), rowCount);
    return new MemtableView(arena, chains.heads(), dictionary.view(), shapes.strings(), extent);
  }
}
