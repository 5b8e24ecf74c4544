package io.tallow.sql.bind;

import static io.tallow.model.expression.ValueType.BIGINT;
import static io.tallow.model.expression.ValueType.DATE;
import static io.tallow.model.expression.ValueType.DOUBLE;
import static io.tallow.model.expression.ValueType.INTEGER;
import static io.tallow.model.expression.ValueType.INTERVAL;
import static io.tallow.model.expression.ValueType.LOCAL_TIMESTAMP;
import static io.tallow.model.expression.ValueType.TEXT;
import static io.tallow.model.expression.ValueType.TIME;
import static io.tallow.model.expression.ValueType.TIMESTAMP;

import io.tallow.model.expression.Dates;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.Timestamps;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.syntax.Errors;
import java.time.ZoneId;
import java.util.List;
import java.util.stream.Stream;

/** The operators on times, dates and intervals, and the functions whose arguments may all vary. */
final class TimeSignatures {
  private TimeSignatures() {}

  static void define(Overloads all) {
    for (ValueType type : List.of(TIMESTAMP, LOCAL_TIMESTAMP, DATE, TIME)) {
      addition(
          all,
          (values, context) -> Calendar.shift(values.get(0), values.get(1), context.zone()),
          type,
          INTERVAL);
      all.define(
          "-",
          (values, context) ->
              Calendar.shift(values.get(0), negated(values.get(1)), context.zone()),
          type,
          INTERVAL);
    }
    for (ValueType type : List.of(TIMESTAMP, LOCAL_TIMESTAMP)) {
      all.define("-", (values, _) -> difference(values), type, type);
    }
    all.define(
        "-",
        (values, _) ->
            Calls.call(Operation.CAST, INTERVAL, Calls.call(Operation.SUBTRACT, BIGINT, values)),
        TIME,
        TIME);
    addition(all, (values, _) -> Calls.call(Operation.ADD_DAYS, DATE, values), DATE, BIGINT);
    all.define(
        "-",
        (values, _) -> Calls.call(Operation.ADD_DAYS, DATE, values.get(0), negated(values.get(1))),
        DATE,
        BIGINT);
    all.define("-", Operation.DAYS_BETWEEN, INTEGER, DATE, DATE);
    addition(all, (values, _) -> reading(values.get(0), values.get(1)), DATE, TIME);
    all.define("+", Operation.ADD, INTERVAL, INTERVAL, INTERVAL);
    all.define("-", Operation.SUBTRACT, INTERVAL, INTERVAL, INTERVAL);
    for (ValueType factor : List.of(DOUBLE, BIGINT)) {
      all.define("*", Operation.MULTIPLY, INTERVAL, INTERVAL, factor);
      all.define(
          "*",
          (values, _) -> Calls.call(Operation.MULTIPLY, INTERVAL, values.get(1), values.get(0)),
          factor,
          INTERVAL);
    }
    all.define("/", Operation.DIVIDE, INTERVAL, INTERVAL, DOUBLE);
    defineFunctions(all);
    defineConstructors(all);
  }

  private static void defineFunctions(Overloads all) {
    for (Operation operation :
        List.of(Operation.JUSTIFY_DAYS, Operation.JUSTIFY_HOURS, Operation.JUSTIFY_INTERVAL)) {
      all.define(operation, INTERVAL, INTERVAL);
    }
    for (ValueType type : List.of(TIMESTAMP, LOCAL_TIMESTAMP)) {
      all.define("age", TimeSignatures::age, type, type);
      all.define("age", TimeSignatures::age, type);
    }
    for (ValueType type : List.of(TIMESTAMP, LOCAL_TIMESTAMP, INTERVAL)) {
      all.define("to_char", zoned(Operation.FORMAT_TIME, TEXT), type, TEXT);
    }
    for (ValueType type : List.of(TIMESTAMP, LOCAL_TIMESTAMP, DATE, INTERVAL)) {
      all.define("isfinite", (values, _) -> isFinite(values.getFirst()), type);
    }
    all.define("to_timestamp", zoned(Operation.PARSE_TIME, TIMESTAMP), TEXT, TEXT);
    all.define("to_date", zoned(Operation.PARSE_TIME, DATE), TEXT, TEXT);
    all.define("to_timestamp", (values, _) -> fromEpoch(values.getFirst()), DOUBLE);
  }

