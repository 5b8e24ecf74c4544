package io.tallow.model.expression;

import static io.tallow.model.expression.Timestamps.DAY;
import static io.tallow.model.expression.Timestamps.MICROSECOND;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;

/** An interval. Months and days stay apart from the time, because their lengths vary. */
public record Interval(long months, long days, Duration time) implements Comparable<Interval> {
  static final int DAYS_IN_MONTH = 30;

  private static final long SECONDS_IN_DAY = 86_400;
  private static final Duration LONGEST_TIME = ofMicros(Long.MAX_VALUE);
  private static final Duration SHORTEST_TIME = ofMicros(Long.MIN_VALUE);

  public static final Interval ZERO = new Interval(0, 0, Duration.ZERO);

  public Interval {
    if ((int) months != months
        || (int) days != days
        || time.compareTo(LONGEST_TIME) > 0
        || time.compareTo(SHORTEST_TIME) < 0) {
      throw Failures.outOfRange(ValueType.INTERVAL);
    }
  }

  public Interval(long months, long days, long nanos) {
    this(months, days, Duration.ofNanos(nanos));
  }

  public static Interval parse(String text) {
    return IntervalText.parse(text, "second");
  }

  /** Writes a length as PostgreSQL writes the difference of two times. */
  public static String format(long nanos) {
    return new Interval(0, nanos / DAY, nanos % DAY).toString();
  }

  /** The length with days of 24 hours and months of 30 days, as PostgreSQL compares intervals. */
  public Duration length() {
    return time.plusDays(months * DAYS_IN_MONTH + days);
  }

  public long totalNanos() {
    try {
      return length().toNanos();
    } catch (ArithmeticException overflow) {
      throw Failures.outOfRange(ValueType.INTERVAL);
    }
  }

  /** The time alone, without the months and days. */
  public long nanos() {
    return new Interval(0, 0, time).totalNanos();
  }

  public BigDecimal seconds() {
    return BigDecimal.valueOf(time.getSeconds()).add(BigDecimal.valueOf(time.getNano(), 9));
  }

  public Interval negate() {
    return new Interval(-months, -days, time.negated());
  }

  public Interval plus(Interval other) {
    return new Interval(months + other.months, days + other.days, time.plus(other.time));
  }

  Interval times(long factor) {
    return new Interval(
        Math.multiplyExact(months, factor),
        Math.multiplyExact(days, factor),
        time.multipliedBy(factor));
  }

  /**
   * Multiplies and divides. Fractions of months spill into days, and those of days into the time,
   * which gets parts of a microsecond only if it had some.
   */
  public Interval scaled(double factor, double divisor) {
    if (divisor == 0) {
      throw Failures.divisionByZero();
    }
    double newMonths = months * factor / divisor;
    double newDays = days * factor / divisor;
    double spilledDays = toMillionths(newMonths % 1 * DAYS_IN_MONTH);
    double spilledSeconds = toMillionths((newDays % 1 + spilledDays % 1) * SECONDS_IN_DAY);
    boolean coarse = time.toNanosPart() % MICROSECOND == 0;
    int decimals = coarse ? 6 : 9;
    double units = seconds().movePointRight(decimals).doubleValue() * factor / divisor;
    units = Math.rint(units + spilledSeconds % SECONDS_IN_DAY * (coarse ? 1e6 : 1e9));
    if (!Double.isFinite(units) || Math.abs(newDays) + Math.abs(units) > 1e30) {
      throw Failures.outOfRange(ValueType.INTERVAL);
    }
    return new Interval(
        (long) newMonths,
        (int) newDays == (long) newDays
            ? (long) newDays + (long) spilledDays + (long) (spilledSeconds / SECONDS_IN_DAY)
            : Long.MAX_VALUE,
        ofSeconds(new BigDecimal(units).movePointLeft(decimals)));
  }

  /** Rounds the seconds to so many decimals, half away from zero. */
  public Interval rounded(int decimals) {
    return new Interval(
        months, days, ofSeconds(seconds().setScale(decimals, RoundingMode.HALF_UP)));
  }

  /** Makes a day of each 24 hours, and gives the days and the time one sign. */
  Interval justifyHours() {
    Duration total = time.plusDays(days);
    long wholeDays = wholeDays(total);
    return new Interval(months, wholeDays, total.minusDays(wholeDays));
  }

  /** Makes a month of each 30 days, and gives the months and the days one sign. */
  Interval justifyDays() {
    long total = months * DAYS_IN_MONTH + days;
    return new Interval(total / DAYS_IN_MONTH, total % DAYS_IN_MONTH, time);
  }

  Interval justify() {
    long total = wholeDays(length());
    return new Interval(total / DAYS_IN_MONTH, total % DAYS_IN_MONTH, length().minusDays(total));
  }

  @Override
  public int compareTo(Interval other) {
    return length().compareTo(other.length());
  }

  @Override
  public String toString() {
    return IntervalText.format(this);
  }

  static Duration ofSeconds(BigDecimal seconds) {
    if (seconds.abs().doubleValue() > 1e15) {
      throw Failures.outOfRange(ValueType.INTERVAL);
    }
    BigDecimal whole = seconds.setScale(0, RoundingMode.DOWN);
    BigDecimal nanos = seconds.subtract(whole).setScale(9, RoundingMode.HALF_EVEN);
    return Duration.ofSeconds(whole.longValue(), nanos.unscaledValue().longValue());
  }

  private static long wholeDays(Duration length) {
    return length.isNegative() ? -length.negated().toDays() : length.toDays();
  }

  private static Duration ofMicros(long micros) {
    return Duration.ofSeconds(micros / 1_000_000, micros % 1_000_000 * MICROSECOND);
  }

  private static double toMillionths(double value) {
    return Math.rint(value * 1e6) / 1e6;
  }
}
