package io.tallow.engine.memtable;

import io.tallow.model.scan.Samples;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** The addresses of one series' rows, by time and among equal times by arrival. */
final class SeriesRows {
  private static final int INSERTION_MOVES_PER_ROW = 128;

  final Samples times = new Samples(Samples.Holds.ONLY_TIMES);
  int[] addresses = {};

  private final MemtableView view;
  private boolean uniform;
  private boolean leftOutOlder;

  SeriesRows(MemtableView view) {
    this.view = view;
  }

  /** Tells whether all rows have one shape, in which case no two have the same time. */
  boolean isUniform() {
    return uniform;
  }

  /** Tells whether collecting from an earlier time could find more. */
  boolean leftOutOlder() {
    return leftOutOlder;
  }

  void collect(int series, long minTime, long maxTime) {
    int count = 0;
    int firstShape = 0;
    boolean inOrder = true;
    uniform = true;
    leftOutOlder = false;
    for (int address = view.head(series); address != RowArena.NONE; ) {
      byte[] page = view.page(address);
      int row = RowArena.offset(address);
      long time = RowArena.time(page, row);
      if (time >= minTime && time <= maxTime) {
        if (count == addresses.length) {
          times.reserve(Math.max(16, count * 2));
          addresses = Arrays.copyOf(addresses, times.times.length);
        }
        firstShape = count == 0 ? RowArena.shape(page, row) : firstShape;
        uniform &= RowArena.shape(page, row) == firstShape;
        inOrder &= count == 0 || time < times.times[count - 1];
        times.times[count] = time;
        addresses[count++] = address;
      }
      leftOutOlder |= time <= minTime;
      boolean restIsOlder = time <= minTime && RowArena.isLatest(page, row);
      address = restIsOlder ? RowArena.NONE : RowArena.previous(page, row);
    }
    times.size = count;
    for (int i = 0; i < count / 2; i++) {
      swap(i, count - 1 - i);
    }
    if (!inOrder) {
      sort(times.times, count);
    }
    if (!inOrder && uniform) {
      dropReplaced(times.times, count);
    }
  }

  /** Rows are nearly in order, unless they come from a shuffled backfill. */
  private void sort(long[] time, int count) {
    long movesLeft = (long) count * INSERTION_MOVES_PER_ROW;
    for (int i = 1; i < count && movesLeft >= 0; i++) {
      if (time[i] < time[i - 1]) {
        movesLeft -= moveBack(time, i);
      }
    }
    if (movesLeft < 0) {
      it.unimi.dsi.fastutil.Arrays.quickSort(0, count, this::compare, this::swap);
    }
  }

  /** Moves a late row to its place among the sorted ones before it, and returns how far. */
  private int moveBack(long[] time, int late) {
    long lateTime = time[late];
    int lateAddress = addresses[late];
    int found = Arrays.binarySearch(time, 0, late, lateTime);
    int place = found < 0 ? ~found : found;
    while (time[place] == lateTime) {
      place++;
    }
    System.arraycopy(time, place, time, place + 1, late - place);
    System.arraycopy(addresses, place, addresses, place + 1, late - place);
    time[place] = lateTime;
    addresses[place] = lateAddress;
    return late - place;
  }

  /** A row replaces an earlier one of its time and shape whole. */
  private void dropReplaced(long[] time, int count) {
    int last = 0;
    for (int i = 1; i < count; i++) {
      last += time[i] != time[last] ? 1 : 0;
      time[last] = time[i];
      addresses[last] = addresses[i];
    }
    times.size = last + 1;
  }

  private int compare(int one, int other) {
    int byTime = Long.compare(times.times[one], times.times[other]);
    return byTime != 0 ? byTime : Integer.compare(addresses[one], addresses[other]);
  }

  private void swap(int one, int other) {
    LongArrays.swap(times.times, one, other);
    IntArrays.swap(addresses, one, other);
  }
}
