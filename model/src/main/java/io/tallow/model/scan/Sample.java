package io.tallow.model.scan;

import io.tallow.model.expression.Percentiles;
import java.util.Arrays;

/**
 * The result of SAMPLE: how many values a group has, and the {@linkplain Percentiles#keyOf keys} of
 * some that were drawn at random.
 */
public record Sample(long count, long[] keys) {
  public static Sample unpack(String packed) {
    long[] all = Percentiles.unpack(packed);
    return new Sample(all[0], Arrays.copyOfRange(all, 2, all.length));
  }

  public boolean isWhole() {
    return keys.length == count;
  }

  /** The key at a position of the sorted sample, or the least or greatest long beyond its ends. */
  public long keyAt(long position) {
    return position < 0
        ? Long.MIN_VALUE
        : position >= keys.length ? Long.MAX_VALUE : Percentiles.select(keys, (int) position);
  }
}
