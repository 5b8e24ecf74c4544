package io.tallow.sql.run;

import io.tallow.model.expression.Vector;
import io.tallow.sql.api.Page;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** Hashes the texts and whole numbers at some positions of a row. */
public final class KeyHash {
  private final int[] positions;
  private final long[] units;

  /** Each number is first rounded down to the unit of its position. */
  public KeyHash(IntStream positions, IntToLongFunction unit) {
    this.positions = positions.toArray();
    this.units = IntStream.of(this.positions).mapToLong(unit).toArray();
  }

  long of(Page page, int row, long seed) {
    long hash = seed;
    for (int i = 0; i < positions.length; i++) {
      Vector values = page.column(positions[i]);
      if (values instanceof Vector.Longs numbers && !numbers.isNull(row)) {
        hash = HashCommon.mix(hash + 1) + Math.floorDiv(numbers.values()[row], units[i]);
      } else if (values instanceof Vector.Texts texts && !texts.isNull(row)) {
        hash = withText(hash, texts.get(row));
      }
      hash = HashCommon.murmurHash3(hash);
    }
    return hash;
  }

  /** Stands for what the rounding takes from a row, and is 0 if that is nothing. */
  public long remainder(Page page, int row) {
    long remainder = 0;
    for (int i = 0; i < positions.length; i++) {
      if (page.column(positions[i]) instanceof Vector.Longs numbers && !numbers.isNull(row)) {
        remainder = 1009 * remainder + Math.floorMod(numbers.values()[row], units[i]);
      }
    }
    return remainder;
  }

  /** {@link String#hashCode} is alike for many short names, such as "Aa" and "BB". */
  private static long withText(long before, String text) {
    long hash = before + 1;
    for (int i = 0; i < text.length(); i++) {
      hash = HashCommon.mix(hash + text.charAt(i));
    }
    return hash;
  }
}
