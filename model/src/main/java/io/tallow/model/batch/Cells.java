package io.tallow.model.batch;

import io.tallow.model.bytes.Bytes;

/**
 * A row's values: one 4-byte cell a field, so any field is found without reading the others, and
 * then a tail for what does not fit.
 *
 * <p>A cell's low three bits and its sign tell three kinds apart:
 *
 * <ul>
 *   <li>With 0 to 6 there, it is <em>plain</em>: that is the number of decimals, and the rest a
 *       signed mantissa.
 *   <li>With 7 and no sign, the rest is an offset into the tail, which holds 8 bytes for a number,
 *       or a 4-byte length and UTF-8 for a text.
 *   <li>With 7 and the sign, it is a <em>float cell</em>: a decimal that a device held as a 32-bit
 *       float, such as 7.300000190734863 for 7.3. After the sign come two bits for 1 to 4 decimals,
 *       and a signed mantissa of 26 bits.
 * </ul>
 */
public final class Cells {
  public static final int BYTES = Integer.BYTES;

  static final int SCALE_BITS = 3;
  static final int IN_TAIL = 7;

  /**
   * In place of a cell. It points to a tail, so no function that makes a cell by itself gives it.
   */
  public static final int NONE = IN_TAIL;

  private static final int FLOAT_HEAD_BITS = 3;
  private static final int MOST_FLOAT_DECIMALS = 4;
  private static final int FLOAT_MANTISSA_LIMIT = 1 << 25;
  private static final double[] POWERS_OF_TEN = {1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6};

  private Cells() {}

  static boolean fits(long mantissa) {
    return ((int) mantissa << SCALE_BITS >> SCALE_BITS) == mantissa;
  }

  /** Returns the plain cell of a mantissa and its decimals, which must fit. */
  public static int plain(int mantissa, int decimals) {
    return mantissa << SCALE_BITS | decimals;
  }

  /** Returns that cell, or {@link #NONE} if they do not fit. */
  public static int plainOrNone(long mantissa, int decimals) {
    return decimals >= 0 && decimals < IN_TAIL && fits(mantissa)
        ? plain((int) mantissa, decimals)
        : NONE;
  }

  /** Returns the plain cell that gives just this double with so many decimals, or {@link #NONE}. */
  static int plainOf(double value, int decimals) {
    long mantissa = (long) Math.rint(value * POWERS_OF_TEN[decimals]);
    int cell = plain((int) mantissa, decimals);
    return fits(mantissa) && doubleBits(cell) == Double.doubleToRawLongBits(value) ? cell : NONE;
  }

  /** Returns the float cell that gives just this double with the fewest decimals, or none. */
  static int floatOf(double value) {
    if ((float) value != value) {
      return NONE;
    }
    for (int decimals = 1; decimals <= MOST_FLOAT_DECIMALS; decimals++) {
      double mantissa = Math.rint(value * POWERS_OF_TEN[decimals]);
      if (Math.abs(mantissa) >= FLOAT_MANTISSA_LIMIT) {
        break;
      }
      int cell =
          Integer.MIN_VALUE
              | (decimals - 1) << (Integer.SIZE - FLOAT_HEAD_BITS)
              | (int) mantissa << (FLOAT_HEAD_BITS + SCALE_BITS) >>> FLOAT_HEAD_BITS
              | IN_TAIL;
      if (doubleBits(cell) == Double.doubleToRawLongBits(value)) {
        return cell;
      }
    }
    return NONE;
  }

  public static boolean isPlain(int cell) {
    return (cell & IN_TAIL) != IN_TAIL;
  }

  public static boolean isInTail(int cell) {
    return (cell & (Integer.MIN_VALUE | IN_TAIL)) == IN_TAIL;
  }

  /** Returns where the value of such a cell begins, counted from the start of the tail. */
  static int tailOffset(int cell) {
    return cell >>> SCALE_BITS;
  }

  /** Returns the decimals of a cell that holds its value itself. */
  public static int decimals(int cell) {
    return isPlain(cell) ? cell & IN_TAIL : (cell >>> (Integer.SIZE - FLOAT_HEAD_BITS) & 3) + 1;
  }

  /** Returns the integer that such a cell holds, or its double's digits. */
  public static int mantissa(int cell) {
    return isPlain(cell)
        ? plainMantissa(cell)
        : cell << FLOAT_HEAD_BITS >> (FLOAT_HEAD_BITS + SCALE_BITS);
  }

  public static int plainMantissa(int cell) {
    return cell >> SCALE_BITS;
  }

  /** Returns the raw bits of the double that such a cell holds. */
  public static long doubleBits(int cell) {
    return Double.doubleToRawLongBits(
        isPlain(cell)
            ? plainMantissa(cell) / POWERS_OF_TEN[cell & IN_TAIL]
            : (float) (mantissa(cell) / POWERS_OF_TEN[decimals(cell)]));
  }

  /** Returns the raw bits of the double in a cell or its tail. */
  public static long doubleBits(byte[] row, int cellOffset, int tailOffset) {
    int cell = Bytes.getInt(row, cellOffset);
    return isInTail(cell) ? Bytes.getLong(row, tailOffset + tailOffset(cell)) : doubleBits(cell);
  }

  public static long integer(byte[] row, int cellOffset, int tailOffset) {
    int cell = Bytes.getInt(row, cellOffset);
    return isInTail(cell) ? Bytes.getLong(row, tailOffset + tailOffset(cell)) : plainMantissa(cell);
  }

  /** Returns where a text's bytes start. Their length is the int just before them. */
  public static int textOffset(byte[] row, int cellOffset, int tailOffset) {
    return tailOffset + tailOffset(Bytes.getInt(row, cellOffset)) + Integer.BYTES;
  }
}
