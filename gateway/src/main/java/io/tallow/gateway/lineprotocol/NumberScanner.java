package io.tallow.gateway.lineprotocol;

import ch.randelshofer.fastdoubleparser.JavaDoubleParser;
import io.tallow.model.ColumnType;
import java.nio.charset.StandardCharsets;

/** Reads numbers, booleans and timestamps. Each read leaves its result in {@link #bits()}. */
final class NumberScanner {
  private static final long ZEROS = 0x3030_3030_3030_3030L;
  private static final int SAFE_DIGITS = 18;
  private static final long[] WHOLE_POWERS = {
    1, 10, 100, 1_000, 10_000, 100_000, 1_000_000, 10_000_000, 100_000_000
  };

  private final byte[] bytes;
  private final TextScanner text;
  private long bits;
  private int decimals;
  private ColumnType type = ColumnType.DOUBLE;

  NumberScanner(Body body, TextScanner text) {
    this.bytes = body.bytes();
    this.text = text;
  }

  long bits() {
    return bits;
  }

  /** The number of decimals that {@link #readShortFloat} found. */
  int decimals() {
    return decimals;
  }

  /** The type that {@link #readValue} found. */
  ColumnType type() {
    return type;
  }

  /**
   * Reads a float of at most seven characters, which most sensor values are, without branching on
   * its shape. It stays a mantissa and a number of decimals, as batches store it. Gives the
   * position after it, or -1 if something else is there.
   */
  int readShortFloat(int start) {
    int minus = bytes[start] == '-' ? 1 : 0;
    long word = Body.word(bytes, start + minus);
    long nonDigits = nonDigits(word);
    int wholeBits = Long.numberOfTrailingZeros(nonDigits) & 0x78;
    int point = ((((int) (word >>> wholeBits) & 0xff) ^ '.') - 1) >>> 31;
    int endBits = Long.numberOfTrailingZeros(nonDigits & (nonDigits - point)) & 0x78;
    int digitBits = endBits - point * Byte.SIZE;
    int next = (int) (word >>> endBits) & 0xff;
    if (endBits == Long.SIZE || digitBits == 0 || (next != ',' && next != ' ')) {
      return -1;
    }
    long whole = (1L << wholeBits) - 1;
    long withoutPoint = (word & whole) | ((word >>> Byte.SIZE) & ~whole);
    long magnitude = valueOf(withoutPoint, digitBits);
    if (magnitude < minus) {
      return -1; // A mantissa cannot hold the sign of -0.0.
    }
    bits = (magnitude ^ -minus) + minus;
    decimals = (digitBits - wholeBits) >>> 3;
    return start + minus + (endBits >>> 3);
  }

  /** Reads any value but a string, and gives the position after it. */
  int readValue(int start) {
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
    int digitsStart = bytes[start] == '-' ? start + 1 : start;
    int end = readDigits(digitsStart);
    if (end == digitsStart || bytes[end] == ',' || !TextScanner.endsValue(bytes[end])) {
      throw new BadLine("the timestamp " + token(start) + " is not a whole number");
    }
    finishInteger(start, digitsStart, end, false);
    return end;
  }

  private int readFloat(int start, int wholeDigits, int wholeEnd) {
    int end = bytes[wholeEnd] == '.' ? readDigits(wholeEnd + 1) : wholeEnd;
    if (wholeDigits == 0 && end == wholeEnd + 1) {
      throw notAValue(start);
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
    type = ColumnType.DOUBLE;
    bits = Double.doubleToRawLongBits(value);
    return end;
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
    long value = 0;
    int position = start;
    int count;
    do {
      long word = Body.word(bytes, position);
      count = Long.numberOfTrailingZeros(nonDigits(word)) >>> 3;
      if (count > 0) {
        value = value * WHOLE_POWERS[count] + valueOf(word, count * Byte.SIZE);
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
    return (distance | (distance + 0x7676_7676_7676_7676L)) & 0x8080_8080_8080_8080L;
  }

  /** The value of the ASCII digits in a word's lowest bits. */
  private static long valueOf(long word, int digitBits) {
    long digits = (word << (Long.SIZE - digitBits)) & 0x0f0f_0f0f_0f0f_0f0fL;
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
