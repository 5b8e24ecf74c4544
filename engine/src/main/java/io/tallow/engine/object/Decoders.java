package io.tallow.engine.object;

import io.tallow.engine.codec.DoubleDecoder;
import io.tallow.engine.codec.IntegerDecoder;
import io.tallow.model.bytes.ByteSource;
import io.tallow.model.scan.Samples;

/** The scratch space of the cursors that one thread reads. */
public final class Decoders {
  /** Each field of a window needs the row times of all its chunks again. */
  private static final int KEPT_CHUNKS = 16;

  private final byte[][] timesPages = new byte[KEPT_CHUNKS][];
  private final int[] timesStarts = new int[KEPT_CHUNKS];
  private final Samples[] times = new Samples[KEPT_CHUNKS];
  private int oldest;
  final IntegerDecoder integers = new IntegerDecoder();
  final DoubleDecoder doubles = new DoubleDecoder(integers);
  final ByteSource source = new ByteSource();

  private final Samples numbers = new Samples(Samples.Holds.NUMBERS);
  private long[] rowNumbers = {};

  long[] numbers(int count) {
    numbers.reserve(count);
    return numbers.numbers;
  }

  long[] rowNumbers(int count) {
    if (rowNumbers.length < count) {
      rowNumbers = new long[count * 2];
    }
    return rowNumbers;
  }

  /**
   * Returns the buffer for the row times that are stored at a place, which is empty unless it has
   * them already.
   */
  @SuppressWarnings("ReferenceEquality")
  Samples rowTimes(byte[] page, int start) {
    for (int i = 0; i < KEPT_CHUNKS; i++) {
      if (timesStarts[i] == start && timesPages[i] == page) {
        return times[i];
      }
    }
    oldest = (oldest + 1) % KEPT_CHUNKS;
    timesPages[oldest] = page;
    timesStarts[oldest] = start;
    if (times[oldest] == null) {
      times[oldest] = new Samples(Samples.Holds.ONLY_TIMES);
    }
    times[oldest].size = 0;
    return times[oldest];
  }
}
