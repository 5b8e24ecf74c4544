package io.tallow.engine.codec;

import io.tallow.model.bytes.ByteSink;
import io.tallow.model.bytes.Bytes;
import java.util.Arrays;

/** Writes the PACKED and ENTROPY forms. All arithmetic wraps around, and so loses nothing. */
final class ResidualEncoder {
  private static final int SHORTEST_FOR_ENTROPY = 24;
  private static final int ENTROPY_EXTRA_BITS = 18;
  private static final int SAMPLE_SIZE = 9;
  private static final int CENTER_SAMPLE_SIZE = 96;

  /** Packing is wasteful if the typical residual is this many bits narrower than the widest. */
  private static final int WASTEFUL_BITS = 3;

  private final Effort effort;
  private final DistributionSearch search = new DistributionSearch();
  private final long[] sample = new long[SAMPLE_SIZE];
  private long[] zigzags = {};
  private long[] fields = {};

  ResidualEncoder(Effort effort) {
    this.effort = effort;
  }

  /** Takes the steps between the values in {@code residuals}, and overwrites them. */
  void encode(long[] values, int from, int to, long[] residuals, ByteSink sink) {
    int count = to - from - 1;
    long anchor = values[to - 1];
    boolean chained = wanders(values, from, count);
    if (!chained) {
      for (int i = 0; i < count; i++) {
        residuals[i] = anchor - values[from + i];
      }
    }
    long divisor = divideOut(residuals, count);
    long least = Long.MAX_VALUE;
    long most = Long.MIN_VALUE;
    for (int i = 0; i < count; i++) {
      least = Math.min(least, residuals[i]);
      most = Math.max(most, residuals[i]);
    }
    int width = Bits.width(most - least);
    int options = chained ? IntegerFormat.CHAINED : 0;
    if (count >= SHORTEST_FOR_ENTROPY
        && (effort == Effort.THOROUGH || isWasteful(residuals, count, width))) {
      long center = centerInto(residuals, count);
      if (search.search(zigzags, count) + ENTROPY_EXTRA_BITS < (float) width * count) {
        putHeader(IntegerFormat.ENTROPY | options, anchor, center, divisor, sink);
        sink.putUnsigned(search.bestId());
        EntropyTable.of(search.bestId()).encode(zigzags, count, fields, sink);
        return;
      }
    }
    putHeader(IntegerFormat.PACKED | options, anchor, least, divisor, sink);
    sink.putByte(width);
    Bits.pack(residuals, count, least, width, sink);
  }

  private static boolean isWasteful(long[] residuals, int count, int width) {
    int widths = 0;
    for (int i = 0; i < SAMPLE_SIZE; i++) {
      widths += Bits.width(Bytes.zigzag(residuals[i * count / SAMPLE_SIZE]));
    }
    return widths < (width - WASTEFUL_BITS) * SAMPLE_SIZE;
  }

  private static void putHeader(int form, long anchor, long center, long divisor, ByteSink sink) {
    sink.putByte(
        form
            | (center != 0 ? IntegerFormat.CENTERED : 0)
            | (divisor > 1 ? IntegerFormat.SCALED : 0));
    sink.putSigned(anchor);
    if (center != 0) {
      sink.putSigned(center);
    }
    if (divisor > 1) {
      sink.putUnsigned(divisor);
    }
  }

  /**
   * Tells a signal that drifts from noise around a level. Distant values of pure noise differ as
   * much as neighbours do, and coding steps pays once they differ by 1.4 times as much.
   */
  private static boolean wanders(long[] values, int from, int count) {
    int half = (count + 1) / 2;
    int stride = 1 + half / (count > 128 ? 32 : 12);
    double near = 0;
    double far = 0;
    int repeats = 0;
    for (int i = from; i < from + half; i += stride) {
      near += Math.abs((double) (values[i + 1] - values[i]));
      far += Math.abs((double) (values[i + half] - values[i]));
      repeats += values[i + 1] == values[i] ? stride : 0;
    }
    return far >= 1.4 * near || repeats * 3 > half;
  }

  /** Divides by the greatest common divisor, and returns it. */
  private static long divideOut(long[] residuals, int count) {
    long divisor = 0;
    for (int i = 0; i < count && divisor != 1; i++) {
      long other = residuals[i] == Long.MIN_VALUE ? 1 : Math.abs(residuals[i]);
      while (other != 0 && other != divisor) {
        long remainder = divisor % other;
        divisor = other;
        other = remainder;
      }
    }
    for (int i = 0; i < count && divisor > 1; i++) {
      residuals[i] /= divisor;
    }
    return divisor;
  }

  /** Fills {@link #zigzags} with distances from a center, and returns that center. */
  private long centerInto(long[] residuals, int count) {
    if (zigzags.length < count) {
      zigzags = new long[count * 2];
      fields = new long[count * 2];
    }
    long center = center(residuals, count);
    for (int i = 0; i < count; i++) {
      zigzags[i] = Bytes.zigzag(residuals[i] - center);
    }
    return center;
  }

  /** A mean that outliers cannot drag, unless one value dominates or zero is as good. */
  private long center(long[] residuals, int count) {
    for (int i = 0; i < SAMPLE_SIZE; i++) {
      sample[i] = residuals[i * count / SAMPLE_SIZE];
    }
    Arrays.sort(sample);
    long median = sample[SAMPLE_SIZE / 2];
    long spread = Math.clamp(sample[SAMPLE_SIZE - 2] - sample[1], 0, 1L << 40);
    long reach = 2 * spread + 2;
    long sum = 0;
    int zeros = 0;
    int medians = 0;
    int taken = Math.min(count, CENTER_SAMPLE_SIZE);
    int stride = count / taken;
    for (int i = 0; i < taken; i++) {
      long distance = residuals[i * stride] - median;
      sum += Math.max(-reach, Math.min(reach, distance));
      zeros += 1 - Bits.isNonZero(distance + median);
      medians += 1 - Bits.isNonZero(distance);
    }
    if (Math.max(zeros, medians) * 3 > taken) {
      return zeros >= medians ? 0 : median;
    }
    long mean = median + Math.round((double) sum / taken);
    return Math.abs((double) mean) * Math.sqrt(taken) < spread * 2.0 ? 0 : mean;
  }
}
