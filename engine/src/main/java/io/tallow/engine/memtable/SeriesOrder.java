package io.tallow.engine.memtable;

import io.tallow.model.bytes.ByteInterner;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.Arrays;

/** The numbers of a memtable's first series, with their keys, in order of key and tag set. */
record SeriesOrder(int[] series, long[] keys) {
  /** Keeps the longest order so far, so that readers sort each series once between them. */
  static final class Cache {
    private volatile SeriesOrder longest = new SeriesOrder(new int[0], new long[0]);

    SeriesOrder longest() {
      return longest;
    }

    /** Returns an order of at least these series. */
    SeriesOrder covering(long[] keys, ByteInterner.Strings tagSets) {
      SeriesOrder known = longest;
      return known.series.length >= tagSets.size() ? known : extend(keys, tagSets);
    }

    private synchronized SeriesOrder extend(long[] keys, ByteInterner.Strings tagSets) {
      if (longest.series.length < tagSets.size()) {
        longest = longest.extended(keys, tagSets);
      }
      return longest;
    }
  }

  /** Returns the first position whose key is at least this one. */
  int firstAtOrAfter(long key) {
    int found = Arrays.binarySearch(keys, key);
    int position = found < 0 ? ~found : found;
    while (position > 0 && keys[position - 1] == key) {
      position--;
    }
    return position;
  }

  private SeriesOrder extended(long[] keyOfSeries, ByteInterner.Strings tagSets) {
    IntComparator comparator =
        (one, other) ->
            keyOfSeries[one] != keyOfSeries[other]
                ? Long.compare(keyOfSeries[one], keyOfSeries[other])
                : tagSets.compare(one, other);
    int[] added = new int[tagSets.size() - series.length];
    Arrays.setAll(added, i -> series.length + i);
    IntArrays.unstableSort(added, comparator);
    int[] merged = new int[tagSets.size()];
    long[] mergedKeys = new long[merged.length];
    int old = 0;
    for (int i = 0; i < merged.length; i++) {
      int fresh = i - old;
      boolean takeOld =
          fresh == added.length
              || (old < series.length && comparator.compare(series[old], added[fresh]) < 0);
      merged[i] = takeOld ? series[old++] : added[fresh];
      mergedKeys[i] = keyOfSeries[merged[i]];
    }
    return new SeriesOrder(merged, mergedKeys);
  }
}
