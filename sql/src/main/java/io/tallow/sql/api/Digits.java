package io.tallow.sql.api;

import io.tallow.model.bytes.Bytes;
import java.util.stream.IntStream;
import tools.jackson.core.io.NumberOutput;

/**
 * Spells numbers in ASCII, with shortcuts for what telemetry mostly is. Each method writes at a
 * position, may spoil eight bytes past its end, and gives the position after what it wrote.
 */
public final class Digits {
  private static final int THOUSAND = 1000;

  /** Below this, two numbers with three decimals are never the same double. */
  private static final double SHORT_DECIMAL_LIMIT = 1e12;

  /** The three ASCII digits of each number below a thousand, the first in the lowest bits. */
  private static final int[] DIGITS =
      IntStream.range(0, THOUSAND)
          .map(n -> 0x30_3030 + n / 100 + (n / 10 % 10 << 8) + (n % 10 << 16))
          .toArray();

  private Digits() {}

  /** Writes the shortest digits that read back to the same finite double, always with a point. */
  public static int writeDouble(double value, byte[] out, int at) {
    double magnitude = Math.abs(value);
    double thousandths = Math.rint(magnitude * THOUSAND);
    if (magnitude < SHORT_DECIMAL_LIMIT && thousandths / THOUSAND == magnitude) {
      out[at] = '-';
      int sign = (int) (Double.doubleToRawLongBits(value) >>> 63);
      long whole = (long) thousandths / THOUSAND;
      int end = writeWhole(whole, out, at + sign);
      int fraction = DIGITS[(int) ((long) thousandths - whole * THOUSAND)];
      Bytes.putInt(out, end, '.' | fraction << 8);
      return end + 5 - (Integer.numberOfLeadingZeros((fraction ^ 0x30_3030) | 1) >>> 3);
    }
    return NumberOutput.outputDouble(value, out, at);
  }

  /** Values of mixed lengths defeat branch prediction, so up to six digits take no branch. */
  public static int writeWhole(long whole, byte[] out, int at) {
    if (whole >= THOUSAND * THOUSAND) {
      return NumberOutput.outputLong(whole, out, at);
    }
    long digits = DIGITS[(int) whole / THOUSAND] | (long) DIGITS[(int) whole % THOUSAND] << 24;
    int leadingZeros = Long.numberOfTrailingZeros((digits ^ 0x3030_3030_3030L) | 1L << 40) >>> 3;
    Bytes.putLong(out, at, digits >>> (Byte.SIZE * leadingZeros));
    return at + 6 - leadingZeros;
  }

  /** Writes a second of the day as HH:MM:SS, and leaves a point just past the end. */
  public static int writeClock(int seconds, byte[] out, int at) {
    Bytes.putInt(out, at, DIGITS[seconds / 3600] >>> 8 | ':' << 16);
    Bytes.putInt(out, at + 3, DIGITS[seconds / 60 % 60] >>> 8 | ':' << 16);
    Bytes.putInt(out, at + 6, DIGITS[seconds % 60] >>> 8 | '.' << 16);
    return at + 8;
  }

  /** Writes a number below a thousand as three digits. */
  public static void writeThree(int number, byte[] out, int at) {
    Bytes.putInt(out, at, DIGITS[number]);
  }
}
