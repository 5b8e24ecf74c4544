package io.tallow.engine.codec;

import io.tallow.model.batch.Cells;

/**
 * Doubles as the integers of one decimal {@link DoubleForm}. Cells and stored chunks both hold such
 * integers, so a quick rewrite passes them on, and neither divides nor searches for a form.
 */
public final class Digits {
  /** In place of a form: the values must be read as doubles. */
  public static final int NONE = -1;

  /** The form of no values at all. */
  public static final int EMPTY = DoubleForm.DECIMAL;

  /** If fewer values need the last decimal, exceptions may store them more cheaply. */
  private static final int VALUES_PER_LONGEST = 16;

  /** Any such integer, times any of the powers, is still an exact double. */
  private static final long LARGEST_TO_SCALE = 1L << 38;

  private static final long[] POWERS_OF_TEN = {1, 10, 100, 1_000, 10_000, 100_000, 1_000_000};

  private Digits() {}

  /** Tells whether a chunk's form byte is one that this class handles. */
  static boolean isOwn(int form) {
    return (form & DoubleForm.HAS_EXCEPTIONS) == 0
        && DoubleForm.route(form) <= DoubleForm.FLOAT_DECIMAL
        && DoubleForm.decimals(form) <= FormSearch.PLAUSIBLE_DECIMALS;
  }

  /** Turns at least one of a double field's {@link Cells} into digits, and returns their form. */
  public static int ofCells(long[] values, int from, int to) {
    int first = (int) values[from];
    int differences = 0;
    for (int i = from; i < to; i++) {
      differences |= (int) values[i] ^ first;
    }
    if (!Cells.isPlain(first) || Cells.decimals(differences) != 0) {
      return ofMixedCells(values, from, to);
    }
    for (int i = from; i < to; i++) {
      values[i] = Cells.plainMantissa((int) values[i]);
    }
    return ownOrNone(withoutTrailingZeros(Cells.decimals(first), values, from, to));
  }

  private static int ofMixedCells(long[] values, int from, int to) {
    int decimals = 0;
    int route = DoubleForm.DECIMAL;
    for (int i = from; i < to; i++) {
      int cell = (int) values[i];
      if (Cells.isInTail(cell)) {
        return NONE;
      }
      decimals = Math.max(decimals, Cells.decimals(cell));
      route |= Cells.isPlain(cell) ? 0 : DoubleForm.FLOAT_DECIMAL;
    }
    int longest = 0;
    for (int i = from; i < to; i++) {
      int cell = (int) values[i];
      // Among floats, one such as 1.5 is plain. So would be a decimal that no float holds.
      if (route != DoubleForm.DECIMAL
          && Cells.isPlain(cell)
          && !DoubleForm.mayGive(route, Cells.doubleBits(cell))) {
        return NONE;
      }
      int missing = decimals - Cells.decimals(cell);
      longest += 1 - Bits.isNonZero(missing);
      values[i] = Cells.mantissa(cell) * POWERS_OF_TEN[missing];
    }
    int form = withoutTrailingZeros(route | decimals, values, from, to);
    boolean hasOutliers =
        DoubleForm.decimals(form) == decimals && longest * VALUES_PER_LONGEST < to - from;
    return hasOutliers ? NONE : ownOrNone(form);
  }

  private static int ownOrNone(int form) {
    return isOwn(form) ? form : NONE;
  }

  private static int withoutTrailingZeros(int longForm, long[] digits, int from, int to) {
    int form = longForm;
    for (; DoubleForm.decimals(form) > 0; form--) {
      for (int i = from; i < to; i++) {
        if (digits[i] % 10 != 0) {
          return form;
        }
      }
      for (int i = from; i < to; i++) {
        digits[i] /= 10;
      }
    }
    return form;
  }

  /** Gives two neighbouring ranges one form, and returns it. Either may be empty. */
  public static int join(int form, int laterForm, long[] digits, int from, int middle, int to) {
    if (form == NONE || laterForm == NONE) {
      return NONE;
    } else if (from == middle || form == laterForm) {
      return laterForm;
    } else if (middle == to) {
      return form;
    }
    int common =
        Math.max(DoubleForm.route(form), DoubleForm.route(laterForm))
            | Math.max(DoubleForm.decimals(form), DoubleForm.decimals(laterForm));
    return convert(form, common, digits, from, middle)
            && convert(laterForm, common, digits, middle, to)
        ? common
        : NONE;
  }

  private static boolean convert(int form, int target, long[] digits, int from, int to) {
    long factor = POWERS_OF_TEN[DoubleForm.decimals(target) - DoubleForm.decimals(form)];
    boolean changesRoute = DoubleForm.route(form) != DoubleForm.route(target);
    for (int i = from; i < to && form != target; i++) {
      long scaled = digits[i] * factor;
      if (digits[i] > LARGEST_TO_SCALE
          || digits[i] < -LARGEST_TO_SCALE
          || (changesRoute
              && DoubleForm.toDouble(target, scaled) != DoubleForm.toDouble(form, digits[i]))) {
        return false;
      }
      digits[i] = scaled;
    }
    return true;
  }

  /** Returns what digits stand for. Greater ones never stand for less. */
  public static double valueOf(int form, long digits) {
    return Double.longBitsToDouble(DoubleForm.toDouble(form, digits));
  }
}
