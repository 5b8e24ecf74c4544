package io.tallow.model.expression;

import static io.tallow.model.expression.Timestamps.DAY;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Conversions between types. Without a zone, a time and a wall-clock reading have the same bits.
 */
final class Casts {
  private static final double TWO_TO_THE_63 = 0x1p63;

  private Casts() {}

  /** Returns null if neither side is held as text. */
  static @Nullable RowFunction ofRows(Expression.Call call) {
    ValueType from = call.argument(0).type();
    ValueType to = call.type();
    if (from.storage() != ValueType.Storage.TEXTS && to.storage() != ValueType.Storage.TEXTS) {
      return null;
    }
    if (call.operation() == Operation.FROM_NANOS) {
      return row ->
          trimmed(BigDecimal.valueOf(row.integer(0), (int) row.integer(1)), (int) row.integer(2));
    }
    return row -> convert(row.get(0), from, to, row.count() > 1 ? row.zone() : ZoneOffset.UTC);
  }

  /** Drops trailing zeros, but keeps this many decimals. */
  static BigDecimal trimmed(BigDecimal value, int fewestDecimals) {
    BigDecimal coarse = value.setScale(fewestDecimals, RoundingMode.DOWN);
    return coarse.compareTo(value) == 0 ? coarse : value.stripTrailingZeros();
  }

  private static Object convert(Object value, ValueType from, ValueType to, ZoneId zone) {
    if (to == ValueType.TEXT) {
      return ValueText.format(from, value, zone);
    }
    return switch (value) {
      case String text -> ValueText.read(to, text, zone);
      case List<?> elements -> {
        List<@Nullable Object> converted = new ArrayList<>();
        for (Object element : elements) {
          converted.add(
              element == null ? null : convert(element, from.element(), to.element(), zone));
        }
        yield converted;
      }
      case Interval interval -> DateFunctions.timeOfDay(interval);
      case Number number when from == ValueType.NUMERIC -> ofNumeric(number, to);
      case Long whole when to == ValueType.NUMERIC -> Numerics.ofInteger(from, whole);
      case Long nanos when to == ValueType.INTERVAL -> new Interval(0, 0, nanos);
      case Double real when to == ValueType.NUMERIC -> Numerics.ofDouble(from, real);
      default -> convertElement(Values.constant(from, value), to, zone);
    };
  }

  /** An element of an array goes the way of a column. */
  private static Object convertElement(Expression value, ValueType to, ZoneId zone) {
    Expression name = Expression.Constant.of(zone.getId());
    Expression converted =
        value.type() == ValueType.TIMESTAMP
            ? Expression.Call.of(Operation.TO_LOCAL, ValueType.LOCAL_TIMESTAMP, value, name)
            : value;
    converted = Expression.Call.of(Operation.CAST, to, converted);
    if (to == ValueType.TIMESTAMP) {
      converted = Expression.Call.of(Operation.FROM_LOCAL, to, converted, name);
    }
    return Objects.requireNonNull(Values.of(Evaluator.fold(converted)));
  }

  private static Object ofNumeric(Number value, ValueType to) {
    if (to.storage() == ValueType.Storage.DOUBLES) {
      double result = to == ValueType.REAL ? value.floatValue() : value.doubleValue();
      if (value instanceof BigDecimal finite
          && (Double.isInfinite(result) || (result == 0 && finite.signum() != 0))) {
        throw Failures.outOfRange(to);
      }
      return result;
    }
    if (!(value instanceof BigDecimal finite)) {
      throw Failures.unsupported("converting " + value + " to " + to.sqlName());
    }
    BigInteger whole = finite.setScale(0, RoundingMode.HALF_UP).toBigInteger();
    if (to != ValueType.UNSIGNED) {
      return fit(to, whole.longValueExact());
    }
    if (whole.signum() < 0 || whole.bitLength() > Long.SIZE) {
      throw Failures.outOfRange(to);
    }
    return whole.longValue();
  }

  /** With a last operand of TRUE, a date beyond all times becomes the first or the last of them. */
  static boolean saturates(Expression.Call conversion) {
    return conversion.type().isTimestamp()
        && conversion.arguments().getLast().equals(Expression.Constant.TRUE);
  }

