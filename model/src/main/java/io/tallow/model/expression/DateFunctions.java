package io.tallow.model.expression;

import static io.tallow.model.expression.Timestamps.DAY;
import static io.tallow.model.expression.Timestamps.SECOND;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;

/** The operations on intervals and dates, and those that combine them with times. */
final class DateFunctions {
  /** PostgreSQL rounds a half away from its own epoch, the year 2000. */
  private static final long ROUNDING_ORIGIN = 946_684_800 * SECOND;

  private DateFunctions() {}

  static RowFunction of(Operation operation) {
    return switch (operation) {
      case ADD -> row -> row.interval(0).plus(row.interval(1));
      case SUBTRACT -> row -> row.interval(0).plus(row.interval(1).negate());
      case NEGATE -> row -> row.interval(0).negate();
      case MULTIPLY ->
          row ->
              row.get(1) instanceof Long whole
                  ? row.interval(0).times(whole)
                  : row.interval(0).scaled(row.real(1), 1);
      case DIVIDE -> row -> row.interval(0).scaled(1, row.real(1));
      case SHIFT -> DateFunctions::shift;
      case DIFFERENCE -> DateFunctions::difference;
      case AT_ZONE ->
          row -> atZone(row.type(0), row.integer(0), Zones.abbreviatedOrNamed(row.text(1)));
      case ADD_DAYS -> row -> addDays(row.integer(0), row.integer(1));
      case DAYS_BETWEEN -> row -> daysBetween(row.integer(0), row.integer(1));
      case AGE -> row -> age(Timestamps.inUtc(row.integer(0)), Timestamps.inUtc(row.integer(1)));
      case JUSTIFY_DAYS -> row -> row.interval(0).justifyDays();
      case JUSTIFY_HOURS -> row -> row.interval(0).justifyHours();
      case JUSTIFY_INTERVAL -> row -> row.interval(0).justify();
      case MAKE_DATE -> row -> makeDate(row.integer(0), row.integer(1), row.integer(2));
      case MAKE_TIME -> row -> makeTime(row.integer(0), row.integer(1), row.real(2));
      case MAKE_INTERVAL -> DateFunctions::makeInterval;
      case INTERVAL_FIELD -> row -> IntervalFields.extract(row.interval(0), row.text(1));
      case TRUNCATE_INTERVAL -> row -> IntervalFields.truncate(row.interval(0), row.text(1));
      case ROUND_SECONDS -> DateFunctions::roundSeconds;
      case FORMAT_TIME -> new TimePattern()::format;
      case PARSE_TIME ->
          row -> TimeReader.parse(row.resultType(), row.text(0), row.text(1), row.zone());
      default -> throw new IllegalArgumentException(operation.name());
    };
  }

  /** Months and then days move the wall clock. The time then moves the instant. */
  private static Long shift(Row row) {
    long time = row.integer(0);
    Interval by = row.interval(1);
    if (row.type(0) == ValueType.TIME) {
      return Math.floorMod(time + timeOfDay(by), DAY);
    }
    ZoneId zone = row.zone();
    if (by.months() != 0) {
      time = Timestamps.of(Timestamps.in(time, zone).plusMonths(by.months()), zone);
    }
    if (by.days() != 0) {
      time = Timestamps.of(Timestamps.in(time, zone).plusDays(by.days()), zone);
    }
    return by.time().plusNanos(time).toNanos();
  }

  static long timeOfDay(Interval interval) {
    Duration time = interval.time();
    return Math.floorMod(time.getSeconds(), DAY / SECOND) * SECOND + time.getNano();
  }

  private static Interval difference(Row row) {
    Duration length =
        Duration.ofNanos(row.integer(0)).minusNanos(row.count() > 1 ? row.integer(1) : 0);
    return new Interval(0, 0, length).justifyHours();
  }

  private static long atZone(ValueType type, long time, ZoneId zone) {
    return type == ValueType.TIMESTAMP
        ? Timestamps.of(Timestamps.in(time, zone), ZoneOffset.UTC)
        : Timestamps.of(Timestamps.inUtc(time), zone);
  }

  private static long addDays(long day, long count) {
    return Dates.isFinite(day) ? Dates.of(LocalDate.ofEpochDay(day).plusDays(count)) : day;
  }

  private static long daysBetween(long later, long earlier) {
    if (!Dates.isFinite(later) || !Dates.isFinite(earlier)) {
      throw Failures.invalidArgument("cannot subtract infinite dates");
    }
    return later - earlier;
  }

  /** Subtracts field by field. Days that are short borrow the length of the earlier month. */
  private static Interval age(LocalDateTime later, LocalDateTime earlier) {
    if (later.isBefore(earlier)) {
      return age(earlier, later).negate();
    }
    long nanos = later.toLocalTime().toNanoOfDay() - earlier.toLocalTime().toNanoOfDay();
    int days = later.getDayOfMonth() - earlier.getDayOfMonth() - (nanos < 0 ? 1 : 0);
    long months =
        (later.getYear() - earlier.getYear()) * 12L
            + later.getMonthValue()
            - earlier.getMonthValue();
    return new Interval(
        days < 0 ? months - 1 : months,
        days < 0 ? days + earlier.toLocalDate().lengthOfMonth() : days,
        Math.floorMod(nanos, DAY));
  }

  private static long makeDate(long year, long month, long day) {
    try {
      if (year != 0) {
        return Dates.of(LocalDate.of((int) (year < 0 ? year + 1 : year), (int) month, (int) day));
      }
    } catch (DateTimeException invalid) {
      throw Failures.fieldOutOfRange(year + "-" + month + "-" + day);
    }
    throw Failures.fieldOutOfRange(year + "-" + month + "-" + day);
  }

  private static long makeTime(long hour, long minute, double second) {
    long nanos = (Math.clamp(hour, 0, 25) * 60L + minute) * 60 * SECOND;
    nanos += (long) Math.rint(second * 1e6) * Timestamps.MICROSECOND;
    boolean valid = hour >= 0 && minute >= 0 && minute < 60 && second >= 0 && second <= 60;
    if (!valid || nanos > DAY) {
      throw Failures.fieldOutOfRange(hour + ":" + minute + ":" + ValueText.format(second));
    }
    return nanos;
  }

  private static Interval makeInterval(Row row) {
    if (!Double.isFinite(row.real(6))) {
      throw Failures.outOfRange(ValueType.INTERVAL);
    }
    BigDecimal seconds = BigDecimal.valueOf(row.real(6)).setScale(6, RoundingMode.HALF_EVEN);
    return new Interval(
        row.integer(0) * 12 + row.integer(1),
        row.integer(2) * 7 + row.integer(3),
        Interval.ofSeconds(seconds).plusHours(row.integer(4)).plusMinutes(row.integer(5)));
  }

  private static Object roundSeconds(Row row) {
    int decimals = (int) row.integer(1);
    if (row.get(0) instanceof Interval interval) {
      return interval.rounded(decimals);
    }
    long origin = row.type(0) == ValueType.TIME ? 0 : ROUNDING_ORIGIN;
    Duration since = Duration.ofNanos(row.integer(0)).minusNanos(origin);
    return new Interval(0, 0, since).rounded(decimals).time().plusNanos(origin).toNanos();
  }
}
