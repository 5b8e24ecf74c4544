package io.tallow.model.expression;

import java.util.function.Function;

/**
 * Remembers the numbers that a table gave to the values of one numeric key, such as bins of wind
 * speed. A row then costs one look, where the table takes several passes.
 */
public final class FewNumericKeys {
  /** With more keys, too many would push each other out. */
  public static final int MOST_KEYS = 256;

  /** Fewer rows are not worth its arrays. */
  public static final int FEWEST_ROWS = 256;

  private static final int PLACE_BITS = 13;
  private static final int PLACES = 1 << PLACE_BITS;
  private static final int UNKNOWN = -2;

  private final long[] bitsAt = new long[PLACES];

  /** Each number less {@link #UNKNOWN}, so that 0 marks a free place. */
  private final int[] numbersAt = new int[PLACES];

  /**
   * The table is asked for the rows whose values are not remembered, and for null rows. Its numbers
   * must be -1 or more.
   */
  public int[] numbersOf(Vector values, int count, Function<Vector, int[]> table) {
    int[] numbers = remembered(values, count);
    boolean[] nulls = values.nulls();
    for (int row = 0; nulls != null && row < count; row++) {
      numbers[row] = nulls[row] ? UNKNOWN : numbers[row];
    }
    int missed = 0;
    for (int number : numbers) {
      missed += (number + 1) >>> 31;
    }
    if (missed == 0) {
      return numbers;
    }
    int[] rows = new int[missed];
    for (int row = 0, i = 0; i < missed; row++) {
      rows[i] = row;
      i += (numbers[row] + 1) >>> 31;
    }
    int[] found = table.apply(values.take(rows));
    for (int i = 0; i < missed; i++) {
      int row = rows[i];
      numbers[row] = found[i];
      if (nulls == null || !nulls[row]) {
        long bits = bitsOf(values, row);
        bitsAt[placeOf(bits)] = bits;
        numbersAt[placeOf(bits)] = found[i] - UNKNOWN;
      }
    }
    return numbers;
  }

  private int[] remembered(Vector values, int count) {
    long[] knownBits = bitsAt;
    int[] known = numbersAt;
    int[] numbers = new int[count];
    if (values instanceof Vector.Doubles(double[] doubles, _, _)) {
      for (int row = 0; row < numbers.length; row++) {
        long bits = Double.doubleToRawLongBits(doubles[row]);
        int place = placeOf(bits);
        numbers[row] = UNKNOWN + (knownBits[place] == bits ? known[place] : 0);
      }
    } else {
      long[] longs = ((Vector.Longs) values).values();
      for (int row = 0; row < numbers.length; row++) {
        int place = placeOf(longs[row]);
        numbers[row] = UNKNOWN + (knownBits[place] == longs[row] ? known[place] : 0);
      }
    }
    return numbers;
  }

  private static long bitsOf(Vector values, int row) {
    return values instanceof Vector.Doubles doubles
        ? Double.doubleToRawLongBits(doubles.values()[row])
        : ((Vector.Longs) values).values()[row];
  }

  private static int placeOf(long bits) {
    return (int) (((bits ^ (bits >>> 32)) * 0x9E37_79B9_7F4A_7C15L) >>> (Long.SIZE - PLACE_BITS));
  }
}
