package io.tallow.sql.bind;

import static io.tallow.model.expression.ValueType.DATE;
import static io.tallow.model.expression.ValueType.DOUBLE;
import static io.tallow.model.expression.ValueType.INTERVAL;
import static io.tallow.model.expression.ValueType.LOCAL_TIMESTAMP;
import static io.tallow.model.expression.ValueType.TEXT;
import static io.tallow.model.expression.ValueType.TIME;
import static io.tallow.model.expression.ValueType.TIMESTAMP;

import io.tallow.model.TallowException;
import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Interval;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.TimeUnits;
import io.tallow.model.expression.Timestamps;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Values;
import io.tallow.model.expression.Zones;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.plan.TimeRange;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Syntax;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Binds the functions on times that take a constant width, field or zone. */
final class TimeFunctions {
  private static final int SHORTEST_MONTH = 28;

  private final Arguments arguments;
  private final Binder binder;
  private final Context context;

  TimeFunctions(Arguments arguments) {
    this.arguments = arguments;
    this.binder = arguments.binder();
    this.context = binder.context();
  }

  /** Returns null if the function is not one of these. */
  @Nullable Expression bind() {
    return switch (arguments.call().name()) {
      case "now", "statement_timestamp", "transaction_timestamp", "clock_timestamp" ->
          now(TIMESTAMP, 0);
      case "current_timestamp" -> now(TIMESTAMP, 1);
      case "localtimestamp" -> now(LOCAL_TIMESTAMP, 1);
      case "localtime" -> now(TIME, 1);
      case "current_date" -> now(DATE, 0);
      case "date_trunc" -> truncate();
      case "date_bin" -> dateBin();
      case "time_bucket" -> timeBucket();
      case "time_bucket_gapfill" -> gapFillBucket();
      case "locf" -> carriedForward();
      case "interpolate" -> fill(Plan.Fill.LINEAR, arguments.expect(1, 1).get(0, DOUBLE));
      case "extract" -> extract(false);
      case "date_part" -> Calls.convert(extract(true), DOUBLE);
      case "timezone" -> atTimeZone();
      default -> null;
    };
  }

  /** Every null takes the value before it, so only those before the first value are left. */
  private Expression carriedForward() {
    Expression filled = fill(Plan.Fill.PREVIOUS, arguments.expect(1, 3).get(0));
    if (arguments.count() == 1) {
      return filled;
    }
    if (arguments.count() == 3 && !arguments.constant(2, Constant.TRUE).equals(Constant.TRUE)) {
      throw Errors.unsupported("a locf() that keeps nulls (treat_null_as_missing => false)");
    }
    List<Syntax> choices = List.of(new Syntax.Bound(filled), arguments.call().argument(1));
    return binder.bind(Syntax.Call.of("coalesce", choices));
  }

  private Expression now(ValueType type, int mostArguments) {
    context.session().noteClockRead();
    Expression now = binder.convert(Constant.of(TIMESTAMP, context.now()), type);
    return arguments.expect(0, mostArguments).count() == 0
        ? now
        : Casts.withPrecision(now, arguments.constant(0, Calls.integer(0)).asLong());
  }

  /** An argument that keeps its type if it is one of these, and is otherwise a time. */
  private Expression time(int index, ValueType... kept) {
    Expression value = binder.bindPreferring(arguments.call().argument(index), TIMESTAMP);
    return List.of(kept).contains(value.type())
        ? value
        : binder.require(value, TIMESTAMP, arguments.function());
  }

  private ZoneId zone(int index) {
    if (arguments.get(index).type() != INTERVAL) {
      return Zones.abbreviatedOrNamed(arguments.text(index, "UTC"));
    }
    Interval offset = interval(index);
    if (offset.months() != 0 || offset.days() != 0 || offset.time().abs().toHours() >= 18) {
      throw Errors.invalid("an interval that gives a zone must be under 18 hours");
    }
    return ZoneOffset.ofTotalSeconds(offset.seconds().intValue());
  }

  private boolean varies(int index) {
    return !arguments.get(index).columnIds().isEmpty();
  }

