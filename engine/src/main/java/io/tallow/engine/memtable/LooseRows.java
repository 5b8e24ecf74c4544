package io.tallow.engine.memtable;

import io.tallow.model.scan.Samples;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.function.LongConsumer;

/** The addresses of one series' loose rows, by time and among equal times by arrival. */
final class LooseRows {
  private static final int INSERTION_MOVES_PER_ROW = 128;

  /** A longer series is collected in stretches of time, each by a walk over its rows. */
  private static final int MOST_ROWS = 256 << 10;

  private static final int MEDIAN_SAMPLE = 255;
  private static final long BYTES_PER_ROW = Long.BYTES + Integer.BYTES;

  final Samples times = new Samples(Samples.Holds.ONLY_TIMES);
  int[] addresses = {};

  private final MemtableView view;
  private final LongConsumer charge;
  private long wholeThrough;
  private boolean leftOutOlder;

  LooseRows(MemtableView view, LongConsumer charge) {
    this.charge = charge;
    this.view = view;
  }

  /** Tells whether collecting from an earlier time could find more. */
  boolean leftOutOlder() {
    return leftOutOlder;
  }

  /** Returns the time after which collecting again could find more. */
  long wholeThrough() {
    return wholeThrough;
  }

  int firstAtOrAfter(long time) {
    int first = times.firstAtOrAfter(time);
    while (first > 0 && times.times[first - 1] == time) {
      first--;
    }
    return first;
  }

  void collect(int series, long minTime, long maxTime) {
    int count = 0;
    boolean inOrder = true;
    leftOutOlder = false;
    wholeThrough = Long.MAX_VALUE;
    for (int address = view.looseHead(series); address != Arena.NONE; ) {
      byte[] page = view.page(address);
      int row = Arena.offset(address);
      long time = LooseRow.time(page, row);
      if (count == addresses.length) {
        count = makeRoom(count);
      }
      if (time >= minTime && time <= Math.min(maxTime, wholeThrough)) {
        inOrder &= count == 0 || time < times.times[count - 1];
        times.times[count] = time;
        addresses[count++] = address;
      }
      leftOutOlder |= time <= minTime;
      boolean restIsOlder = time <= minTime && LooseRow.isLatest(page, row);
      address = restIsOlder ? Arena.NONE : Arena.previous(page, row);
    }
    times.size = count;
    for (int i = 0; i < count / 2; i++) {
      swap(i, count - 1 - i);
    }
    if (!inOrder) {
      sort(times.times, count);
    }
  }

  /** Drops the later half of a long series, or else grows. Returns how many rows are left. */
  private int makeRoom(int count) {
    int kept = count < MOST_ROWS ? count : dropLaterHalf(count);
    if (kept >= count - count / 4) {
      int more = Math.max(16, count);
      if (more > MEDIAN_SAMPLE) {
        charge.accept(more * BYTES_PER_ROW);
      }
      times.reserve(count + more);
      addresses = Arrays.copyOf(addresses, count + more);
    }
    return kept;
  }

  private int dropLaterHalf(int count) {
    long[] sample = new long[MEDIAN_SAMPLE];
    Arrays.setAll(sample, i -> times.times[i * (count / MEDIAN_SAMPLE)]);
    Arrays.sort(sample);
    wholeThrough = sample[MEDIAN_SAMPLE / 2];
    // Any number can tie at the cut. They come newest first, and each replaces the rest of its
    // shape.
    IntSet shapesAtCut = new IntOpenHashSet();
    int kept = 0;
    for (int i = 0; i < count; i++) {
      long time = times.times[i];
      times.times[kept] = time;
      addresses[kept] = addresses[i];
      kept += time < wholeThrough || (time == wholeThrough && shapesAtCut.add(shapeOf(i))) ? 1 : 0;
    }
    return kept;
  }

  private int shapeOf(int index) {
    return LooseRow.shape(view.page(addresses[index]), Arena.offset(addresses[index]));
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

  private int compare(int one, int other) {
    int byTime = Long.compare(times.times[one], times.times[other]);
    return byTime != 0 ? byTime : Integer.compare(addresses[one], addresses[other]);
  }

  private void swap(int one, int other) {
    LongArrays.swap(times.times, one, other);
    IntArrays.swap(addresses, one, other);
  }
}
