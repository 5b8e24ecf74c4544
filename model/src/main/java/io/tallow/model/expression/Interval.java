package io.tallow.model.expression;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalTime;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An interval as written. Months and days stay apart because their lengths vary. */
public record Interval(long months, long days, long nanos) {
  private static final Pattern PART =
      Pattern.compile(
          "\\G *(?:([+-]?)(\\d{1,9}):(\\d\\d)(?::(\\d\\d(?:\\.\\d{1,9})?))?"
              + "|([+-]?(?:\\d{1,20}(?:\\.\\d{0,20})?|\\.\\d{1,20})(?:e[+-]?\\d\\d?)?)"
              + " *([a-z]*)),?");
  private static final Pattern ISO_8601 = Pattern.compile("p([^t]*)(?:t(.+))?");
  private static final int DAYS_IN_MONTH = 30;

  /** Reads spellings such as "1 hour 30 minutes", "300.000s", "2 days 01:00:00" and "PT5M". */
  public static Interval parse(String text) {
    String spelling = text.strip().toLowerCase(Locale.ROOT);
    Matcher iso = ISO_8601.matcher(spelling);
    if (iso.matches()) {
      spelling = iso.group(1).replace("m", "mon") + Objects.requireNonNullElse(iso.group(2), "");
    }
    boolean ago = spelling.endsWith(" ago");
    spelling = ago ? spelling.substring(0, spelling.length() - " ago".length()) : spelling;
    Interval total = new Interval(0, 0, 0);
    int end = 0;
    try {
      for (Matcher part = PART.matcher(spelling); part.find(); end = part.end()) {
        total = total.plus(part.group(5) == null ? clock(part) : quantity(part, text));
      }
    } catch (ArithmeticException overflow) {
      throw Failures.outOfRange(ValueType.INTERVAL);
    }
    if (end == 0 || end < spelling.length()) {
      throw Failures.invalidText(ValueType.INTERVAL, text);
    }
    return ago ? total.negate() : total;
  }

  /** The length with days of 24 hours and months of 30 days, as PostgreSQL compares intervals. */
  public long totalNanos() {
    try {
      long wholeDays = Math.addExact(Math.multiplyExact(months, DAYS_IN_MONTH), days);
      return Math.addExact(Math.multiplyExact(wholeDays, Timestamps.DAY), nanos);
    } catch (ArithmeticException overflow) {
      throw Failures.outOfRange(ValueType.INTERVAL);
    }
  }

  public Interval negate() {
    return new Interval(-months, -days, -nanos);
  }

  public Interval plus(Interval other) {
    return new Interval(
        Math.addExact(months, other.months),
        Math.addExact(days, other.days),
        Math.addExact(nanos, other.nanos));
  }

  /** Multiplies, spilling fractions of months into days and of days into nanoseconds. */
  public Interval times(BigDecimal factor) {
    BigDecimal[] scaledMonths = wholeAndFraction(factor.multiply(BigDecimal.valueOf(months)));
    BigDecimal[] scaledDays =
        wholeAndFraction(
            factor
                .multiply(BigDecimal.valueOf(days))
                .add(scaledMonths[1].multiply(BigDecimal.valueOf(DAYS_IN_MONTH))));
    BigDecimal scaledNanos =
        factor
            .multiply(BigDecimal.valueOf(nanos))
            .add(scaledDays[1].multiply(BigDecimal.valueOf(Timestamps.DAY)));
    return new Interval(
        scaledMonths[0].longValueExact(),
        scaledDays[0].longValueExact(),
        scaledNanos.setScale(0, RoundingMode.HALF_EVEN).longValueExact());
  }

  /** Writes a length as PostgreSQL writes the difference of two times. */
  public static String format(long nanos) {
    long days = nanos / Timestamps.DAY;
    long rest = Math.abs(nanos % Timestamps.DAY);
    String dayPart = days + (days == 1 ? " day" : " days");
    if (days != 0 && rest == 0) {
      return dayPart;
    }
    String clock = java.time.format.DateTimeFormatter.ISO_TIME.format(LocalTime.ofNanoOfDay(rest));
    return (days == 0 ? "" : dayPart + " ") + (nanos < 0 ? "-" : "") + clock;
  }

  private static BigDecimal[] wholeAndFraction(BigDecimal value) {
    return value.divideAndRemainder(BigDecimal.ONE);
  }

  private static Interval clock(Matcher part) {
    long minutes = Long.parseLong(part.group(2)) * 60 + Long.parseLong(part.group(3));
    BigDecimal seconds = new BigDecimal(Objects.requireNonNullElse(part.group(4), "0"));
    Interval length =
        new Interval(0, 0, Timestamps.SECOND).times(seconds.add(BigDecimal.valueOf(minutes * 60)));
    return part.group(1).equals("-") ? length.negate() : length;
  }

  private static Interval quantity(Matcher part, String text) {
    Interval unit =
        switch (part.group(6)) {
          case "ns", "nanosecond", "nanoseconds" -> new Interval(0, 0, 1);
          case "us", "usec", "usecs", "microsecond", "microseconds" -> new Interval(0, 0, 1_000);
          case "ms", "msec", "msecs", "millisecond", "milliseconds" ->
              new Interval(0, 0, 1_000_000);
          case "", "s", "sec", "secs", "second", "seconds" -> new Interval(0, 0, Timestamps.SECOND);
          case "m", "min", "mins", "minute", "minutes" -> new Interval(0, 0, Timestamps.MINUTE);
          case "h", "hr", "hrs", "hour", "hours" -> new Interval(0, 0, Timestamps.HOUR);
          case "d", "day", "days" -> new Interval(0, 1, 0);
          case "w", "week", "weeks" -> new Interval(0, 7, 0);
          case "mon", "mons", "month", "months" -> new Interval(1, 0, 0);
          case "y", "yr", "yrs", "year", "years" -> new Interval(12, 0, 0);
          default -> throw Failures.invalidText(ValueType.INTERVAL, text);
        };
    return unit.times(new BigDecimal(part.group(5)));
  }
}