  private Expression atVaryingZone(Expression time, int zoneIndex) {
    ValueType type = time.type() == TIMESTAMP ? LOCAL_TIMESTAMP : TIMESTAMP;
    return Calls.call(Operation.AT_ZONE, type, time, arguments.get(zoneIndex, TEXT));
  }

  private Interval interval(int index) {
    Constant standIn = Values.constant(INTERVAL, new Interval(0, 0, Timestamps.HOUR));
    return (Interval) Objects.requireNonNull(Values.of(arguments.constant(index, standIn)));
  }

  private Interval width() {
    Interval width = interval(0);
    if (width.compareTo(Interval.ZERO) <= 0) {
      throw Errors.invalid(
          "the width given to " + arguments.function() + " must be greater than zero");
    }
    if (width.months() != 0 && (width.days() != 0 || !width.time().isZero())) {
      throw Errors.unsupported("a bucket width that mixes months with days or time");
    }
    return width;
  }

  private Expression truncate() {
    String unit = arguments.expect(2, 3).text(0, "day");
    if (arguments.count() == 3
        && varies(2)
        && !TimeUnits.named(unit).matches("hour|minute|.*second")) {
      return atVaryingZone(Calendar.truncate(unit, atVaryingZone(time(1), 2), ZoneOffset.UTC), 2);
    }
    if (arguments.count() == 3) {
      return Calendar.truncate(unit, time(1), zone(2));
    }
    Expression value = time(1, LOCAL_TIMESTAMP, INTERVAL, TIME);
    return Calendar.truncate(
        unit, value.type() == TIME ? Calls.convert(value, INTERVAL) : value, context.zone());
  }

  private Expression dateBin() {
    arguments.expect(2, 3);
    Interval width = width();
    if (width.months() != 0) {
      throw Errors.unsupported("date_bin over months or years (use time_bucket)");
    }
    boolean hasOrigin = arguments.count() == 3;
    boolean zonedOrigin =
        hasOrigin
            && !binder.isUntyped(arguments.call().argument(2))
            && arguments.get(2).type() == TIMESTAMP;
    Expression time = zonedOrigin ? time(1) : time(1, LOCAL_TIMESTAMP);
    long origin = hasOrigin ? arguments.constant(2, Constant.of(time.type(), 0)).asLong() : 0;
    return Calendar.bucket(width, time, ZoneOffset.UTC, origin);
  }

  /** {@code time_bucket(width, time [, zone] [, origin or offset])}. */
  private Expression timeBucket() {
    int count = arguments.expect(2, 4).count();
    Interval width = width();
    if (count == 3
        && context.mayLeaveOpen()
        && arguments.call().argument(2) instanceof Syntax.Parameter parameter
        && binder.isUntyped(parameter)
        && (context.describing() || !isZone(2))) {
      // It may be a zone, an origin or an offset. Local times and dates have no use for a zone.
      Expression value = time(1, LOCAL_TIMESTAMP, DATE);
      // The origin of dates may have a clock too.
      context.leaveOpen(parameter.index(), value.type() == TIMESTAMP ? TEXT : LOCAL_TIMESTAMP);
      return bucket(width, value, ZoneOffset.UTC, Calendar.defaultOrigin(width));
    }
    boolean zoned = count == 4 || (count == 3 && isZone(2));
    ZoneId zone = zoned ? zone(2) : ZoneOffset.UTC;
    Expression value = zoned ? time(1) : time(1, LOCAL_TIMESTAMP, DATE);
    long origin = Calendar.defaultOrigin(width);
    if (count == (zoned ? 4 : 3)) {
      if (width.months() != 0) {
        return shiftedMonths(width, value, zone, count - 1);
      }
      origin =
          origin(count - 1, value.type() == DATE ? LOCAL_TIMESTAMP : value.type(), zone, width);
    }
    return bucket(width, value, zone, origin);
  }

