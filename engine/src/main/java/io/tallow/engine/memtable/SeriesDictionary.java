package io.tallow.engine.memtable;

import io.tallow.model.batch.RowBatchReader;
import io.tallow.model.batch.SeriesKey;
import io.tallow.model.bytes.ByteInterner;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * Numbers a region's series. It passes from each memtable to the next while most of its series stay
 * active, so that a flush of many short series need not hash and sort them all again.
 */
final class SeriesDictionary {
  private final SeriesKey seriesKey = new SeriesKey();
  private final SeriesOrder.Cache order = new SeriesOrder.Cache();
  private final ByteInterner tagSets;
  private long[] keys = new long[4];

  /** The series so far, for any thread. */
  record View(ByteInterner.Strings tagSets, long[] keys, SeriesOrder.Cache orders) {
    /** Returns the keys of up to {@code count} series, at even steps in order of arrival. */
    long[] sampleKeys(int count) {
      long[] sample = new long[Math.min(count, tagSets.size())];
      Arrays.setAll(sample, i -> keys[(int) ((long) i * tagSets.size() / sample.length)]);
      return sample;
    }

    SeriesOrder order() {
      return orders.covering(keys, tagSets);
    }
  }

  SeriesDictionary(long seed) {
    tagSets = new ByteInterner(seed);
  }

  int size() {
    return tagSets.size();
  }

  /** Returns the number of the series of a batch's current row. */
  int numberOf(byte[] batch, RowBatchReader row) {
    int known = tagSets.size();
    int series = tagSets.intern(batch, row.tagsOffset(), row.tagsLength());
    if (series == known) {
      keys = LongArrays.grow(keys, series + 1);
      keys[series] = seriesKey.of(batch, row.tagsOffset(), row.tagsLength(), row.firstTagId());
    }
    return series;
  }

  long keyOf(int series) {
    return keys[series];
  }

  long heapBytes() {
    return tagSets.heapBytes()
        + (long) Long.BYTES * keys.length
        + SeriesOrder.BYTES_PER_SERIES * size();
  }

  View view() {
    return new View(tagSets.strings(), keys, order);
  }
}
