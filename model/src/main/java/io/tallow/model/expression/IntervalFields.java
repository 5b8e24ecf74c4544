package io.tallow.model.expression;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;

/** Extracts and truncates the fields of an interval, each of which keeps its own sign. */
final class IntervalFields {
  private static final BigDecimal MINUTE = new BigDecimal(60);

  /** A year counts as 365.25 days. */
  private static final long SECONDS_IN_YEAR = 31_557_600;

  private IntervalFields() {}

  static BigDecimal extract(Interval interval, String field) {
    BigDecimal seconds = interval.seconds();
    long months = interval.months();
    return switch (field) {
      case "microsecond" -> Casts.trimmed(seconds.remainder(MINUTE).movePointRight(6), 0);
      case "millisecond" -> Casts.trimmed(seconds.remainder(MINUTE).movePointRight(3), 3);
      case "second" -> Casts.trimmed(seconds.remainder(MINUTE), 6);
      case "epoch" -> {
        long days = months % 12 * Interval.DAYS_IN_MONTH + interval.days();
        long whole = months / 12 * SECONDS_IN_YEAR + days * 86_400;
        yield Casts.trimmed(seconds.add(BigDecimal.valueOf(whole)), 6);
      }
      default ->
          BigDecimal.valueOf(
              switch (field) {
                case "minute" -> seconds.longValue() / 60 % 60;
                case "hour" -> seconds.longValue() / 3600;
                case "day" -> interval.days();
                case "month" -> months % 12;
                case "quarter" -> months % 12 / 3 + 1;
                default -> months / monthsIn(field);
              });
    };
  }

  static Interval truncate(Interval interval, String field) {
    BigDecimal seconds = interval.seconds();
    return switch (field) {
      case "microsecond" -> withSeconds(interval, seconds.setScale(6, RoundingMode.DOWN));
      case "millisecond" -> withSeconds(interval, seconds.setScale(3, RoundingMode.DOWN));
      case "second" -> withSeconds(interval, seconds.setScale(0, RoundingMode.DOWN));
      case "minute" -> withSeconds(interval, BigDecimal.valueOf(seconds.longValue() / 60 * 60));
      case "hour" -> withSeconds(interval, BigDecimal.valueOf(seconds.longValue() / 3600 * 3600));
      case "day" -> withSeconds(interval, BigDecimal.ZERO);
      default ->
          new Interval(interval.months() / monthsIn(field) * monthsIn(field), 0, Duration.ZERO);
    };
  }

  private static long monthsIn(String field) {
    return switch (field) {
      case "month" -> 1;
      case "quarter" -> 3;
      case "year" -> 12;
      case "decade" -> 120;
      case "century" -> 1200;
      case "millennium" -> 12_000;
      default -> throw Failures.unknownUnit(field, ValueType.INTERVAL);
    };
  }

  private static Interval withSeconds(Interval interval, BigDecimal seconds) {
    return new Interval(interval.months(), interval.days(), Interval.ofSeconds(seconds));
  }
}
