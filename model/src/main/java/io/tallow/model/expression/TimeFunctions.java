package io.tallow.model.expression;

import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.IsoFields;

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
    return operands.toLongs(row -> Timestamps.toLocal(times[row], zone));
  }

  static Vector fromLocal(Operands operands) {
    long[] times = operands.longs(0);
    ZoneId zone = Timestamps.zone(operands.constantText(1));
    return operands.toLongs(row -> Timestamps.of(Timestamps.inUtc(times[row]), zone));
  }

  static Vector addMonths(Operands operands) {
    long[] times = operands.longs(0);
    long[] months = operands.longs(1);
    return operands.toLongs(
        row -> Timestamps.of(Timestamps.inUtc(times[row]).plusMonths(months[row]), ZoneOffset.UTC));
  }

  static Vector monthBucket(Operands operands) {
    long[] times = operands.longs(0);
    long[] widths = operands.longs(1);
    return operands.toLongs(row -> {
      LocalDate month = Timestamps.inUtc(times[row]).toLocalDate().withDayOfMonth(1);
      long excess = Math.floorMod(FIRST_MONTH_BUCKET.until(month).toTotalMonths(), widths[row]);
      return Timestamps.of(month.minusMonths(excess).atStartOfDay(), ZoneOffset.UTC);
    });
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
    return operands.toDoubles(row -> field(field, Timestamps.inUtc(times[row])));
  }

  private static double field(String field, LocalDateTime time) {
    long nanosOfMinute = time.toLocalTime().toNanoOfDay() % Timestamps.MINUTE;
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
      case "second" -> nanosOfMinute / 1e9;
      case "millisecond" -> nanosOfMinute / 1e6;
      case "microsecond" -> nanosOfMinute / 1e3;
      default -> throw Failures.invalidArgument("unit \"" + field + "\" is not supported");
    };
  }
}
