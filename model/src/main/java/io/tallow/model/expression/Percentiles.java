package io.tallow.model.expression;

import io.tallow.model.memory.Scratch;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.LongUnaryOperator;

/** Exact percentiles of doubles, and the form in which many doubles are packed as a text. */
public final class Percentiles {
  private static final long INFINITY_BITS = Double.doubleToRawLongBits(Double.POSITIVE_INFINITY);
  private static final long NAN_BITS = Double.doubleToRawLongBits(Double.NaN);
  private static final int FEW = 16;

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
    double below = Math.floor(position);
    double low = valueOf(keyAt.applyAsLong((long) below));
    return position > below
        ? low + (position - below) * (valueOf(keyAt.applyAsLong((long) below + 1)) - low)
        : low;
  }

  /** Of packed bits. */
  static double of(String packed, double fraction, boolean continuous) {
    long[] keys = unpack(packed);
    for (int i = 0; i < keys.length; i++) {
      keys[i] = keyOf(keys[i]);
    }
    return at(position(keys.length, fraction, continuous), rank -> select(keys, (int) rank));
  }

  /** The key that sorting would put at a position. It reorders the keys, in about linear time. */
  public static long select(long[] keys, int position) {
    int from = 0;
    int last = keys.length - 1;
    // An order that defeats the choice of pivots is sorted after all.
    for (int tries = 2 * (Integer.SIZE - Integer.numberOfLeadingZeros(last));
        last - from > FEW && tries > 0;
        tries--) {
      Scratch.work(last - from);
      long one = keys[from];
      long other = keys[last];
      long pivot =
          Math.clamp(keys[(from + last) >>> 1], Math.min(one, other), Math.max(one, other));
      int low = from;
      int high = last;
      while (low <= high) {
        while (keys[low] < pivot) {
          low++;
        }
        while (keys[high] > pivot) {
          high--;
        }
        if (low <= high) {
          long moved = keys[low];
          keys[low++] = keys[high];
          keys[high--] = moved;
        }
      }
      if (position <= high) {
        last = high;
      } else if (position >= low) {
        from = low;
      } else {
        return pivot;
      }
    }
    Arrays.sort(keys, from, last + 1);
    return keys[position];
  }
}
