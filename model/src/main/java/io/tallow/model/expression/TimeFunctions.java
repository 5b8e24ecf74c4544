package io.tallow.model.expression;

import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.IsoFields;
import java.time.temporal.JulianFields;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.function.LongUnaryOperator;

/** Calendar arithmetic on columns of times. */
final class TimeFunctions {
  private TimeFunctions() {}

  static Vector bucket(Expression.Bucket bucket, Rows rows) {
    Vector.Longs times = (Vector.Longs) Evaluator.evaluate(bucket.input(), rows);
    long[] starts = new long[rows.size()];
    long[] values = times.values();
    boolean[] nulls = times.nulls();
    // Neighbouring rows mostly share their bucket, and a division is slow.
    long start = 0;
    long end = 0;
    for (int row = 0; row < starts.length; row++) {
      long time = values[row];
      if ((time < start || time >= end) && (nulls == null || !nulls[row])) {
        start = bucket.floor(time);
        end = start + bucket.width();
      }
      starts[row] = start;
    }
    return new Vector.Longs(starts, times.nulls(), starts.length);
  }

  static Vector toLocal(Operands operands) {
    long[] times = operands.longs(0);
    ZoneId zone = Timestamps.zone(operands.constantText(1));
    Offsets offsets = new Offsets(zone.getRules());
    return operands.toLongs(row -> Math.addExact(times[row], offsets.at(times[row])));
  }

  static Vector fromLocal(Operands operands, boolean saturates) {
    ZoneId zone = Timestamps.zone(operands.constantText(1));
    return map(
        operands,
        1,
        local ->
            saturates && (local == Long.MAX_VALUE || local == Long.MIN_VALUE)
                ? local
                : Timestamps.of(Timestamps.inUtc(local), zone));
  }

  static Vector firstAtLocal(Operands operands) {
    ZoneId zone = Timestamps.zone(operands.constantText(1));
    return map(
        operands,
        1,
        local -> {
          LocalDateTime reading = Timestamps.inUtc(local);
          ZoneOffsetTransition change = zone.getRules().getTransition(reading);
          return change == null
              ? Timestamps.of(reading, zone)
              : Timestamps.of(
                  change.isGap() ? change.getDateTimeBefore() : reading, change.getOffsetBefore());
        });
  }

  static Vector monthBucket(Operands operands) {
    long width = operands.constant(1).asLong();
    long origin = operands.constant(2).asLong();
    return map(
        operands,
        Timestamps.DAY,
        day -> {
          LocalDate month = LocalDate.ofEpochDay(day).withDayOfMonth(1);
          long excess = Math.floorMod(LocalDate.EPOCH.until(month).toTotalMonths() - origin, width);
          return Timestamps.of(month.minusMonths(excess).atStartOfDay(), ZoneOffset.UTC);
        });
  }

  static Vector extract(Operands operands) {
    long[] times = operands.longs(0);
    String field = operands.constantText(1);
    ValueType type = operands.type(0);
    if (type == ValueType.DATE) {
      return map(operands, 1, day -> ofDate(field, day, type));
    }
    return switch (field) {
      case "second" -> operands.toLongs(row -> Math.floorMod(times[row], Timestamps.MINUTE));
      case "minute" -> map(operands, Timestamps.MINUTE, minute -> Math.floorMod(minute, 60));
      case "hour" ->
          map(operands, Timestamps.HOUR, n -> type == ValueType.TIME ? n : Math.floorMod(n, 24));
      default -> map(operands, Timestamps.DAY, day -> ofDate(field, day, type));
    };
  }

  private static long ofDate(String field, long day, ValueType type) {
    if (!Dates.isFinite(day)) {
      throw Failures.unsupported("a field of an infinite date");
    }
    LocalDate date = LocalDate.ofEpochDay(day);
    return switch (type == ValueType.TIME ? "" : field) {
      case "millennium" -> withoutZero(Math.ceilDiv(date.getYear(), 1000));
      case "century" -> withoutZero(Math.ceilDiv(date.getYear(), 100));
      case "decade" -> Math.floorDiv(date.getYear(), 10);
      case "year" -> withoutZero(date.getYear());
      case "isoyear" -> withoutZero(date.get(IsoFields.WEEK_BASED_YEAR));
      case "quarter" -> date.get(IsoFields.QUARTER_OF_YEAR);
      case "month" -> date.getMonthValue();
      case "week" -> date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
      case "day" -> date.getDayOfMonth();
      case "doy" -> date.getDayOfYear();
      case "dow" -> date.getDayOfWeek().getValue() % 7;
      case "isodow" -> date.getDayOfWeek().getValue();
      case "epoch" -> day * (Timestamps.DAY / Timestamps.SECOND);
      case "julian" -> {
        if (type != ValueType.DATE) {
          throw Failures.unknownUnit(field, type);
        }
        yield date.getLong(JulianFields.JULIAN_DAY);
      }
      default -> throw Failures.unknownUnit(field, type);
    };
  }

  /** 1 BC comes right before 1 AD. */
  private static int withoutZero(int count) {
    return count > 0 ? count : count - 1;
  }

  /**
   * Applies a function to the whole units in each time. Times come in order, so neighbours mostly
   * share a calendar's answer, which is slow to get.
   */
  private static Vector map(Operands operands, long unit, LongUnaryOperator function) {
    long[] times = operands.longs(0);
    var last =
        new Object() {
          boolean known;
          long input;
          long output;
        };
    return operands.toLongs(row -> {
      long input = Math.floorDiv(times[row], unit);
      if (!last.known || input != last.input) {
        last.output = function.applyAsLong(input);
        last.input = input;
        last.known = true;
      }
      return last.output;
    });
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
