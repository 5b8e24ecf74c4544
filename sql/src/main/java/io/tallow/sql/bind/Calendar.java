package io.tallow.sql.bind;

import static io.tallow.model.expression.ValueType.BIGINT;
import static io.tallow.model.expression.ValueType.DATE;
import static io.tallow.model.expression.ValueType.INTERVAL;
import static io.tallow.model.expression.ValueType.LOCAL_TIMESTAMP;
import static io.tallow.model.expression.ValueType.NUMERIC;
import static io.tallow.model.expression.ValueType.TIME;
import static io.tallow.model.expression.ValueType.TIMESTAMP;

import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Interval;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.TimeUnits;
import io.tallow.model.expression.Timestamps;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Values;
import io.tallow.sql.syntax.Errors;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Builds calendar arithmetic from a few operations. With a fixed offset most of them fall away. */
public final class Calendar {
  /** Monday 3 January 2000, so that weeks start on Mondays, as in TimescaleDB. */
  static final long DEFAULT_ORIGIN = 946_857_600L * Timestamps.SECOND;

  /** Of a second, a millisecond and a microsecond: the nanoseconds in each, as a power of ten. */
  private static final Map<String, Integer> DIGITS_OF_UNIT =
      Map.of("second", 9, "millisecond", 6, "microsecond", 3);

  private static final Map<String, Integer> MONTHS_OF_UNIT =
      Map.of(
          "month",
          1,
          "quarter",
          3,
          "year",
          12,
          "decade",
          120,
          "century",
          1200,
          "millennium",
          12_000);

  private static final Constant IN_SECONDS = Calls.integer(9);

  private Calendar() {}

  /** Adds an interval to a time, a reading, a date or a time of day. */
  static Expression shift(Expression start, Expression by, ZoneId sessionZone) {
    Expression time = start.type() == DATE ? Calls.convert(start, LOCAL_TIMESTAMP) : start;
    ZoneId zone = time.type() == TIMESTAMP ? sessionZone : ZoneOffset.UTC;
    if (time.type() != TIME
        && by instanceof Constant constant
        && Values.of(constant) instanceof Interval length
        && length.months() == 0
        && (length.days() == 0 || zone instanceof ZoneOffset)
        && Math.abs(length.length().toDays()) < Long.MAX_VALUE / Timestamps.DAY) {
      return Calls.call(Operation.ADD, time.type(), time, Calls.integer(length.totalNanos()));
    }
    return Calls.call(Operation.SHIFT, time.type(), time, by, Constant.of(zone.getId()));
  }

  static Expression truncate(String spelling, Expression time, ZoneId zone) {
    String unit = TimeUnits.named(spelling);
    if (time.type() == INTERVAL) {
      return checked(Operation.TRUNCATE_INTERVAL, INTERVAL, time, unit);
    }
    Integer months = MONTHS_OF_UNIT.get(unit);
    Expression local = toLocal(time, zone);
    Expression start;
    if (months != null) {
      // Centuries start in years that end in 01.
      start = monthBucket(local, months, (months > 120 ? 2001 - 1970 : 2000 - 1970) * 12L);
    } else if (DIGITS_OF_UNIT.containsKey(unit)
        || List.of("minute", "hour", "day", "week").contains(unit)) {
      Interval width = Interval.parse("1 " + unit);
      if (width.days() == 0 || zone instanceof ZoneOffset || time.type() != TIMESTAMP) {
        return bucket(width, time, zone, defaultOrigin(width));
      }
      start = Calls.bucket(local, width.totalNanos(), DEFAULT_ORIGIN);
    } else {
      throw Errors.invalid("unit \"" + spelling + "\" is not supported by date_trunc");
    }
    return time.type() == TIMESTAMP ? fromLocal(start, zone) : start;
  }

  /**
   * Buckets of wall-clock time, none of which starts after a time in it. The origin is a wall-clock
   * reading too, and for months only its month counts.
   */
  static Expression bucket(Interval width, Expression time, ZoneId zone, long origin) {
    if (time.type() == LOCAL_TIMESTAMP) {
      return toLocal(
          bucket(width, fromLocal(time, ZoneOffset.UTC), ZoneOffset.UTC, origin), ZoneOffset.UTC);
    }
    if (width.months() != 0) {
      Expression local = toLocal(time, zone);
      LocalDate first = LocalDate.ofEpochDay(Math.floorDiv(origin, Timestamps.DAY));
      long month = (first.getYear() - 1970) * 12L + first.getMonthValue() - 1;
      long intoMonth = origin - first.withDayOfMonth(1).toEpochDay() * Timestamps.DAY;
      Expression start = monthBucket(shifted(local, -intoMonth), width.months(), month);
      return inZone(Operation.FIRST_AT_LOCAL, TIMESTAMP, shifted(start, intoMonth), zone);
    }
    return bucket(width.totalNanos(), time, zone, origin);
  }

  /** The same for an instant, and a width that has no months. */
  public static Expression bucket(long nanos, Expression time, ZoneId zone, long origin) {
    if (zone instanceof ZoneOffset offset) {
      long start = Math.floorMod(origin, nanos) - offset.getTotalSeconds() * Timestamps.SECOND;
      return Calls.bucket(time, nanos, start);
    }
    Expression local = toLocal(time, zone);
    Expression localStart = Calls.bucket(local, nanos, origin);
    if (nanos > Timestamps.HOUR) {
      return inZone(Operation.FIRST_AT_LOCAL, TIMESTAMP, localStart, zone);
    }
    // An hour that repeats when the clocks go back must stay two buckets, so keep the offset.
    Expression intoBucket = Calls.call(Operation.SUBTRACT, BIGINT, local, localStart);
    return Calls.call(Operation.SUBTRACT, TIMESTAMP, time, intoBucket);
  }

