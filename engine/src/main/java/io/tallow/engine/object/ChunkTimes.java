package io.tallow.engine.object;

import io.tallow.model.bytes.ByteSource;
import io.tallow.model.scan.Samples;
import java.util.Arrays;

/** The chunks of one stored series, with the row times of the one that was last chosen. */
final class ChunkTimes {
  private static final int EVENLY_SPACED = -1;

  private final Decoders decoders;
  private final ByteSource headers = new ByteSource();

  private int[] rowCounts = new int[1];
  private int[] timesStarts = new int[1];
  private long[] minTimes = new long[1];
  private long[] maxTimes = new long[1];
  private int count;
  private int chosen;

  ChunkTimes(Decoders decoders) {
    this.decoders = decoders;
  }

  void open(byte[] page, int start, int chunkCount, long baseTime) {
    if (chunkCount > rowCounts.length) {
      rowCounts = new int[chunkCount];
      timesStarts = new int[chunkCount];
      minTimes = new long[chunkCount];
      maxTimes = new long[chunkCount];
    }
    headers.moveTo(page, start);
    for (int chunk = 0; chunk < chunkCount; chunk++) {
      rowCounts[chunk] = headers.getCount();
      maxTimes[chunk] = baseTime + headers.getSigned();
      minTimes[chunk] = maxTimes[chunk] - headers.getUnsigned();
      int length = headers.getCount();
      timesStarts[chunk] = length == 0 ? EVENLY_SPACED : headers.skip(length);
    }
    count = chunkCount;
  }

  int count() {
    return count;
  }

  long minTime(int chunk) {
    return minTimes[chunk];
  }

  long maxTime(int chunk) {
    return maxTimes[chunk];
  }

  /** Returns the first chunk that reaches a time, or {@link #count}. */
  int firstReaching(long time) {
    int found = Arrays.binarySearch(maxTimes, 0, count, time);
    return found < 0 ? ~found : found;
  }

  void choose(int chunk) {

    chosen = chunk;
  }

  int rowCount() {
    return rowCounts[chosen];
  }

  /** The chunk must reach that time. */
  int firstRowAtOrAfter(long time) {
    return time <= minTimes[chosen] ? 0 : firstRowAfter(time - 1);
  }

  /** The chunk must start at or before that time. */
  int firstRowAfter(long time) {
    if (time >= maxTimes[chosen]) {
      return rowCount();
    }
    return isEvenlySpaced()
        ? (int) ((time - minTimes[chosen]) / step()) + 1
        : decode().firstAfter(time);
  }

  private boolean isEvenlySpaced() {
    return timesStarts[chosen] == EVENLY_SPACED;
  }

  private long step() {
    return (maxTimes[chosen] - minTimes[chosen]) / Math.max(1, rowCount() - 1);
  }

  /** Appends the times of a range of rows. */
  void appendTimes(int firstRow, int endRow, Samples into) {
    int start = into.size;
    into.size += endRow - firstRow;
    into.reserve(into.size);
    long[] times = into.times;
    if (firstRow == rowCount() - 1) {
      times[start] = maxTimes[chosen];
    } else if (isEvenlySpaced()) {
      long step = step();
      long time = minTimes[chosen] + firstRow * step;
      for (int i = start; i < start + endRow - firstRow; i++) {
        times[i] = time;
        time += step;
      }
    } else {
      System.arraycopy(decode().times, firstRow, times, start, endRow - firstRow);
    }
  }

  /** Appends the times of listed rows, within the reserved room. */
  void appendTimes(long[] rows, int from, int to, Samples into) {
    long[] times = into.times;
    int shift = into.size - from;
    into.size += to - from;
    if (isEvenlySpaced()) {
      long first = minTimes[chosen];
      long step = step();
      for (int i = from; i < to; i++) {
        times[shift + i] = first + rows[i] * step;
      }
    } else {
      long[] all = decode().times;
      for (int i = from; i < to; i++) {
        times[shift + i] = all[(int) rows[i]];
      }
    }
  }

  private Samples decode() {
    Samples decoded = decoders.rowTimes(headers.array(), timesStarts[chosen]);
    if (decoded.size == 0) {
      int rows = rowCount();
      decoded.reserve(rows);
      headers.moveTo(timesStarts[chosen]);
      long[] times = decoded.times;
      decoders.integers.decode(headers, rows, times, 0, rows);
      long last = maxTimes[chosen];
      for (int row = 0; row < rows; row++) {
        times[row] += last;
      }
      decoded.size = rows;
    }
    return decoded;
  }
}
