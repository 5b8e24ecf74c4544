package io.tallow.sql.bind;

import static io.tallow.model.expression.ValueType.DOUBLE;
import static io.tallow.model.expression.ValueType.TIMESTAMP;

import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Interval;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.api.Settings;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.plan.TimeRange;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Syntax;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Binds the functions on times. */
final class TimeFunctions {
  private static final Set<String> KEEP_THEIR_KIND =
      Set.of("date_trunc", "date_bin", "time_bucket", "min", "max", "coalesce");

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
      case "now", "current_timestamp", "localtimestamp", "statement_timestamp" -> now();
      case "current_date" -> Calendar.truncate("day", now(), context.zone());
      case "date" ->
          Calendar.truncate("day", arguments.expect(1, 1).get(0, TIMESTAMP), context.zone());
      case "date_trunc" ->
          Calendar.truncate(
              arguments.expect(2, 3).text(0, "day"),
              arguments.get(1, TIMESTAMP),
              arguments.count() == 3 ? zone(2) : context.zone());
      case "date_bin" -> dateBin();
      case "time_bucket" -> timeBucket();
      case "time_bucket_gapfill" -> gapFillBucket();
      case "locf" -> fill(Plan.Fill.PREVIOUS, arguments.expect(1, 1).get(0));
      case "interpolate" -> fill(Plan.Fill.LINEAR, arguments.expect(1, 1).get(0, DOUBLE));
      case "extract", "date_part" -> extract();
      case "to_timestamp" -> fromEpoch(arguments.expect(1, 1).get(0, DOUBLE));
      case "timezone" -> atTimeZone();
      default -> null;
    };
  }

  private Expression now() {
    arguments.expect(0, 0);
    return Constant.of(TIMESTAMP, context.now());
  }

  private ZoneId zone(int index) {
    return Settings.zoneNamed(arguments.text(index, "UTC"));
  }

  private Interval width() {
    return Intervals.width(binder, arguments.call().argument(0), arguments.function());
  }

  private Expression dateBin() {
    arguments.expect(2, 3);
    Interval width = width();
    if (width.months() != 0) {
      throw Errors.unsupported("date_bin over months or years (use time_bucket)");
    }
    long origin = arguments.count() == 3 ? arguments.time(2) : 0;
    return Calls.bucket(arguments.get(1, TIMESTAMP), width.totalNanos(), origin);
  }

  /** {@code time_bucket(width, time [, zone] [, origin])}. */
  private Expression timeBucket() {
    arguments.expect(2, 4);
    Interval width = width();
    boolean zoned = arguments.count() == 4 || (arguments.count() == 3 && isZone(2));
    ZoneId zone = zoned ? zone(2) : ZoneOffset.UTC;
    long origin = Calendar.DEFAULT_ORIGIN;
    if (arguments.count() == (zoned ? 4 : 3)) {
      if (width.months() != 0) {
        throw Errors.unsupported("an origin for buckets of months");
      }
      Constant given = Constant.of(TIMESTAMP, arguments.time(arguments.count() - 1));
      origin = Evaluator.fold(Calendar.toLocal(given, zone)).asLong();
    }
    return Calendar.bucket(width, arguments.get(1, TIMESTAMP), zone, origin);
  }

  private boolean isZone(int index) {
    Syntax argument = arguments.call().argument(index);
    String text = binder.isUntyped(argument) ? binder.textOf(argument) : null;
    return arguments.get(index).type() == ValueType.TEXT
        && (text == null || !text.matches("\\s*\\d.*"));
  }

  /** {@code time_bucket_gapfill(width, time [, zone] [, start, finish])}. */
  private Expression gapFillBucket() {
    int count = arguments.expect(2, 5).count();
    Interval width = width();
    ZoneId zone = count % 2 == 1 ? zone(2) : ZoneOffset.UTC;
    UnaryOperator<Expression> bucket =
        time -> Calendar.bucket(width, time, zone, Calendar.DEFAULT_ORIGIN);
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
    return binder.grouping().filled(fill, value);
  }

  private Expression extract() {
    Expression value = binder.bindPreferring(arguments.expect(2, 2).call().argument(1), TIMESTAMP);
    return Calendar.extract(
        arguments.text(0, "epoch"),
        value.type() == ValueType.INTERVAL ? value : arguments.get(1, TIMESTAMP),
        context.zone());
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
        Calls.convert(micros, ValueType.BIGINT),
        Calls.integer(1000));
  }

  /** There is no type without a zone, so a wall-clock reading is held in the session's zone. */
  private Expression atTimeZone() {
    Expression time = arguments.expect(2, 2).get(1, TIMESTAMP);
    return isWallClock(arguments.call().argument(1))
        ? Calendar.fromLocal(Calendar.toLocal(time, context.zone()), zone(0))
        : Calendar.fromLocal(Calendar.toLocal(time, zone(0)), context.zone());
  }

  /** Whether PostgreSQL would type this as a timestamp without time zone. */
  private static boolean isWallClock(Syntax syntax) {
    return switch (syntax) {
      case Syntax.Cast cast -> cast.type().name().equals("timestamp");
      case Syntax.Operator operator ->
          operator.operands().stream().anyMatch(TimeFunctions::isWallClock);
      case Syntax.Call call when call.name().equals("timezone") -> !isWallClock(call.argument(1));
      case Syntax.Call call when KEEP_THEIR_KIND.contains(call.name()) ->
          call.arguments().stream().limit(2).anyMatch(TimeFunctions::isWallClock);
      default -> false;
    };
  }
}
