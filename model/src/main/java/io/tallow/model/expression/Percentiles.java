package io.tallow.model.expression;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.function.LongUnaryOperator;

/** Exact percentiles of doubles, and the form in which many doubles are packed as a text. */
public final class Percentiles {
  private static final long INFINITY_BITS = Double.doubleToRawLongBits(Double.POSITIVE_INFINITY);
  private static final long NAN_BITS = Double.doubleToRawLongBits(Double.NaN);

  private Percentiles() {}

  public static String pack(long[] numbers, int count) {
    ByteBuffer bytes = ByteBuffer.allocate(count * Long.BYTES);
    bytes.asLongBuffer().put(numbers, 0, count);
    return new String(bytes.array(), StandardCharsets.ISO_8859_1);
  }

  public static long[] unpack(String packed) {
    long[] numbers = new long[packed.length() / Long.BYTES];
    ByteBuffer.wrap(packed.getBytes(StandardCharsets.ISO_8859_1)).asLongBuffer().get(numbers);
    return numbers;
  }

  /**
   * A double's key is a long in the same order. NaN comes last, and no key is the least or the
   * greatest long.
   */
  public static long keyOf(long bits) {
    return (bits & Long.MAX_VALUE) > INFINITY_BITS ? NAN_BITS : bits ^ ((bits >> 63) >>> 1);
  }

  public static double valueOf(long key) {
    return Double.longBitsToDouble(key ^ ((key >> 63) >>> 1));
  }

  /** Where a percentile lies among so many sorted values, counted from 0. */
  public static double position(long count, double fraction, boolean continuous) {
    return continuous
        ? fraction * (double) (count - 1)
        : Math.max(1, Math.ceil(fraction * (double) count)) - 1;
  }

  /** The value at a position, given the key at each whole position. */
  public static double at(double position, LongUnaryOperator keyAt) {
    long below = (long) position;
    double beyond = position - (double) below;
    double low = valueOf(keyAt.applyAsLong(below));
    return beyond > 0 ? low + beyond * (valueOf(keyAt.applyAsLong(below + 1)) - low) : low;
  }

  /** Of packed bits. */
  static double of(String packed, double fraction, boolean continuous) {
    long[] keys = unpack(packed);
    for (int i = 0; i < keys.length; i++) {
      keys[i] = keyOf(keys[i]);
    }
    return at(position(keys.length, fraction, continuous), new Selector(keys, keys.length)::keyAt);
  }
}
