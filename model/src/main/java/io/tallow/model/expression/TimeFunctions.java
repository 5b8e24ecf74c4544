package io.tallow.model.expression;

import io.tallow.model.TallowException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.IsoFields;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.function.LongUnaryOperator;

/** Calendar arithmetic. Zones enter only through {@code toLocal} and {@code fromLocal}. */
final class TimeFunctions {
  private static final LocalDate FIRST_MONTH_BUCKET = LocalDate.of(2000, 1, 1);

  private TimeFunctions() {}

  static Vector bucket(Expression.Bucket bucket, Rows rows) {
    Vector.Longs times = (Vector.Longs) Evaluator.evaluate(bucket.input(), rows);
    long[] starts = new long[rows.size()];
    for (int row = 0; row < starts.length; row++) {
      starts[row] = times.isNull(row) ? 0 : bucket.floor(times.values()[row]);
    }
    return new Vector.Longs(starts, times.nulls(), starts.length);
  }

  static Vector toLocal(Operands operands) {
    long[] times = operands.longs(0);
    ZoneId zone = Timestamps.zone(operands.constantText(1));
    Offsets offsets = new Offsets(zone.getRules());
    return operands.toLongs(row -> Math.addExact(times[row], offsets.at(times[row])));
  }

  static Vector fromLocal(Operands operands) {
    long[] times = operands.longs(0);
    ZoneId zone = Timestamps.zone(operands.constantText(1));
    LongUnaryOperator instant =
        rememberingLast(local -> Timestamps.of(Timestamps.inUtc(local), zone));
    return operands.toLongs(row -> instant.applyAsLong(times[row]));
  }

  static Vector addMonths(Operands operands) {
    long[] times = operands.longs(0);
    long[] months = operands.longs(1);
    return operands.toLongs(
        row -> Timestamps.of(Timestamps.inUtc(times[row]).plusMonths(months[row]), ZoneOffset.UTC));
  }

  static Vector monthBucket(Operands operands) {
    long[] times = operands.longs(0);
    long width = operands.constant(1).asLong();
    LongUnaryOperator startOfDay =
        rememberingLast(day -> {
          LocalDate month = LocalDate.ofEpochDay(day).withDayOfMonth(1);
          long excess = Math.floorMod(FIRST_MONTH_BUCKET.until(month).toTotalMonths(), width);
          return Timestamps.of(month.minusMonths(excess).atStartOfDay(), ZoneOffset.UTC);
        });
    return operands.toLongs(
        row -> startOfDay.applyAsLong(Math.floorDiv(times[row], Timestamps.DAY)));
  }

  static Vector extract(Operands operands) {
    long[] times = operands.longs(0);
    String field = operands.constantText(1);
    if (field.equals("epoch")) {
      // Whole seconds first: a time in nanoseconds has more digits than a double.
      return operands.toDoubles(row -> {
        long seconds = times[row] / Timestamps.SECOND;
        return seconds + (times[row] % Timestamps.SECOND) / 1e9;
      });
    }
    if (field.endsWith("second")) {
      double unit = nanosIn(field);
      return operands.toDoubles(row -> Math.floorMod(times[row], Timestamps.MINUTE) / unit);
    }
    LongUnaryOperator ofMinute =
        rememberingLast(
            minute -> field(field, LocalDateTime.ofEpochSecond(minute * 60, 0, ZoneOffset.UTC)));
    return operands.toDoubles(
        row -> (double) ofMinute.applyAsLong(Math.floorDiv(times[row], Timestamps.MINUTE)));
  }

  private static double nanosIn(String unit) {
    return switch (unit) {
      case "second" -> 1e9;
      case "millisecond" -> 1e6;
      case "microsecond" -> 1e3;
      default -> throw unknownUnit(unit);
    };
  }

  private static int field(String field, LocalDateTime time) {
    return switch (field) {
      case "year" -> time.getYear();
      case "isoyear" -> time.get(IsoFields.WEEK_BASED_YEAR);
      case "quarter" -> time.get(IsoFields.QUARTER_OF_YEAR);
      case "month" -> time.getMonthValue();
      case "week" -> time.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
      case "day" -> time.getDayOfMonth();
      case "doy" -> time.getDayOfYear();
      case "dow" -> time.getDayOfWeek().getValue() % 7;
      case "isodow" -> time.getDayOfWeek().getValue();
      case "hour" -> time.getHour();
      case "minute" -> time.getMinute();
      default -> throw unknownUnit(field);
    };
  }

  private static TallowException unknownUnit(String unit) {
    return Failures.invalidArgument("unit \"" + unit + "\" is not supported");
  }

  /** Times come in order, so neighbours mostly share a calendar's answer, which is slow to get. */
  private static LongUnaryOperator rememberingLast(LongUnaryOperator function) {
    return new LongUnaryOperator() {
      private boolean known;
      private long input;
      private long output;

      @Override
      public long applyAsLong(long next) {
        if (!known || next != input) {
          output = function.applyAsLong(next);
          input = next;
          known = true;
        }
        return output;
      }
    };
  }

  /** A zone's offset, looked up again only for a time outside the stretch where it is known. */
  private static final class Offsets {
    private final ZoneRules rules;
    private long fromSecond = Long.MAX_VALUE;
    private long untilSecond;
    private long nanos;

    Offsets(ZoneRules rules) {
      this.rules = rules;
    }

    long at(long time) {
      long second = Math.floorDiv(time, Timestamps.SECOND);
      if (second < fromSecond || second >= untilSecond) {
        Instant instant = Instant.ofEpochSecond(second);
        ZoneOffsetTransition next = rules.nextTransition(instant);
        fromSecond = second;
        untilSecond = next == null ? Long.MAX_VALUE : next.toEpochSecond();
        nanos = rules.getOffset(instant).getTotalSeconds() * Timestamps.SECOND;
      }
      return nanos;
    }
  }
}
