package io.tallow.model.scan;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Aggregates of numbers for each of a fixed count of consecutive minutes of one series. They hold
 * the rows from {@link #start} up to {@link #through}, and grow and shrink at the newer end.
 */
public final class MinuteStates implements SeriesSink {
  public static final long MINUTE = TimeUnit.MINUTES.toNanos(1);

  private static final int BYTES_PER_ACCUMULATOR = 64;

  final Accumulator[] accumulators;

  /** For each minute, a bit for each second that may have a row. None is set if it has no rows. */
  final long[] seconds;

  private long start;
  private long through = -1;

  public MinuteStates(List<Aggregate> aggregates, int minutes) {
    seconds = new long[minutes];
    accumulators = new Accumulator[aggregates.size()];
    for (int i = 0; i < accumulators.length; i++) {
      accumulators[i] = Accumulator.of(aggregates.get(i));
      accumulators[i].reserve(minutes);
    }
  }

  /** Returns how many cells a minute has: whether it has rows, and those of each aggregate. */
  public static int widthOf(List<Aggregate> aggregates) {
    return 1 + aggregates.stream().mapToInt(each -> Accumulator.of(each).width).sum();
  }

  /** Copies one cell of each of the first minutes. */
  public void copyCells(int cell, int minutes, long[] into, int offset) {
    for (int minute = 0; cell == 0 && minute < minutes; minute++) {
      into[offset + minute] = seconds[minute] != 0 ? 1 : 0;
    }
    int own = cell - 1;
    for (Accumulator each : accumulators) {
      for (int minute = 0; own >= 0 && own < each.width && minute < minutes; minute++) {
        into[offset + minute] = each.cells[minute * each.width + own];
      }
      own -= each.width;
    }
  }

  /** Undoes {@link #copyCells}. Once it has been called for each cell, those minutes are whole. */
  public void restoreCells(int cell, int minutes, long[] from) {
    for (int minute = 0; cell == 0 && minute < minutes; minute++) {
      seconds[minute] = from[minute] != 0 ? -1 : 0;
    }
    int own = cell - 1;
    for (Accumulator each : accumulators) {
      for (int minute = 0; own >= 0 && own < each.width && minute < minutes; minute++) {
        each.cells[minute * each.width + own] = from[minute];
      }
      own -= each.width;
    }
    through = timeOf(minutes) - 1;
  }

  public int minutes() {
    return seconds.length;
  }

  public long start() {
    return start;
  }

  /** Returns the time after which rows are yet to be added. */
  public long through() {
    return through;
  }

  public long heapBytes() {
    long bytes = (long) seconds.length * Long.BYTES;
    for (Accumulator accumulator : accumulators) {
      bytes += BYTES_PER_ACCUMULATOR + (long) accumulator.cells.length * Long.BYTES;
    }
    return bytes;
  }

  /** Forgets everything, and goes on from the start of a minute. */
  public void restartAt(long minute) {
    keep(0, 0);
    start = minute;
    through = minute - 1;
  }

  /** Forgets a time's minute and all later ones. */
  public void forgetFrom(long time) {
    if (time <= through) {
      int kept = time < start ? 0 : indexOf(time);
      keep(0, kept);
      through = timeOf(kept) - 1;
    }
  }

  /** Forgets the oldest minutes, all of which have been added, to make room for as many new. */
  public void advance(int minutes) {
    keep(minutes, seconds.length);
    start = timeOf(minutes);
  }

  /** Moves some minutes to the front, and empties the rest. */
  private void keep(int from, int to) {
    if (from > 0) {
      System.arraycopy(seconds, from, seconds, 0, to - from);
    }
    Arrays.fill(seconds, to - from, seconds.length, 0);
    for (Accumulator accumulator : accumulators) {
      accumulator.keep(from, to);
    }
  }

  /** Divides by a little less than a second, since a true division for each row is slow. */
  private static int secondOf(long nanos) {
    return (int) ((nanos * 9) >>> 33);
  }

  int indexOf(long time) {
    return (int) ((time - start) / MINUTE);
  }

  long timeOf(int index) {
    return start + index * MINUTE;
  }

  /** Tells whether it is plain that it has none of some rows, which lie within the minutes. */
  public boolean lacksAll(Samples rows) {
    for (int row = 0; row < rows.size; row++) {
      int minute = indexOf(rows.times[row]);
      if (((seconds[minute] >>> secondOf(rows.times[row] - timeOf(minute))) & 1) != 0) {
        return false;
      }
    }
    return true;
  }

  /** The rows must be new to it, and lie within the minutes. */
  @Override
  public void startRows(Samples rows) {
    long[] times = rows.times;
    for (int row = 0; row < rows.size; ) {
      int minute = indexOf(times[row]);
      long first = timeOf(minute);
      long bits = 0;
      for (; row < rows.size && times[row] - first < MINUTE; row++) {
        bits |= 1L << secondOf(times[row] - first);
      }
      seconds[minute] |= bits;
    }
    through = Math.max(through, times[rows.size - 1]);
  }

  @Override
  public void addInputs(int aggregate, Samples inputs) {
    for (int from = 0, to; from < inputs.size; from = to) {
      to = endOfMinute(inputs, from);
      accumulators[aggregate].add(indexOf(inputs.times[from]), inputs, from, to);
    }
  }

  private int endOfMinute(Samples samples, int from) {
    long[] times = samples.times;
    long next = timeOf(indexOf(times[from]) + 1);
    int end = from + 1;
    while (end < samples.size && times[end] < next) {
      end++;
    }
    return end;
  }
}
