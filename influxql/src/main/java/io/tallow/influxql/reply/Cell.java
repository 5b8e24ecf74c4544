package io.tallow.influxql.reply;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tallow.model.expression.Timestamps;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.sql.api.Digits;
import io.tallow.sql.api.JsonText;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.NumberOutput;

/**
 * Spells one column's values in JSON, as InfluxDB does. Each method writes at a position, and gives
 * the position after what it wrote.
 */
final class Cell {
  private static final byte[] NULL = "null".getBytes(US_ASCII);
  private static final byte[] TRUE = "true".getBytes(US_ASCII);
  private static final byte[] FALSE = "false".getBytes(US_ASCII);

  /** Room for anything but a text, and for the spare bytes that whole words write. */
  private static final int LONGEST_OTHER = 56;

  private final ValueType type;
  private final long epochNanos;
  private final ZoneId zone;
  private Vector vector = new Vector.Longs(new long[0], null, 0);
  private boolean @Nullable [] nulls;
  private int widest;
  private long day = Long.MIN_VALUE;
  private byte[] date = NULL;
  private @Nullable ZoneOffset offset;
  private byte[] offsetId = NULL;

  /** Times are counted in the epoch's unit, or with 0 written as RFC 3339. */
  Cell(ValueType type, long epochNanos, ZoneId zone) {
    this.type = type;
    this.epochNanos = epochNanos;
    this.zone = zone;
  }

  void read(Vector column) {
    vector = column;
    nulls = column instanceof Vector.Texts ? null : column.nulls();
    widest =
        LONGEST_OTHER
            + (column instanceof Vector.Texts texts ? JsonText.roomFor(texts.longest()) : 0);
  }

  /** The most room that any row needs. */
  int widest() {
    return widest;
  }

  /** JSON has no number for NaN or an infinity, so those are missing too. */
  boolean isMissing(int row) {
    return vector.isNull(row)
        || (vector instanceof Vector.Doubles doubles && !Double.isFinite(doubles.values()[row]));
  }

  @Nullable String text(int row) {
    return vector instanceof Vector.Texts texts ? texts.values()[row] : null;
  }

  int write(int row, byte[] out, int at) {
    if (nulls != null && nulls[row]) {
      return copy(NULL, out, at);
    }
    if (vector instanceof Vector.Doubles doubles) {
      return writeDouble(doubles.values()[row], out, at);
    }
    if (vector instanceof Vector.Longs longs) {
      return writeLong(longs.values()[row], out, at);
    }
    String text = text(row);
    return text == null ? copy(NULL, out, at) : JsonText.write(text, out, at);
  }

  private int writeLong(long value, byte[] out, int at) {
    return switch (type) {
      case TIMESTAMP ->
          epochNanos == 0
              ? writeTime(value, out, at)
              : NumberOutput.outputLong(value / epochNanos, out, at);
      case BOOLEAN -> copy(value != 0 ? TRUE : FALSE, out, at);
      case UNSIGNED -> copy(Long.toUnsignedString(value).getBytes(US_ASCII), out, at);
      default -> NumberOutput.outputLong(value, out, at);
    };
  }

  /** A whole number has no point, and only a very large or small one has an exponent. */
  private static int writeDouble(double value, byte[] out, int at) {
    double magnitude = Math.abs(value);
    if (magnitude < 1e7 && (magnitude >= 1e-3 || magnitude == 0)) {
      int end = Digits.writeDouble(value, out, at);
      return out[end - 1] == '0' && out[end - 2] == '.' ? end - 2 : end;
    }
    if (!Double.isFinite(value)) {
      return copy(NULL, out, at);
    }
    if (magnitude < 1e15 && value == Math.rint(value)) {
      return NumberOutput.outputLong((long) value, out, at);
    }
    String shortest = Double.toString(value);
    String text =
        magnitude >= 1e-6 && magnitude < 1e21
            ? new BigDecimal(shortest).stripTrailingZeros().toPlainString()
            : shortest.replace(".0E", "E").replace("E-", "e-").replace("E", "e+");
    return copy(text.getBytes(US_ASCII), out, at);
  }

  /** RFC 3339 in the zone, without zeros at the end of its fraction. */
  private int writeTime(long time, byte[] out, int at) {
    long second = Math.floorDiv(time, Timestamps.SECOND);
    ZoneOffset present =
        zone instanceof ZoneOffset fixed
            ? fixed
            : zone.getRules().getOffset(Instant.ofEpochSecond(second));
    if (!present.equals(offset)) {
      offset = present;
      offsetId = (present.getId() + '"').getBytes(US_ASCII);
    }
    long local = second + present.getTotalSeconds();
    long secondsInDay = Timestamps.DAY / Timestamps.SECOND;
    if (Math.floorDiv(local, secondsInDay) != day) {
      day = Math.floorDiv(local, secondsInDay);
      date = ("\"" + LocalDate.ofEpochDay(day) + "T").getBytes(US_ASCII);
    }
    int end = Digits.writeClock((int) (local - day * secondsInDay), out, copy(date, out, at));
    int nanos = (int) (time - second * Timestamps.SECOND);
    if (nanos != 0) {
      Digits.writeThree(nanos / 1_000_000, out, end + 1);
      Digits.writeThree(nanos / 1000 % 1000, out, end + 4);
      Digits.writeThree(nanos % 1000, out, end + 7);
      end += 10;
      while (out[end - 1] == '0') {
        end--;
      }
    }
    return copy(offsetId, out, end);
  }

  private static int copy(byte[] bytes, byte[] out, int at) {
    System.arraycopy(bytes, 0, out, at, bytes.length);
    return at + bytes.length;
  }
}
