package io.tallow.gateway.lineprotocol;

import ch.randelshofer.fastdoubleparser.JavaDoubleParser;
import io.tallow.model.ColumnType;
import io.tallow.model.batch.Cells;
import java.nio.charset.StandardCharsets;
import java.util.stream.DoubleStream;

/** Reads numbers, booleans and timestamps. Each read leaves its result in {@link #bits()}. */
final class NumberScanner {
  private static final long HIGH_BITS = 0x8080_8080_8080_8080L;
  private static final long ZEROS = 0x3030_3030_3030_3030L;
  private static final int SAFE_DIGITS = 18;

  /** A double holds this many digits exactly. */
  private static final int EXACT_DIGITS = 15;

  private static final long[] WHOLE_POWERS = {
    1, 10, 100, 1_000, 10_000, 100_000, 1_000_000, 10_000_000, 100_000_000
  };

  /** All of these are exact. */
  private static final double[] POWERS_OF_TEN =
      DoubleStream.iterate(1, power -> 10 * power).limit(SAFE_DIGITS + 1).toArray();

  /** Far more than the relative error of two roundings. */
  private static final double MARGIN = 0x1p-40;

  private final byte[] bytes;
  private final TextScanner text;
  private long lastTimestamp;
  private int lastTimestampStart;
  private int lastTimestampLength;
  private long bits;
  private int cell;
  private ColumnType type = ColumnType.DOUBLE;

  NumberScanner(Body body, TextScanner text) {
    this.bytes = body.bytes();
    this.text = text;
  }

  long bits() {
    return bits;
  }

  /** The plain cell of what {@link #readValue} found. Only with none does it leave the bits. */
  int cell() {
    return cell;
  }

  /** The type that {@link #readValue} found. */
  ColumnType type() {
    return type;
  }

  /**
   * Counts the bytes before the first delimiter in a word, or gives 8. The parser's next position
   * waits for this alone, so the processor can check and convert several values at once.
   */
  static int shortLength(long word) {
    return Long.numberOfTrailingZeros((word - 0x2d2d_2d2d_2d2d_2d2dL) & HIGH_BITS) >>> 3;
  }

  /**
   * Converts a float of one to seven characters, which most sensor values are, without branching on
   * its shape. Gives its cell, or {@link Cells#NONE}.
   */
  static int shortFloat(long word, int length) {
    long minus = (((word & 0xff) ^ '-') - 1) >>> 63;
    long digits = (word ^ ZEROS ^ (minus * ('-' ^ '0'))) << (Long.SIZE - Byte.SIZE * length);
    long nonDigits = nonDigits(digits ^ ZEROS);
    long point = nonDigits >>> 7;
    digits ^= point * ('.' ^ '0');
    long hasPoint = -point >>> 63;
    long flaws = (nonDigits & (nonDigits - 1)) | (digits & (point * 0xff));
    // Moves the digits before the point one byte up, into its place.
    long magnitude = valueOf(digits + (digits & (point - hasPoint)) * 0xff);
    // A mantissa cannot hold the sign of -0.0.
    if (flaws != 0 || length <= minus + hasPoint || magnitude < minus) {
      return Cells.NONE;
    }
    int decimals = (Long.numberOfLeadingZeros(nonDigits) >>> 3) & 7;
    return Cells.plain((int) ((magnitude ^ -minus) + minus), decimals);
  }

  /**
   * Converts one to six digits and an {@code i} to a cell, or gives {@link Cells#NONE}. The length
   * counts the suffix.
   */
  static int shortInteger(long word, int length) {
    int bits = Byte.SIZE * (length - 1);
    long digits = (word ^ ZEROS) << -bits;
    boolean isPlain = bits > 0 && (byte) (word >>> bits) == 'i' && nonDigits(digits ^ ZEROS) == 0;
    return isPlain ? Cells.plain((int) valueOf(digits), 0) : Cells.NONE;
  }

  /** Reads any value but a string, and gives the position after it. */
  int readValue(int start) {
    cell = Cells.NONE;
    int digitsStart = bytes[start] == '-' ? start + 1 : start;
    int end = readDigits(digitsStart);
    byte suffix = bytes[end];
    if (end > digitsStart && (suffix == 'i' || (suffix == 'u' && digitsStart == start))) {
      requireEnd(start, end + 1);
      type = suffix == 'i' ? ColumnType.BIGINT : ColumnType.UNSIGNED;
      finishInteger(start, digitsStart, end, suffix == 'u');
      return end + 1;
    }
    return end > digitsStart || suffix == '.'
        ? readFloat(start, end - digitsStart, end)
        : readBoolean(start);
  }

  /** Reads a timestamp, and gives the position after it. */
  int readTimestamp(int start) {
    if (isLastTimestampAt(start)) {
      bits = lastTimestamp;
      return start + lastTimestampLength;
    }
    int digitsStart = bytes[start] == '-' ? start + 1 : start;
    int end = readDigits(digitsStart);
    if (end == digitsStart || bytes[end] == ',' || !TextScanner.endsValue(bytes[end])) {
      throw new BadLine("the timestamp " + token(start) + " is not a whole number");
    }
    finishInteger(start, digitsStart, end, false);
    lastTimestamp = bits;
    lastTimestampStart = start;
    lastTimestampLength = end - start;
    return end;
  }

  /** A collector gives many lines in a row one time. The byte after it is compared as well. */
  private boolean isLastTimestampAt(int start) {
    int last = lastTimestampStart;
    int tail = lastTimestampLength + 1 - Long.BYTES;
    return tail >= 0
        && tail <= 2 * Long.BYTES
        && ((Body.word(bytes, start + tail) ^ Body.word(bytes, last + tail))
                | (Body.word(bytes, start + tail / 2) ^ Body.word(bytes, last + tail / 2))
                | (Body.word(bytes, start) ^ Body.word(bytes, last)))
            == 0;
  }

