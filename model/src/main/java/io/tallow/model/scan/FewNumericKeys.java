package io.tallow.model.scan;

import io.tallow.model.expression.Vector;
import java.util.function.Function;

/**
 * Remembers the numbers that a {@link KeyTable} gave to the values of one numeric key, such as bins
 * of wind speed. A row then costs one look, where the table takes several passes.
 */
final class FewNumericKeys {

  /** With more keys, too many would push each other out. */
  static final int MOST_KEYS = 256;

  /** Fewer rows are not worth its arrays. */
  static final int FEWEST_ROWS = 256;

  private static final int PLACE_BITS = 12;

  private final long[] bitsAt = new long[1 << PLACE_BITS];

  /** One more than each number, so that 0 marks a free place. */
  private final int[] numbersAt = new int[1 << PLACE_BITS];

  /** The table is asked for the rows whose values are not remembered, and for null rows. */
  int[] numbersOf(Vector values, int count, Function<Vector, int[]> table) {
    long[] bits = Samples.withoutTimes(values).numbers;
    boolean[] nulls = values.nulls();
    int[] numbers = new int[count];
    int missed = 0;
    for (int row = 0; row < count; row++) {
      int place = placeOf(bits[row]);
      int number =
          bitsAt[place] == bits[row] && (nulls == null || !nulls[row]) ? numbersAt[place] - 1 : -1;
      numbers[row] = number;
      missed += number >>> 31;
    }
    if (missed == 0) {
      return numbers;
    }
    int[] rows = new int[missed];
    for (int row = 0, i = 0; i < missed; row++) {
      rows[i] = row;
      i += numbers[row] >>> 31;
    }
    int[] found = table.apply(values.take(rows));
    for (int i = 0; i < missed; i++) {
      int row = rows[i];
      numbers[row] = found[i];
      if (nulls == null || !nulls[row]) {
        bitsAt[placeOf(bits[row])] = bits[row];
        numbersAt[placeOf(bits[row])] = found[i] + 1;
      }
    }
    return numbers;
  }

  private static int placeOf(long bits) {
    return (int) (((bits ^ (bits >>> 32)) * 0x9E37_79B9_7F4A_7C15L) >>> (Long.SIZE - PLACE_BITS));
  }
}
