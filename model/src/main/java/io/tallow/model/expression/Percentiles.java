package io.tallow.model.expression;

import io.tallow.model.memory.Scratch;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Exact percentiles of doubles whose bits are packed as a text. */
public final class Percentiles {
  private Percentiles() {}

  public static String pack(long[] bits, int count) {
    ByteBuffer bytes = ByteBuffer.allocate(count * Long.BYTES);
    bytes.asLongBuffer().put(bits, 0, count);
    return new String(bytes.array(), StandardCharsets.ISO_8859_1);
  }

  public static long[] unpack(String packed) {
    long[] bits = new long[packed.length() / Long.BYTES];
    bytesOf(packed).asLongBuffer().get(bits);
    return bits;
  }

  private static ByteBuffer bytesOf(String packed) {
    return ByteBuffer.wrap(packed.getBytes(StandardCharsets.ISO_8859_1));
  }

  /** Where a percentile lies among so many sorted values, counted from 0. */
  public static double position(int count, double fraction, boolean continuous) {
    return continuous ? fraction * (count - 1) : Math.max(1, Math.ceil(fraction * count)) - 1;
  }

  static double of(String packed, double fraction, boolean continuous) {
    double[] values = new double[packed.length() / Long.BYTES];
    bytesOf(packed).asDoubleBuffer().get(values);
    Scratch.work(values.length);
    Arrays.sort(values);
    double position = position(values.length, fraction, continuous);
    int below = (int) position;
    return position > below
        ? values[below] + (position - below) * (values[below + 1] - values[below])
        : values[below];
  }
}
