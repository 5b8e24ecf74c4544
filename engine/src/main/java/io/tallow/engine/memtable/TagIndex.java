package io.tallow.engine.memtable;

import io.tallow.engine.series.TagHash;
import io.tallow.model.batch.SeriesKey;
import io.tallow.model.bytes.ByteInterner;
import io.tallow.model.bytes.ByteSource;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Finds a memtable's series by the value of one tag. It never changes once made. */
final class TagIndex {
  /** A filter that finds more than one series in so many is better checked on each. */
  private static final int FEWEST_PASSED_OVER = 16;

  /** Ascending. The hash of the tag is in the high half, and a position in the order in the low. */
  private final long[] entries;

  /** The order must have no series that the tag sets lack. */
  TagIndex(int columnId, int[] order, ByteInterner.Strings tagSets) {
    TagHash hash = new TagHash();
    ByteSource tags = new ByteSource();
    entries = new long[order.length];
    for (int position = 0; position < order.length; position++) {
      tags.moveTo(tagSets.text(), tagSets.offset(order[position]));
      int length = SeriesKey.findTag(tags, tagSets.length(order[position]), columnId);
      long high = length < 0 ? 0 : hash.of(columnId, tagSets.text(), tags.position(), length);
      entries[position] = high << Integer.SIZE | position;
    }
    LongArrays.radixSort(entries);
  }

  /** Returns the ascending positions that may have one of the values, or null if they are many. */
  int @Nullable [] positionsOf(int[] hashes, int from, int to) {
    int most = (to - from) / FEWEST_PASSED_OVER;
    if (hashes.length > most) {
      return null;
    }
    IntArrayList found = new IntArrayList();
    for (long hash : hashes) {
      int at = Arrays.binarySearch(entries, hash << Integer.SIZE | from);
      for (at = at < 0 ? ~at : at;
          at < entries.length && entries[at] < (hash << Integer.SIZE | to);
          at++) {
        if (found.size() == most) {
          return null;
        }
        found.add((int) entries[at]);
      }
    }
    found.unstableSort(null);
    return found.toIntArray();
  }
}
