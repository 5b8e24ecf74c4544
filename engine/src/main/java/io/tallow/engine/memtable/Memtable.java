package io.tallow.engine.memtable;

import io.tallow.engine.series.Extent;
import io.tallow.model.batch.RowBatchReader;
import io.tallow.model.batch.SeriesKey;
import io.tallow.model.bytes.ByteInterner;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * Recent rows, chained by series in order of arrival. Applying a row costs one look-up and one copy
 * however wide it is; sorting, merging and decoding are left to readers, on other threads.
 */
public final class Memtable {
  static final VarHandle HEADS = MethodHandles.arrayElementVarHandle(int[].class);

  private final RowArena arena = new RowArena();
  private final SeriesOrder.Cache order = new SeriesOrder.Cache();
  private final SeriesKey seriesKey = new SeriesKey();
  private final ByteInterner tagSets;
  private final ByteInterner shapes;
  private long[] keys = new long[4];
  private long[] latestTimes = new long[4];
  private int[] heads = new int[4];
  private int[] shapeOfBatchShape = new int[4];
  private int lastAddress;
  private long rowCount;
  private long minTime = Long.MAX_VALUE;
  private long maxTime = Long.MIN_VALUE;

  /** Takes a seed that keeps writers from choosing tag sets that collide in its hash tables. */
  public Memtable(long seed) {
    tagSets = new ByteInterner(seed);
    shapes = new ByteInterner(seed);
  }

  public void apply(byte[] batch) {
    RowBatchReader rows = new RowBatchReader(batch);
    int batchShapes = 0;
    while (rows.next()) {
      if (rows.shape() == batchShapes) {
        shapeOfBatchShape = IntArrays.grow(shapeOfBatchShape, batchShapes + 1);
        shapeOfBatchShape[batchShapes++] =
            shapes.intern(batch, rows.shapeOffset(), rows.shapeLength());
      }
      int known = tagSets.size();
      int series = tagSets.intern(batch, rows.tagsOffset(), rows.tagsLength());
      if (series == known) {
        addSeries(series, batch, rows);
      }
      append(series, batch, rows);
    }
  }

  private void addSeries(int series, byte[] batch, RowBatchReader row) {
    if (series == keys.length) {
      keys = Arrays.copyOf(keys, series * 2);
      latestTimes = Arrays.copyOf(latestTimes, series * 2);
      heads = Arrays.copyOf(heads, series * 2);
    }
    keys[series] = seriesKey.of(batch, row.tagsOffset(), row.tagsLength(), row.firstTagId());
    latestTimes[series] = Long.MIN_VALUE;
  }

  private void append(int series, byte[] batch, RowBatchReader row) {
    long time = row.time();
    boolean isLatest = time > latestTimes[series];
    if (isLatest) {
      latestTimes[series] = time;
    }
    int shape = shapeOfBatchShape[row.shape()];
    lastAddress =
        arena.append(
            heads[series], shape, isLatest, time, batch, row.cellsOffset(), row.cellsLength());
    HEADS.setRelease(heads, series, lastAddress);
    minTime = Math.min(minTime, time);
    maxTime = Math.max(maxTime, time);
    rowCount++;
  }

  /** Returns the keys of up to {@code count} series, at even steps in order of arrival. */
  public long[] sampleKeys(int count) {
    long[] sample = new long[Math.min(count, tagSets.size())];
    Arrays.setAll(sample, i -> keys[(int) ((long) i * tagSets.size() / sample.length)]);
    return sample;
  }

  public boolean isEmpty() {
    return rowCount == 0;
  }

  public long heapBytes() {
    return isEmpty()
        ? 0
        : arena.heapBytes() + tagSets.heapBytes() + shapes.heapBytes() + 20L * keys.length;
  }

  /** Returns exactly the rows applied so far, for any thread. */
  public MemtableView view() {
    Extent extent =
        new Extent(Long.MIN_VALUE, Long.MAX_VALUE, minTime, maxTime, tagSets.size(), rowCount);
    return new MemtableView(
        arena, lastAddress, heads, keys, tagSets.strings(), shapes.strings(), order, extent);
  }
}