  private static void defineConstructors(Overloads all) {
    all.define(Operation.MAKE_DATE, DATE, INTEGER, INTEGER, INTEGER);
    all.define(Operation.MAKE_TIME, TIME, INTEGER, INTEGER, DOUBLE);
    ValueType[] fields = {INTEGER, INTEGER, INTEGER, INTEGER, INTEGER, DOUBLE};
    all.define("make_timestamp", (values, _) -> reading(values), fields);
    all.define(
        "make_timestamptz",
        (values, _) ->
            Calls.call(Operation.AT_ZONE, TIMESTAMP, reading(values), named(values.getLast())),
        Stream.concat(Stream.of(fields), Stream.of(TEXT)).toArray(ValueType[]::new));
    all.define(
        "make_timestamptz",
        (values, context) -> Calendar.fromLocal(reading(values), context.zone()),
        fields);
    all.define(
        Operation.MAKE_INTERVAL,
        INTERVAL,
        INTEGER,
        INTEGER,
        INTEGER,
        INTEGER,
        INTEGER,
        INTEGER,
        DOUBLE);
  }

  private static void addition(
      Overloads all, Overloads.Builder builder, ValueType left, ValueType right) {
    all.define("+", builder, left, right);
    all.define(
        "+",
        (values, context) -> builder.build(List.copyOf(values.reversed()), context),
        right,
        left);
  }

  private static Overloads.Builder zoned(Operation operation, ValueType result) {
    return (values, context) ->
        Calls.call(
            operation, result, values.get(0), values.get(1), Constant.of(context.zone().getId()));
  }

  /** Rows go by way of nanoseconds, which is fast but spans only 292 years. */
  private static Expression difference(List<Expression> times) {
    return times.stream().allMatch(Constant.class::isInstance)
        ? Calls.call(Operation.DIFFERENCE, INTERVAL, times)
        : Calls.call(Operation.DIFFERENCE, INTERVAL, Calls.call(Operation.SUBTRACT, BIGINT, times));
  }

  private static Expression negated(Expression value) {
    return Calls.call(Operation.NEGATE, value.type(), value);
  }

  /** Here alone PostgreSQL counts a bare offset eastwards. */
  private static Expression named(Expression zone) {
    if (!(zone instanceof Constant name)
        || (name.hasValue() && !name.asText().matches("\\p{L}.*"))) {
      throw Errors.unsupported("make_timestamptz() with a zone that is not a constant name");
    }
    return zone;
  }

  private static Expression reading(List<Expression> fields) {
    return reading(
        Calls.call(Operation.MAKE_DATE, DATE, List.copyOf(fields.subList(0, 3))),
        Calls.call(Operation.MAKE_TIME, TIME, List.copyOf(fields.subList(3, 6))));
  }

  private static Expression reading(Expression date, Expression timeOfDay) {
    return Calls.call(
        Operation.ADD, LOCAL_TIMESTAMP, Calls.convert(date, LOCAL_TIMESTAMP), timeOfDay);
  }

  /** With one argument it counts up to today's midnight. */
  private static Expression age(List<Expression> values, Context context) {
    ZoneId zone = context.zone();
    if (values.size() == 1) {
      context.session().noteClockRead();
    }
    Expression later =
        values.size() == 2
            ? values.getFirst()
            : Calls.cast(Constant.of(TIMESTAMP, context.now()), DATE, zone);
    Expression earlier = values.getLast();
    Expression from = Calls.cast(earlier, LOCAL_TIMESTAMP, zone);
    Expression to = Calls.cast(later, LOCAL_TIMESTAMP, zone);
    Expression byClock = Calls.call(Operation.AGE, INTERVAL, to, from);
    if (earlier.type() != TIMESTAMP || zone.getRules().isFixedOffset()) {
      return byClock;
    }
    // In an hour that repeats, the later time can read as the earlier one.
    later = Calls.cast(later, TIMESTAMP, zone);
    Expression isReversed =
        Calls.test(
            Operation.AND,
            Calls.test(Operation.NOT_EQUAL, from, to),
            Calls.test(
                Operation.NOT_EQUAL,
                Calls.test(Operation.LESS, from, to),
                Calls.test(Operation.LESS, earlier, later)));
    return Calls.call(
        Operation.CASE, INTERVAL, isReversed, difference(List.of(later, earlier)), byClock);
  }

  private static Expression isFinite(Expression value) {
    if (value.type() != DATE) {
      return Calls.test(Operation.EQUAL, value, value);
    }
    return Operators.not(
        Calls.test(
            Operation.IN,
            value,
            Constant.of(DATE, Dates.INFINITY),
            Constant.of(DATE, Dates.MINUS_INFINITY)));
  }

  /** Goes by way of microseconds, which is all that a double of seconds since 1970 can hold. */
  private static Expression fromEpoch(Expression seconds) {
    if (Calendar.timeOfEpoch(seconds) instanceof Expression.Bucket bucket) {
      return bucket;
    }
    Expression micros = Calls.call(Operation.MULTIPLY, DOUBLE, seconds, Constant.of(1e6));
    return Calls.call(
        Operation.MULTIPLY,
        TIMESTAMP,
        Calls.convert(micros, BIGINT),
        Calls.integer(Timestamps.MICROSECOND));
  }
}
