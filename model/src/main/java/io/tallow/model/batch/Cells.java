package io.tallow.model.batch;

import io.tallow.model.bytes.Bytes;

/**
 * A row's values: one 4-byte cell a field, so any field is found without reading the others, and
 * then a tail for what does not fit.
 *
 * <p>A cell's low three bits give the number of decimals, 0 to 6, and the rest a signed mantissa.
 * With 7 there, the rest is an offset into the tail, which holds 8 bytes for a number, or a 4-byte
 * length and UTF-8 for a text.
 */
public final class Cells {
  public static final int BYTES = Integer.BYTES;

  static final int SCALE_BITS = 3;
  static final int IN_TAIL = 7;
  static final double[] POWERS_OF_TEN = {1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6};

  private Cells() {}

  static boolean fits(long mantissa) {
    return ((int) mantissa << SCALE_BITS >> SCALE_BITS) == mantissa;
  }

  /** Tells whether a cell is a mantissa and a number of decimals. */
  public static boolean isPlain(int cell) {
    return (cell & IN_TAIL) != IN_TAIL;
  }

  public static int decimals(int plainCell) {
    return plainCell & IN_TAIL;
  }

  static boolean isInTail(int cell) {
    return (cell & IN_TAIL) == IN_TAIL;
  }

  /** Returns where the value of such a cell begins, counted from the start of the tail. */
  static int tailOffset(int cell) {
    return cell >>> SCALE_BITS;
  }

  /** Returns the integer that a cell holds itself, or its double's digits. */
  public static int mantissa(int cell) {
    return cell >> SCALE_BITS;
  }

  /** Returns the raw bits of the double that a cell holds itself. */
  static long doubleBits(int cell) {
    return Double.doubleToRawLongBits(mantissa(cell) / POWERS_OF_TEN[cell & IN_TAIL]);
  }

  /** Returns the raw bits of the double in a cell or its tail. */
  public static long doubleBits(byte[] row, int cellOffset, int tailOffset) {
    int cell = Bytes.getInt(row, cellOffset);
    return isInTail(cell) ? Bytes.getLong(row, tailOffset + tailOffset(cell)) : doubleBits(cell);
  }

  public static long integer(byte[] row, int cellOffset, int tailOffset) {
    int cell = Bytes.getInt(row, cellOffset);
    return isInTail(cell) ? Bytes.getLong(row, tailOffset + tailOffset(cell)) : mantissa(cell);
  }

  /** Returns where a text's bytes start. Their length is the int just before them. */
  public static int textOffset(byte[] row, int cellOffset, int tailOffset) {
    return tailOffset + tailOffset(Bytes.getInt(row, cellOffset)) + Integer.BYTES;
  }
}
