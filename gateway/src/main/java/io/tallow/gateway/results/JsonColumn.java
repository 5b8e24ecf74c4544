package io.tallow.gateway.results;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.model.bytes.Bytes;
import io.tallow.model.expression.NanText;
import io.tallow.model.expression.Timestamps;
import io.tallow.model.expression.ValueText;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Values;
import io.tallow.model.expression.Vector;
import io.tallow.sql.api.Digits;
import io.tallow.sql.api.JsonText;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.JsonStringEncoder;
import tools.jackson.core.io.NumberOutput;

/**
 * Spells one column's values in JSON. It has shortcuts for what telemetry mostly is, and a library
 * does the rest. Each method writes at a position, and gives the position after what it wrote.
 */
final class JsonColumn {
  private static final byte[] NULL = "null".getBytes(US_ASCII);
  private static final byte[] TRUE = "true".getBytes(US_ASCII);
  private static final byte[] FALSE = "false".getBytes(US_ASCII);

  /** Room for anything but a text, and for the spare bytes that whole words write. */
  private static final int LONGEST_OTHER = 64;

  private static final int THOUSAND = 1000;
  private static final int FEWEST_REPEATS = 4;

  private static final Set<ValueType> DIRECT =
      EnumSet.of(
          ValueType.BOOLEAN,
          ValueType.INTEGER,
          ValueType.BIGINT,
          ValueType.UNSIGNED,
          ValueType.DOUBLE,
          ValueType.TEXT,
          ValueType.TIMESTAMP);

  private final boolean isSpelled;
  private final ValueType type;
  private final Vector vector;
  private final boolean showsNanBits;
  private final boolean @Nullable [] nulls;
  private long day = Long.MIN_VALUE;
  private long dateHead;
  private int dateTail;
  private @Nullable String lastText;
  private byte @Nullable [] lastBytes;
  private int repeats;
  private byte[] spelled = NULL;

  JsonColumn(ValueType type, Vector vector, boolean showsNanBits) {
    this.showsNanBits = showsNanBits;
    this.isSpelled = !DIRECT.contains(type);
    this.type = type;
    this.vector = vector;
    this.nulls = vector instanceof Vector.Texts ? null : vector.nulls();
  }

  /**
   * Whether each row must be {@linkplain #prepare prepared}: the types that only expressions have.
   */
  boolean isSpelled() {
    return isSpelled;
  }

  /**
   * Spells one row, and returns its length. A whole page at once could be huge, since its rows may
   * share one long array.
   */
  int prepare(int row) {
    if (vector.isNull(row)) {
      spelled = NULL;
    } else {
      String json =
          type == ValueType.NUMERIC
              ? number(((Vector.Texts) vector).get(row))
              : spell(type, Values.at(type, vector, row));
      spelled = json.getBytes(UTF_8);
    }
    return spelled.length;
  }

  private static String spell(ValueType type, @Nullable Object value) {
    if (value == null) {
      return "null";
    }
    if (value instanceof List<?> elements) {
      return elements.stream()
          .map(each -> spell(type.element(), each))
          .collect(Collectors.joining(",", "[", "]"));
    }
    String text = ValueText.format(type, value, ZoneOffset.UTC);
    return switch (type) {
      case BOOLEAN -> text;
      case TIMESTAMP -> '"' + Instant.EPOCH.plusNanos((Long) value).toString() + '"';
      case LOCAL_TIMESTAMP -> '"' + text.replace(' ', 'T') + '"';
      default ->
          type.isNumber()
              ? number(text)
              : '"' + new String(JsonStringEncoder.getInstance().quoteAsUTF8(text), UTF_8) + '"';
    };
  }

  /** JSON has no number for NaN or an infinity. */
  private static String number(String text) {
    return Character.isDigit(text.charAt(text.length() - 1)) ? text : '"' + text + '"';
  }

  /** The most that {@link #write} needs for any row, besides what is prepared. */
  int widest() {
    return LONGEST_OTHER
        + (!isSpelled && vector instanceof Vector.Texts texts
            ? JsonText.roomFor(texts.longest())
            : 0);
  }

  int write(int row, byte[] out, int at) {
    if (isSpelled) {
      return copy(spelled, out, at);
    }
    if (nulls != null && nulls[row]) {
      return copy(NULL, out, at);
    }
    if (vector instanceof Vector.Doubles doubles) {
      return writeDouble(doubles.values()[row], out, at);
    }
    if (vector instanceof Vector.Texts texts) {
      String text = texts.values()[row];
      if (text == null) {
        return copy(NULL, out, at);
      }
      return writeRepeating(text, out, at);
    }
    long value = ((Vector.Longs) vector).values()[row];
    return type == ValueType.TIMESTAMP ? writeTime(value, out, at) : writeInteger(value, out, at);
  }

  /** A tag repeats all through its series, so a text is kept encoded once it comes again. */
  @SuppressWarnings("ReferenceEquality")
  private int writeRepeating(String text, byte[] out, int at) {
    if (text == lastText && lastBytes != null) {
      return copy(lastBytes, out, at);
    }
    int end = JsonText.write(text, out, at);
    repeats = text == lastText ? repeats + 1 : 0;
    lastBytes = repeats < FEWEST_REPEATS ? null : Arrays.copyOfRange(out, at, end);
    lastText = text;
    return end;
  }

  private int writeInteger(long value, byte[] out, int at) {
    return switch (type) {
      case BOOLEAN -> copy(value != 0 ? TRUE : FALSE, out, at);
      case UNSIGNED -> copy(Long.toUnsignedString(value).getBytes(US_ASCII), out, at);
      default ->
          value >= 0 ? Digits.writeWhole(value, out, at) : NumberOutput.outputLong(value, out, at);
    };
  }

  private int writeDouble(double value, byte[] out, int at) {
    return Double.isFinite(value)
        ? Digits.writeDouble(value, out, at)
        : JsonText.write(showsNanBits ? NanText.exactly(value) : ValueText.format(value), out, at);
  }

  /** Writes RFC 3339 in UTC, with no, three, six or nine decimals. */
  private int writeTime(long time, byte[] out, int at) {
    if (Math.floorDiv(time, Timestamps.DAY) != day) {
      day = Math.floorDiv(time, Timestamps.DAY);
      byte[] date = ("\"" + LocalDate.ofEpochDay(day) + "T").getBytes(US_ASCII);
      dateHead = Bytes.getLong(date, 0);
      dateTail = Bytes.getInt(date, Long.BYTES);
    }
    Bytes.putLong(out, at, dateHead);
    Bytes.putInt(out, at + Long.BYTES, dateTail);
    long inDay = time - day * Timestamps.DAY;
    int seconds = (int) (inDay / Timestamps.SECOND);
    int clock = at + Long.BYTES + Integer.BYTES;
    int end = Digits.writeClock(seconds, out, clock);
    int nanos = (int) (inDay - seconds * Timestamps.SECOND);
    if (nanos != 0) {
      Digits.writeThree(nanos / THOUSAND / THOUSAND, out, end + 1);
      Digits.writeThree(nanos / THOUSAND % THOUSAND, out, end + 4);
      Digits.writeThree(nanos % THOUSAND, out, end + 7);
      end += nanos % THOUSAND != 0 ? 10 : nanos % (THOUSAND * THOUSAND) != 0 ? 7 : 4;
    }
    out[end] = 'Z';
    out[end + 1] = '"';
    return end + 2;
  }

  private static int copy(byte[] bytes, byte[] out, int at) {
    System.arraycopy(bytes, 0, out, at, bytes.length);
    return at + bytes.length;
  }
}
