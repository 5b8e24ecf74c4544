package io.tallow.gateway.endpoints;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tallow.model.bytes.ByteSink;
import io.tallow.model.expression.Interval;
import io.tallow.model.expression.Timestamps;
import io.tallow.model.expression.ValueText;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import java.time.LocalDate;
import tools.jackson.core.io.JsonStringEncoder;
import tools.jackson.core.io.NumberOutput;

/**
 * Spells values in JSON. It has shortcuts for what telemetry mostly is, and a library does the
 * rest.
 */
final class JsonValues {
  private static final byte[] NULL = "null".getBytes(US_ASCII);
  private static final byte[] TRUE = "true".getBytes(US_ASCII);
  private static final byte[] FALSE = "false".getBytes(US_ASCII);
  private static final int LONGEST_NUMBER = 40;
  private static final int THOUSAND = 1000;

  /** Below this, two numbers with three decimals are never the same double. */
  private static final double SHORT_DECIMAL_LIMIT = 1e12;

  private long day = Long.MIN_VALUE;
  private byte[] dayPrefix = new byte[0];

  void put(ByteSink out, ValueType type, Vector vector, int row) {
    if (vector instanceof Vector.Doubles doubles && !doubles.isNull(row)) {
      putDouble(out, doubles.values()[row]);
    } else if (vector instanceof Vector.Texts texts && !texts.isNull(row)) {
      putText(out, texts.get(row));
    } else if (vector instanceof Vector.Longs longs && !longs.isNull(row)) {
      putLong(out, type, longs.values()[row]);
    } else {
      put(out, NULL);
    }
  }

  private void putLong(ByteSink out, ValueType type, long value) {
    switch (type) {
      case TIMESTAMP -> putTime(out, value);
      case BOOLEAN -> put(out, value != 0 ? TRUE : FALSE);
      case UNSIGNED -> put(out, Long.toUnsignedString(value).getBytes(US_ASCII));
      case INTERVAL -> putText(out, Interval.format(value));
      case BIGINT, DOUBLE, TEXT ->
          out.resize(NumberOutput.outputLong(value, out.reserve(LONGEST_NUMBER), out.size()));
    }
  }

  void putText(ByteSink out, String text) {
    int length = text.length();
    byte[] bytes = out.reserve(length + 2);
    int end = out.size();
    bytes[end++] = '"';
    for (int i = 0; i < length; i++) {
      char next = text.charAt(i);
      if (next < ' ' || next > '~' || next == '"' || next == '\\') {
        out.putByte('"');
        put(out, JsonStringEncoder.getInstance().quoteAsUTF8(text));
        out.putByte('"');
        return;
      }
      bytes[end++] = (byte) next;
    }
    bytes[end++] = '"';
    out.resize(end);
  }

  /** Writes the shortest digits that read back to the same double, always with a point. */
  private void putDouble(ByteSink out, double value) {
    byte[] bytes = out.reserve(LONGEST_NUMBER);
    int end = out.size();
    double magnitude = Math.abs(value);
    double thousandths = Math.rint(magnitude * THOUSAND);
    if (magnitude < SHORT_DECIMAL_LIMIT && thousandths / THOUSAND == magnitude) {
      bytes[end] = '-';
      end += (int) (Double.doubleToRawLongBits(value) >>> 63);
      long digits = (long) thousandths;
      end = NumberOutput.outputLong(digits / THOUSAND, bytes, end);
      int fraction = (int) (digits % THOUSAND);
      putThreeDigits(bytes, end, '.', fraction);
      out.resize(end + 2 + (fraction % 100 != 0 ? 1 : 0) + (fraction % 10 != 0 ? 1 : 0));
    } else if (Double.isFinite(value)) {
      out.resize(NumberOutput.outputDouble(value, bytes, end));
    } else {
      putText(out, ValueText.format(value));
    }
  }

  /** Writes RFC 3339 in UTC, with no, three, six or nine decimals. */
  private void putTime(ByteSink out, long time) {
    if (Math.floorDiv(time, Timestamps.DAY) != day) {
      day = Math.floorDiv(time, Timestamps.DAY);
      dayPrefix = ("\"" + LocalDate.ofEpochDay(day)).getBytes(US_ASCII);
    }
    put(out, dayPrefix);
    long inDay = Math.floorMod(time, Timestamps.DAY);
    int seconds = (int) (inDay / Timestamps.SECOND);
    byte[] bytes = out.reserve(LONGEST_NUMBER);
    int end = putTwoDigits(bytes, out.size(), 'T', seconds / 3600);
    end = putTwoDigits(bytes, end, ':', seconds / 60 % 60);
    end = putTwoDigits(bytes, end, ':', seconds % 60);
    int nanos = (int) (inDay % Timestamps.SECOND);
    if (nanos != 0) {
      // Each group's leading mark is overwritten by the group before it.
      putThreeDigits(bytes, end + 6, '.', nanos % THOUSAND);
      putThreeDigits(bytes, end + 3, '.', nanos / THOUSAND % THOUSAND);
      putThreeDigits(bytes, end, '.', nanos / THOUSAND / THOUSAND);
      end += nanos % THOUSAND != 0 ? 10 : nanos % (THOUSAND * THOUSAND) != 0 ? 7 : 4;
    }
    bytes[end] = 'Z';
    bytes[end + 1] = '"';
    out.resize(end + 2);
  }

  private static int putTwoDigits(byte[] bytes, int offset, char mark, int value) {
    bytes[offset] = (byte) mark;
    bytes[offset + 1] = (byte) ('0' + value / 10);
    bytes[offset + 2] = (byte) ('0' + value % 10);
    return offset + 3;
  }

  private static void putThreeDigits(byte[] bytes, int offset, char mark, int value) {
    bytes[putTwoDigits(bytes, offset, mark, value / 10)] = (byte) ('0' + value % 10);
  }

  private static void put(ByteSink out, byte[] bytes) {
    out.put(bytes, 0, bytes.length);
  }
}