  static Vector cast(Operands operands, boolean saturates) {
    ValueType from = operands.type(0);
    ValueType to = operands.resultType();
    boolean toDoubles = to.storage() == ValueType.Storage.DOUBLES;
    if (from.storage() == ValueType.Storage.DOUBLES) {
      double[] values = operands.doubles(0);
      return toDoubles
          ? operands.toDoubles(row -> values[row])
          : operands.toLongs(row -> round(values[row], to));
    }
    long[] values = operands.longs(0);
    if (toDoubles) {
      return operands.toDoubles(row -> toDouble(values[row], from));
    }
    if (to == ValueType.OID) {
      // As in PostgreSQL, the bits of a negative integer are kept.
      long mask = from == ValueType.INTEGER || from == ValueType.SMALLINT ? 0xFFFF_FFFFL : -1;
      return operands.toLongs(row -> fit(to, values[row] & mask));
    }
    LongUnaryOperator conversion =
        saturates && from == ValueType.DATE ? Casts::nearestTime : betweenLongs(from, to);
    return operands.toLongs(row -> conversion.applyAsLong(values[row]));
  }

  /** Whole microseconds fit a double, so for them one division gives the nearest. */
  static Vector fromNanos(Expression.Call call, Rows rows) {
    Vector.Longs nanos = (Vector.Longs) Evaluator.evaluate(call.argument(0), rows);
    long[] values = nanos.values();
    long unit = Math.powExact(10L, (int) ((Expression.Constant) call.argument(1)).asLong());
    long micros = unit / Timestamps.MICROSECOND;
    double[] results = new double[rows.size()];
    for (int row = 0; row < results.length; ) {
      long value = values[row];
      long whole = value / Timestamps.MICROSECOND;
      double result = (double) whole / micros + (double) (value % Timestamps.MICROSECOND) / unit;
      // Steps between rows mostly repeat, and divisions are slow.
      while (row < results.length && values[row] == value) {
        results[row++] = result;
      }
    }
    return new Vector.Doubles(results, nanos.nulls(), results.length);
  }

  private static long nearestTime(long day) {
    return day > Long.MAX_VALUE / DAY
        ? Long.MAX_VALUE
        : day < Long.MIN_VALUE / DAY ? Long.MIN_VALUE : day * DAY;
  }

  private static LongUnaryOperator betweenLongs(ValueType from, ValueType to) {
    if (from == ValueType.DATE && to.isTimestamp()) {
      return day -> Math.multiplyExact(day, DAY);
    }
    if (from.isTimestamp() && !to.isTimestamp() && !to.isInteger()) {
      return to == ValueType.DATE ? time -> Math.floorDiv(time, DAY) : t -> Math.floorMod(t, DAY);
    }
    if (to == ValueType.BOOLEAN) {
      return value -> value == 0 ? 0 : 1;
    }
    boolean changesSign = (from == ValueType.UNSIGNED) != (to == ValueType.UNSIGNED);
    return value -> {
      if (changesSign && value < 0) {
        throw Failures.outOfRange(to);
      }
      return value;
    };
  }

  /** Checks the range of the integers that are narrower than a long. */
  static long fit(ValueType type, long value) {
    if (type == ValueType.OID && value >>> Integer.SIZE != 0) {
      throw Failures.outOfRange(type);
    }
    if (type == ValueType.INTEGER
        ? (int) value != value
        : type == ValueType.SMALLINT && (short) value != value) {
      throw Failures.outOfRange(type);
    }
    return value;
  }

  static double toReal(double value) {
    float narrow = (float) value;
    if ((Float.isInfinite(narrow) && Double.isFinite(value)) || (narrow == 0 && value != 0)) {
      throw Failures.outOfRange(ValueType.REAL);
    }
    return narrow;
  }

  private static double toDouble(long value, ValueType from) {
    // Halving keeps the lowest bit, so that the result is still rounded correctly.
    return from == ValueType.UNSIGNED && value < 0
        ? (double) ((value >>> 1) | (value & 1)) * 2
        : (double) value;
  }

  private static long round(double value, ValueType to) {
    double whole = Math.rint(value);
    double lowest = to == ValueType.UNSIGNED ? 0 : -TWO_TO_THE_63;
    if (Double.isNaN(whole) || whole < lowest || whole >= lowest + 2 * TWO_TO_THE_63) {
      throw Failures.outOfRange(to);
    }
    return whole < TWO_TO_THE_63 ? (long) whole : (long) (whole - TWO_TO_THE_63) + Long.MIN_VALUE;
  }
}
