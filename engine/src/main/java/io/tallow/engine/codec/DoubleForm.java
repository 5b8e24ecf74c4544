package io.tallow.engine.codec;

/**
 * The ways in which a double can stand for an integer, as one byte: a route in the high half and a
 * number of decimals in the low half. The encoder checks every value against {@link #toDouble}.
 */
final class DoubleForm {
  /** The double nearest to a decimal. */
  static final int DECIMAL = 0x00;

  /** A decimal that a device held as a 32-bit float, which was then widened. */
  static final int FLOAT_DECIMAL = 0x10;

  /** Such a float, printed with 8 significant digits and parsed again, as in 4.8499999. */
  static final int PRINTED_8 = 0x20;

  /** The same with 15 digits, as in 3.55999994277954. */
  static final int PRINTED_15 = 0x30;

  /** The bits of a 32-bit float. */
  static final int FLOAT_BITS = 0x40;

  /** The double's own bits, which always works. */
  static final int DOUBLE_BITS = 0x50;

  /** Flags a chunk with values that do not fit its form, which are stored beside the others. */
  static final int HAS_EXCEPTIONS = 0x80;

  /**
   * As an exception's bits: the value is the plain decimal of its integer, as happens when a column
   * has two sources. Positive zero fits every form, so its bits are free for this.
   */
  static final long PLAIN_DECIMAL = 0;

  static final int NEXT_ROUTE = 0x10;
  static final int MOST_DECIMALS = 15;

  private static final double[] POWERS_OF_TEN = {
    1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16,
    1e17, 1e18, 1e19, 1e20, 1e21, 1e22
  };
  private static final int MOST_LEADING_ZEROS = 7;

  private DoubleForm() {}

  static int route(int form) {
    return form & 0x70;
  }

  static int decimals(int form) {
    return form & 0x0F;
  }

  static double power(int form) {
    return POWERS_OF_TEN[decimals(form)];
  }

  static long toInteger(int form, long bits) {
    double value = Double.longBitsToDouble(bits);
    return switch (route(form)) {
      case DOUBLE_BITS -> bits;
      // The bits of a NaN after narrowing differ between processors, so NaN is an exception.
      case FLOAT_BITS -> Double.isNaN(value) ? 0 : Float.floatToRawIntBits((float) value);
      default -> (long) Math.rint(value * power(form));
    };
  }

  static long plainDecimal(int form, long integer) {
    return toDouble(DECIMAL | decimals(form), integer);
  }

  /** Returns the bits of the double that an integer stands for. */
  static long toDouble(int form, long integer) {
    double value;
    switch (route(form)) {
      case DECIMAL -> value = (double) integer / power(form);
      case FLOAT_DECIMAL -> value = narrowed(form, integer);
      case PRINTED_8 -> value = printed(narrowed(form, integer), 8);
      case PRINTED_15 -> value = printed(narrowed(form, integer), 15);
      case FLOAT_BITS -> value = Float.intBitsToFloat((int) integer);
      default -> {
        return integer;
      }
    }
    return Double.doubleToRawLongBits(value);
  }

  /** Returns false if a route gives a double for no integer, whatever the decimals. */
  static boolean mayGive(int route, long bits) {
    double value = Double.longBitsToDouble(bits);
    return switch (route) {
      case FLOAT_DECIMAL -> (double) (float) value == value;
      case PRINTED_8 -> printed(value, 8) == value;
      case PRINTED_15 -> printed((float) value, 15) == value;
      default -> true;
    };
  }

  private static double narrowed(int form, long integer) {
    return (float) ((double) integer / power(form));
  }

  private static double printed(double value, int digits) {
    double magnitude = Math.abs(value);
    int decimals = digits;
    while (decimals > 0 && decimals <= digits && magnitude >= POWERS_OF_TEN[digits - decimals]) {
      decimals--;
    }
    while (decimals >= digits
        && decimals < digits + MOST_LEADING_ZEROS
        && magnitude * POWERS_OF_TEN[decimals - digits + 1] < 1) {
      decimals++;
    }
    // The product is itself rounded, so what it lost helps to decide the last digit.
    double power = POWERS_OF_TEN[decimals];
    double product = magnitude * power;
    double whole = Math.floor(product);
    double fraction = product - whole + Math.fma(magnitude, power, -product);
    return Math.copySign((fraction >= 0.5 ? whole + 1 : whole) / power, value);
  }
}
