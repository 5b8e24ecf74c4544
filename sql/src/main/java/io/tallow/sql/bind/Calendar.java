package io.tallow.sql.bind;

import static io.tallow.model.expression.ValueType.INTERVAL;
import static io.tallow.model.expression.ValueType.TIMESTAMP;

import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Interval;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.Timestamps;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.syntax.Errors;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Builds calendar arithmetic from a few operations. With a fixed offset most of them fall away. */
final class Calendar {
  /** Monday 3 January 2000, so that weeks start on Mondays, as in TimescaleDB. */
  static final long DEFAULT_ORIGIN = 946_857_600L * Timestamps.SECOND;

  private static final Constant EPOCH = Constant.of("epoch");

  private Calendar() {}

  static Expression shift(Expression time, Interval by, ZoneId zone) {
    if (by.months() == 0 && (by.days() == 0 || zone instanceof ZoneOffset)) {
      return plus(time, by.totalNanos());
    }
    Expression local = toLocal(time, zone);
    if (by.months() != 0) {
      local = Calls.call(Operation.ADD_MONTHS, TIMESTAMP, local, Calls.integer(by.months()));
    }
    local = plus(local, new Interval(0, by.days(), 0).totalNanos());
    return plus(fromLocal(local, zone), by.nanos());
  }

  static Expression truncate(String unit, Expression time, ZoneId zone) {
    String width =
        switch (singular(unit)) {
          case "microsecond",
              "millisecond",
              "second",
              "minute",
              "hour",
              "day",
              "week",
              "month",
              "year" ->
              "1 " + unit;
          case "quarter" -> "3 months";
          case "decade" -> "10 years";
          default -> throw Errors.invalid("unit \"" + unit + "\" is not supported by date_trunc");
        };
    return bucket(Interval.parse(width), time, zone, DEFAULT_ORIGIN);
  }

  /** Buckets of wall-clock time. The origin is a wall-clock reading too; months ignore it. */
  static Expression bucket(Interval width, Expression time, ZoneId zone, long origin) {
    Expression local = toLocal(time, zone);
    if (width.months() != 0) {
      return fromLocal(
          Calls.call(Operation.MONTH_BUCKET, TIMESTAMP, local, Calls.integer(width.months())),
          zone);
    }
    long nanos = width.totalNanos();
    if (zone instanceof ZoneOffset offset) {
      long start = Math.floorMod(origin, nanos) - offset.getTotalSeconds() * Timestamps.SECOND;
      return Calls.bucket(time, nanos, start);
    }
    Expression localStart = Calls.bucket(local, nanos, origin);
    if (nanos > Timestamps.HOUR) {
      return fromLocal(localStart, zone);
    }
    // An hour that repeats when the clocks go back must stay two buckets, so keep the offset.
    Expression intoBucket = Calls.call(Operation.SUBTRACT, INTERVAL, local, localStart);
    return Calls.call(Operation.SUBTRACT, TIMESTAMP, time, intoBucket);
  }

  static Expression extract(String field, Expression value, ZoneId zone) {
    String name = singular(field);
    if (value.type() == INTERVAL && !name.equals("epoch")) {
      throw Errors.unsupported("extracting anything but epoch from an interval");
    }
    Expression input = name.equals("epoch") ? value : toLocal(value, zone);
    Expression.Call call =
        Expression.Call.of(Operation.EXTRACT, ValueType.DOUBLE, input, Constant.of(name));
    // An unknown field is refused now, even if no row would reach it.
    Evaluator.fold(
        call.mapChildren(child -> child.equals(input) ? Constant.of(TIMESTAMP, 0) : child));
    return Calls.call(call.operation(), call.type(), call.arguments());
  }

  /** The time in {@code extract(epoch from time)}, or null for any other expression. */
  static @Nullable Expression timeOfEpoch(@Nullable Expression expression) {
    return expression instanceof Expression.Call call
            && call.operation() == Operation.EXTRACT
            && call.argument(1).equals(EPOCH)
            && call.argument(0).type() == TIMESTAMP
        ? call.argument(0)
        : null;
  }

  static Expression toLocal(Expression time, ZoneId zone) {
    return inZone(Operation.TO_LOCAL, time, zone);
  }

  static Expression fromLocal(Expression time, ZoneId zone) {
    return inZone(Operation.FROM_LOCAL, time, zone);
  }

  private static Expression inZone(Operation operation, Expression time, ZoneId zone) {
    return zone.equals(ZoneOffset.UTC)
        ? time
        : Calls.call(operation, TIMESTAMP, time, Constant.of(zone.getId()));
  }

  private static Expression plus(Expression time, long nanos) {
    return nanos == 0
        ? time
        : Calls.call(Operation.ADD, TIMESTAMP, time, Constant.of(INTERVAL, nanos));
  }

  private static String singular(String unit) {
    String lower = unit.toLowerCase(Locale.ROOT);
    return lower.endsWith("s") ? lower.substring(0, lower.length() - 1) : lower;
  }
}
