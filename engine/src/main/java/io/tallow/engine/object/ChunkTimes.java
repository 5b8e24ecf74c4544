package io.tallow.engine.object;

import io.tallow.model.bytes.ByteSource;
import io.tallow.model.scan.Samples;
import java.util.Arrays;

/** The chunks of one stored series, with the row times of the one that was last chosen. */
final class ChunkTimes {
  private final Decoders decoders;
  private final ByteSource headers = new ByteSource();
  private final Samples decoded = new Samples(Samples.Holds.ONLY_TIMES);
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
      timesStarts[chunk] = headers.skip(headers.getCount());
    }
    count = chunkCount;
    decoded.size = 0;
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
    decoded.size = chunk == chosen ? decoded.size : 0;
    chosen = chunk;
  }

  int rowCount() {
    return rowCounts[chosen];
  }

  int firstRowAtOrAfter(long time) {
    return time <= minTimes[chosen] ? 0 : decode().firstAtOrAfter(time);
  }

  int firstRowAfter(long time) {
    return time >= maxTimes[chosen] ? rowCount() : decode().firstAfter(time);
  }

  long[] times() {
    return decode().times;
  }

  void appendTimes(int firstRow, int endRow, Samples into) {
    into.reserve(into.size + endRow - firstRow);
    if (firstRow == rowCount() - 1) {
      into.times[into.size] = maxTimes[chosen];
    } else {
      System.arraycopy(times(), firstRow, into.times, into.size, endRow - firstRow);
    }
    into.size += endRow - firstRow;
  }

  private Samples decode() {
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