  private Expression shiftedMonths(Interval width, Expression value, ZoneId zone, int index) {
    LocalDateTime origin;
    if (arguments.get(index).type() == INTERVAL) {
      Interval offset = interval(index);
      Duration intoMonth = offset.time().plusDays(offset.days());
      if (intoMonth.isNegative() || intoMonth.toDays() >= SHORTEST_MONTH) {
        throw notInEveryMonth();
      }
      origin =
          LocalDateTime.of(2000, 1, 1, 0, 0)
              .plusMonths(offset.months() % width.months())
              .plus(intoMonth);
    } else {
      origin =
          Timestamps.inUtc(
              origin(index, value.type() == DATE ? LOCAL_TIMESTAMP : value.type(), zone, width));
    }
    if (origin.getDayOfMonth() > SHORTEST_MONTH) {
      throw notInEveryMonth();
    }
    return bucket(width, value, zone, Timestamps.of(origin, ZoneOffset.UTC));
  }

  private static TallowException notInEveryMonth() {
    return Errors.invalid("buckets of months must begin within the first 28 days of a month");
  }

  private static Expression bucket(Interval width, Expression value, ZoneId zone, long origin) {
    Expression time = value.type() == DATE ? Calls.convert(value, LOCAL_TIMESTAMP) : value;
    return Calls.convert(Calendar.bucket(width, time, zone, origin), value.type());
  }

  private long origin(int index, ValueType type, ZoneId zone, Interval width) {
    if (arguments.get(index).type() == INTERVAL) {
      if (interval(index).months() != 0) {
        throw Errors.unsupported("an offset of months");
      }
      return Calendar.defaultOrigin(width) % width.totalNanos()
          + interval(index).totalNanos() % width.totalNanos();
    }
    // Another use may have made an instant of the parameter, whose clock is then the session's.
    boolean instant =
        type == LOCAL_TIMESTAMP
            && arguments.call().argument(index) instanceof Syntax.Parameter
            && arguments.get(index).type() == TIMESTAMP;
    Constant given =
        arguments.constant(
            index, Constant.of(instant ? TIMESTAMP : type, Calendar.defaultOrigin(width)));
    return Evaluator.fold(Calendar.toLocal(given, instant ? context.zone() : zone)).asLong();
  }

  private boolean isZone(int index) {
    Syntax argument = arguments.call().argument(index);
    String text = binder.isUntyped(argument) ? binder.textOf(argument) : null;
    return arguments.get(index).type() == TEXT && (text == null || !text.matches("\\s*\\d.*"));
  }

  /** {@code time_bucket_gapfill(width, time [, zone] [, start, finish])}. */
  private Expression gapFillBucket() {
    int count = arguments.expect(2, 5).count();
    Interval width = width();
    ZoneId zone = count % 2 == 1 ? zone(2) : ZoneOffset.UTC;
    UnaryOperator<Expression> bucket =
        time -> Calendar.bucket(width, time, zone, Calendar.defaultOrigin(width));
    TimeRange stated =
        count < 4
            ? null
            : TimeRange.before(arguments.time(count - 1))
                .intersect(new TimeRange(arguments.time(count - 2), Long.MAX_VALUE));
    // Short months and clock changes make some buckets shorter than their width.
    boolean regular = width.months() == 0 && zone instanceof ZoneOffset;
    long step = regular ? width.totalNanos() : Math.max(1, width.totalNanos() / 4);
    Expression time = arguments.get(1, TIMESTAMP);
    Expression key = bucket.apply(time);
    Expression bucketOfTime = bucket.apply(new Expression.Column(0, TIMESTAMP));
    binder.grouping().fillGaps(new Grouping.GapFill(key, time, bucketOfTime, step, stated));
    return key;
  }

  private Expression fill(Plan.Fill fill, Expression value) {
    return Label.carryElements(value, binder.grouping().filled(fill, value));
  }

  private Expression extract(boolean datesHaveTimes) {
    String field = arguments.expect(2, 2).text(0, "epoch");
    Expression value = time(1, LOCAL_TIMESTAMP, DATE, TIME, INTERVAL);
    boolean widens = datesHaveTimes && value.type() == DATE;
    return Calendar.extract(
        field, widens ? Calls.convert(value, LOCAL_TIMESTAMP) : value, context.zone());
  }

  private Expression atTimeZone() {
    arguments.expect(2, 2);
    Expression time = time(1, LOCAL_TIMESTAMP);
    if (varies(0)) {
      return atVaryingZone(time, 0);
    }
    return time.type() == TIMESTAMP
        ? Calendar.toLocal(time, zone(0))
        : Calendar.fromLocal(time, zone(0));
  }
}
