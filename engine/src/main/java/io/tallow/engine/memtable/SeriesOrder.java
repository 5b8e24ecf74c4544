package io.tallow.engine.memtable;

import io.tallow.engine.series.Selection;
import io.tallow.engine.series.TagMatcher;
import io.tallow.model.bytes.ByteInterner;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongComparator;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The numbers of a memtable's first series, with their keys, in order of key and tag set. */
record SeriesOrder(int[] series, long[] keys, Map<Integer, TagIndex> tagIndexes) {
  /** Fewer are checked in a few microseconds. */
  private static final int FEWEST_INDEXED = 64;

  private static final int MOST_TAG_INDEXES = 3;

  /** Readers make the order and its indexes, so a memtable is charged for them ahead. */
  static final long BYTES_PER_SERIES = Integer.BYTES + Long.BYTES + MOST_TAG_INDEXES * Long.BYTES;

  SeriesOrder(int[] series, long[] keys) {
    this(series, keys, new ConcurrentHashMap<>());
  }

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

  /** Returns the first position whose key is past this one. */
  int firstAfter(long key) {
    return key == Long.MAX_VALUE ? keys.length : firstAtOrAfter(key + 1);
  }

  /** Returns the few ascending positions that may pass the tag filters, or null if any may. */
  int @Nullable [] candidates(Selection selection, ByteInterner.Strings tagSets) {
    TagMatcher tags = selection.tags();
    if (!tags.isSelective() || tagSets.size() < series.length) {
      return null;
    }
    int from = firstAtOrAfter(selection.keys().first());
    int to = firstAfter(selection.keys().last());
    int[] found = null;
    for (int i = 0; found == null && i < tags.otherTagCount() && to - from >= FEWEST_INDEXED; i++) {
      TagIndex index =
          tagIndexes.computeIfAbsent(
              tags.columnId(i),
              id ->
                  tagIndexes.size() < MOST_TAG_INDEXES ? new TagIndex(id, series, tagSets) : null);
      found = index == null ? null : index.positionsOf(tags.hashes(i), from, to);
    }
    return found;
  }

  private SeriesOrder extended(long[] keyOfSeries, ByteInterner.Strings tagSets) {
    long[] addedKeys = Arrays.copyOfRange(keyOfSeries, series.length, tagSets.size());
    long[] added = new long[addedKeys.length];
    Arrays.setAll(added, i -> series.length + i);
    sort(addedKeys, added, tagSets);
    int[] merged = new int[tagSets.size()];
    long[] mergedKeys = new long[merged.length];
    int old = 0;
    for (int i = 0; i < merged.length; i++) {
      int fresh = i - old;
      boolean takeOld =
          fresh == added.length
              || (old < series.length
                  && (keys[old] == addedKeys[fresh]
                      ? tagSets.compare(series[old], (int) added[fresh]) < 0
                      : keys[old] < addedKeys[fresh]));
      mergedKeys[i] = takeOld ? keys[old] : addedKeys[fresh];
      merged[i] = takeOld ? series[old++] : (int) added[fresh];
    }
    return new SeriesOrder(merged, mergedKeys);
  }

  /** Sorts by key without a look at the series, and then only those that share a key by tags. */
  private static void sort(long[] keys, long[] numbers, ByteInterner.Strings tagSets) {
    LongArrays.radixSort(keys, numbers);
    LongComparator byTags = (one, other) -> tagSets.compare((int) one, (int) other);
    for (int from = 0, to = 1; from < keys.length; from = to++) {
      while (to < keys.length && keys[to] == keys[from]) {
        to++;
      }
      if (to - from > 1) {
        LongArrays.unstableSort(numbers, from, to, byTags);
      }
    }
  }
}