  /** Buckets count from Monday 2000-01-03, and those of months from the first of that January. */
  static long defaultOrigin(Interval width) {
    return width.months() == 0 ? DEFAULT_ORIGIN : DEFAULT_ORIGIN - 2 * Timestamps.DAY;
  }

  private static Expression shifted(Expression time, long nanos) {
    return nanos == 0 ? time : Calls.call(Operation.ADD, time.type(), time, Calls.integer(nanos));
  }

  /** A field as a numeric. */
  static Expression extract(String spelling, Expression value, ZoneId zone) {
    String field = TimeUnits.named(spelling);
    boolean isEpoch = field.equals("epoch");
    if (value.type() == INTERVAL) {
      Expression nanos = Calls.operand(value, Operation.DIFFERENCE, 0);
      return isEpoch && nanos != null
          ? seconds(nanos, NUMERIC, 6)
          : checked(Operation.INTERVAL_FIELD, NUMERIC, value, field);
    }
    if (isEpoch && value.type() != DATE) {
      return seconds(unlabelled(value), NUMERIC, 6);
    }
    Expression local = toLocal(value, zone);
    if (value.type() == TIMESTAMP && field.matches("timezone(_hour|_minute)?")) {
      return ofOffset(field, Calls.call(Operation.SUBTRACT, BIGINT, local, value));
    }
    Integer digits = DIGITS_OF_UNIT.get(field);
    if (digits == null) {
      return Calls.convert(checked(Operation.EXTRACT, BIGINT, local, field), NUMERIC);
    }
    Expression nanos = checked(Operation.EXTRACT, BIGINT, local, "second");
    return Calls.call(
        Operation.FROM_NANOS, NUMERIC, nanos, Calls.integer(digits), Calls.integer(digits - 3));
  }

  /** Nanoseconds as seconds. A numeric shows at least so many decimals. */
  static Expression seconds(Expression nanos, ValueType type, int decimals) {
    return Calls.call(Operation.FROM_NANOS, type, nanos, IN_SECONDS, Calls.integer(decimals));
  }

  /** The time in {@code extract(epoch from time)}, or null for any other expression. */
  static @Nullable Expression timeOfEpoch(@Nullable Expression expression) {
    Expression time = Calls.operand(expression, Operation.FROM_NANOS, 0);
    return time != null && time.type() == TIMESTAMP ? time : null;
  }

  /**
   * What to group by. Storage nodes group by a bucket much faster than by its seconds or its
   * reading, and each of those tells buckets apart.
   */
  static Expression asKey(Expression written) {
    Expression time = Objects.requireNonNullElse(timeOfEpoch(written), unlabelled(written));
    return time instanceof Expression.Bucket bucket && bucket.width() >= Timestamps.SECOND / 1000
        ? bucket
        : written;
  }

  /**
   * The time whose reading in UTC this is, as they have the same bits; or else the value itself.
   */
  static Expression unlabelled(Expression value) {
    Expression inner = Calls.operand(value, Operation.CAST, 0);
    return inner != null && inner.type().isTimestamp() && value.type().isTimestamp()
        ? inner
        : value;
  }

  /** The reading of a time. Anything that has no zone stays as it is. */
  static Expression toLocal(Expression time, ZoneId zone) {
    return time.type() == TIMESTAMP
        ? inZone(Operation.TO_LOCAL, LOCAL_TIMESTAMP, time, zone)
        : time;
  }

  static Expression fromLocal(Expression reading, ZoneId zone) {
    return inZone(Operation.FROM_LOCAL, TIMESTAMP, reading, zone);
  }

  private static Expression inZone(
      Operation operation, ValueType type, Expression time, ZoneId zone) {
    return zone.equals(ZoneOffset.UTC)
        ? Calls.convert(unlabelled(time), type)
        : Calls.call(operation, type, time, Constant.of(zone.getId()));
  }

  private static Expression monthBucket(Expression reading, long width, long origin) {
    return Calls.call(
        Operation.MONTH_BUCKET,
        LOCAL_TIMESTAMP,
        reading,
        Calls.integer(width),
        Calls.integer(origin));
  }

  private static Expression ofOffset(String field, Expression nanos) {
    boolean minutes = field.endsWith("minute");
    long unit =
        minutes ? Timestamps.MINUTE : field.endsWith("hour") ? Timestamps.HOUR : Timestamps.SECOND;
    Expression count = Calls.call(Operation.DIVIDE, BIGINT, nanos, Calls.integer(unit));
    return Calls.convert(
        minutes ? Calls.call(Operation.MODULO, BIGINT, count, Calls.integer(60)) : count, NUMERIC);
  }

  /** An unknown field is refused now, even if no row would reach it. */
  private static Expression checked(
      Operation operation, ValueType type, Expression value, String field) {
    Constant sample = Values.constant(value.type(), value.type() == INTERVAL ? Interval.ZERO : 0L);
    Evaluator.fold(Expression.Call.of(operation, type, sample, Constant.of(field)));
    return Calls.call(operation, type, value, Constant.of(field));
  }
}