  private int readFloat(int start, int wholeDigits, int wholeEnd) {
    int end = bytes[wholeEnd] == '.' ? readMoreDigits(wholeEnd + 1) : wholeEnd;
    int decimals = Math.max(0, end - wholeEnd - 1);
    type = ColumnType.DOUBLE;
    if (bits != 0 && wholeDigits + decimals <= EXACT_DIGITS && TextScanner.endsValue(bytes[end])) {
      long mantissa = bytes[start] == '-' ? -bits : bits;
      cell = Cells.plainOrNone(mantissa, decimals);
      // Mantissa and power are both exact doubles, so their quotient is rounded correctly.
      bits = Double.doubleToRawLongBits((double) mantissa / POWERS_OF_TEN[decimals]);
      return end;
    }
    if (wholeDigits == 0 && end == wholeEnd + 1) {
      throw notAValue(start);
    }
    if (wholeDigits + decimals <= SAFE_DIGITS && TextScanner.endsValue(bytes[end])) {
      double value = nearest(bits, POWERS_OF_TEN[decimals]);
      if (!Double.isNaN(value)) {
        bits = Double.doubleToRawLongBits(bytes[start] == '-' ? -value : value);
        return end;
      }
    }
    if (bytes[end] == 'e' || bytes[end] == 'E') {
      int exponent = bytes[end + 1] == '-' || bytes[end + 1] == '+' ? end + 2 : end + 1;
      end = readDigits(exponent);
      if (end == exponent) {
        throw notAValue(start);
      }
    }
    requireEnd(start, end);
    double value = JavaDoubleParser.parseDouble(bytes, start, end - start);
    if (Double.isInfinite(value)) {
      throw new BadLine(token(start) + " is too large for a float");
    }
    bits = Double.doubleToRawLongBits(value);
    return end;
  }

  /**
   * Divides with correct rounding, which saves the library reading the digits again. A first
   * quotient is corrected by its remainder, which is exact. Gives NaN if the result is too near the
   * middle between two doubles to be sure.
   */
  private static double nearest(long digits, double power) {
    double rounded = (double) digits;
    double quotient = rounded / power;
    double correction =
        (Math.fma(-quotient, power, rounded) + (double) (digits - (long) rounded)) / power;
    double value = quotient + correction * (1 - MARGIN);
    return value == quotient + correction * (1 + MARGIN) ? value : Double.NaN;
  }

  private int readBoolean(int start) {
    int end = endOfToken(start);
    bits =
        switch (ascii(start, Math.min(end, start + "false".length() + 1))) {
          case "t", "T", "true", "True", "TRUE" -> 1;
          case "f", "F", "false", "False", "FALSE" -> 0;
          case "" -> throw new BadLine("the value is missing");
          default -> throw notAValue(start);
        };
    type = ColumnType.BOOLEAN;
    return end;
  }

  /** Reads a run of digits, eight at a time. The result wraps around if they are too many. */
  private int readDigits(int start) {
    bits = 0;
    return readMoreDigits(start);
  }

  private int readMoreDigits(int start) {
    long value = bits;
    int position = start;
    int count;
    do {
      long word = Body.word(bytes, position);
      count = Long.numberOfTrailingZeros(nonDigits(word)) >>> 3;
      if (count > 0) {
        value =
            value * WHOLE_POWERS[count]
                + valueOf((word ^ ZEROS) << (Long.SIZE - count * Byte.SIZE));
      }
      position += count;
    } while (count == Long.BYTES);
    bits = value;
    return position;
  }

  /** Applies the sign to what {@link #readDigits} read, and refuses an overflow. */
  private void finishInteger(int start, int digitsStart, int end, boolean unsigned) {
    int digits = end - digitsStart;
    // Nineteen digits fit in 64 bits, so they overflow only into the sign.
    if (digits <= SAFE_DIGITS || (digits == SAFE_DIGITS + 1 && bits >= 0)) {
      bits = digitsStart > start ? -bits : bits;
      return;
    }
    try {
      String number = ascii(start, end);
      bits = unsigned ? Long.parseUnsignedLong(number) : Long.parseLong(number);
    } catch (NumberFormatException _) {
      throw new BadLine(token(start) + " does not fit in 64 bits");
    }
  }

  /** Sets the high bit of the bytes that are not digits. It is exact up to the first non-ASCII. */
  private static long nonDigits(long word) {
    long distance = word ^ ZEROS;
    return (distance | (distance + 0x7676_7676_7676_7676L)) & HIGH_BITS;
  }

  /** The value of eight digits, one a byte, the most significant in the lowest bits. */
  private static long valueOf(long digits) {
    long pairs = ((digits * (10 * (1L << 8) + 1)) >>> 8) & 0x00ff_00ff_00ff_00ffL;
    long fours = ((pairs * (100 * (1L << 16) + 1)) >>> 16) & 0x0000_ffff_0000_ffffL;
    return (fours * (10_000 * (1L << 32) + 1)) >>> 32;
  }

  private void requireEnd(int start, int end) {
    if (!TextScanner.endsValue(bytes[end])) {
      throw notAValue(start);
    }
  }

  private BadLine notAValue(int start) {
    return new BadLine(token(start) + " is not a number, a boolean or a quoted string");
  }

  private String token(int start) {
    return text.quote(start, endOfToken(start));
  }

  private int endOfToken(int start) {
    int end = start;
    while (!TextScanner.endsValue(bytes[end])) {
      end++;
    }
    return end;
  }

  private String ascii(int start, int end) {
    return new String(bytes, start, end - start, StandardCharsets.US_ASCII);
  }
}
