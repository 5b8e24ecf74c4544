package io.tallow.engine.memtable;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;

/** Sorts one series' rows, which are nearly in order unless they come from a shuffled backfill. */
final class RowSorter {
  private static final int INSERTION_MOVES_PER_ROW = 16;

  private RowSorter() {}

  /** Sorts by descending time, and among equal times by descending address. */
  static void sortDescending(long[] times, int[] addresses, int count) {
    long movesLeft = (long) count * INSERTION_MOVES_PER_ROW;
    for (int i = 1; i < count && movesLeft >= 0; i++) {
      for (int place = i; place > 0 && times[place - 1] < times[place]; place--) {
        swap(times, addresses, place - 1, place);
        movesLeft--;
      }
    }
    if (movesLeft < 0) {
      it.unimi.dsi.fastutil.Arrays.quickSort(
          0,
          count,
          (one, other) ->
              times[one] != times[other]
                  ? Long.compare(times[other], times[one])
                  : Integer.compare(addresses[other], addresses[one]),
          (one, other) -> swap(times, addresses, one, other));
    }
  }

  private static void swap(long[] times, int[] addresses, int one, int other) {
    LongArrays.swap(times, one, other);
    IntArrays.swap(addresses, one, other);
  }
}
