package io.tallow.model.expression;

import static java.util.Objects.requireNonNullElse;

import io.tallow.model.TallowException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads "1 hour 30 minutes", "2 01:00:00", "1-6", "PT5M" and the like, and writes intervals. */
public final class IntervalText {
  private static final int LONGEST = 256;
  private static final String NUMBER = "(?:\\d++(?:\\.\\d*+)?|\\.\\d++)(?:e[+-]?\\d\\d?)?";
  private static final Pattern PART =
      Pattern.compile(
          "\\G[\\s,]*+(?<sign>[+-]?)\\s*+"
              + "(?:(?<hours>\\d++):(?<minutes>\\d++(?:\\.\\d++)?)(?::(?<seconds>\\d++(?:\\.\\d*+)?))?"
              + "|(?<years>\\d++)-(?<months>\\d++)"
              + ("|(?<number>" + NUMBER + ")\\s*+(?<unit>[a-z]*+))(?![.:])"));

  /** ISO 8601's spellings, each with the units of its groups. */
  private static final Pattern DESIGNATED =
      Pattern.compile(
          "p(?=.)(?:(N)y)?(?:(N)m)?(?:(N)w)?(?:(N)d)?(?:t(?:(N)h)?(?:(N)m)?(?:(N)s)?)?"
              .replace("N", "-?" + NUMBER));

  private static final Pattern LIKE_A_DATE =
      Pattern.compile(
          "p(?=.)(?:(\\d{4})(?:-?(\\d\\d)(?:-?()(\\d\\d))?)?)?"
              + "(?:t(\\d\\d)(?::?(\\d\\d)(?::?(\\d\\d(?:\\.\\d++)?))?)?)?");
  private static final Pattern SHORTENED_DATE = Pattern.compile("p\\d{6}(t.*)?|.*t\\d{4}");
  private static final List<String> ISO_UNITS =
      List.of("year", "month", "week", "day", "hour", "minute", "second");

  private final String text;
  private final Set<String> units = new HashSet<>();
  private Interval total = Interval.ZERO;

  private IntervalText(String text) {
    this.text = text;
  }

  /**
   * Reads an interval.
   *
   * @param fields those that the type states, such as "day to second". A bare number counts the
   *     last of them.
   */
  public static Interval parse(String text, String fields) {
    IntervalText reader = new IntervalText(text);
    String spelling = text.strip().toLowerCase(Locale.ROOT);
    if (spelling.length() > LONGEST) {
      throw reader.invalid();
    }
    try {
      return spelling.startsWith("p") ? reader.readIso(spelling) : reader.read(spelling, fields);
    } catch (ArithmeticException overflow) {
      throw Failures.outOfRange(ValueType.INTERVAL);
    }
  }

  private Interval readIso(String spelling) {
    Matcher designated = DESIGNATED.matcher(spelling);
    Matcher parts = designated.matches() ? designated : LIKE_A_DATE.matcher(spelling);
    if (!parts.matches() || SHORTENED_DATE.matcher(spelling).matches()) {
      throw invalid();
    }
    for (int i = 0; i < ISO_UNITS.size(); i++) {
      String number = requireNonNullElse(parts.group(i + 1), "");
      if (!number.isEmpty()) {
        add(new BigDecimal(number), ISO_UNITS.get(i));
      }
    }
    return total;
  }

  private Interval read(String spelling, String fields) {
    boolean ago = spelling.endsWith(" ago");
    String rest =
        spelling.substring(spelling.startsWith("@") ? 1 : 0, spelling.length() - (ago ? 4 : 0));
    List<MatchResult> parts = PART.matcher(rest).results().toList();
    if (parts.isEmpty() || !rest.substring(parts.getLast().end()).isBlank()) {
      throw invalid();
    }
    // A bare number takes its unit from what follows it, and each unit may come only once.
    String unit = fields.substring(fields.lastIndexOf(' ') + 1);
    for (MatchResult part : parts.reversed()) {
      String sign = part.group("sign");
      if (part.group("hours") != null) {
        addClock(part, fields.equals("minute to second"));
        unit = "hour";
      } else if (part.group("years") != null) {
        BigDecimal years = new BigDecimal(sign + part.group("years"));
        unit = "month";
        add(years.multiply(new BigDecimal(12)).add(below(12, sign + part.group("months"))), unit);
      } else {
        unit = part.group("unit").isEmpty() ? unit : TimeUnits.named(part.group("unit"));
        add(new BigDecimal(sign + part.group("number")), unit);
      }
      unit = unit.equals("hour") ? "day" : unit;
    }
    return ago ? total.negate() : total;
  }

  private void addClock(MatchResult part, boolean ofMinutes) {
    String sign = part.group("sign");
    String first = sign + part.group("hours");
    String second = sign + part.group("minutes");
    String third = part.group("seconds");
    if (third != null && second.contains(".")) {
      throw invalid();
    }
    boolean hasHours = third != null || !(ofMinutes || second.contains("."));
    add(new BigDecimal(hasHours ? first : "0"), "hour");
    add(below(60, hasHours ? second : first), "minute");
    add(below(61, hasHours ? sign + requireNonNullElse(third, "0") : second), "second");
    claimFractions();
  }

  private BigDecimal below(int limit, String digits) {
    BigDecimal number = new BigDecimal(digits);
    if (number.abs().doubleValue() >= limit) {
      throw Failures.fieldOutOfRange(text);
    }
    return number;
  }

  private void add(BigDecimal count, String unit) {
    if (!units.add(unit)) {
      throw invalid();
    }
    if (unit.equals("second") && count.stripTrailingZeros().scale() > 0) {
      claimFractions();
    }
    total =
        total.plus(
            switch (unit) {
              case "nanosecond" -> ofSeconds(count.movePointLeft(9), 9);
              case "microsecond" -> ofSeconds(count.movePointLeft(6), 9);
              case "millisecond" -> ofSeconds(count.movePointLeft(3), 9);
              case "second" -> ofSeconds(count, 9);
              case "minute" -> ofSeconds(times(count, 60), 6);
              case "hour" -> ofSeconds(times(count, 3600), 6);
              case "day" -> ofDays(count);
              case "week" -> ofDays(times(count, 7));
              case "month" ->
                  ofDays(times(fraction(count), Interval.DAYS_IN_MONTH))
                      .plus(new Interval(count.toBigInteger().longValueExact(), 0, 0));
              case "year" -> ofYears(count);
              case "decade" -> ofYears(count.movePointRight(1));
              case "century" -> ofYears(count.movePointRight(2));
              case "millennium" -> ofYears(count.movePointRight(3));
              default -> throw invalid();
            });
  }

  private void claimFractions() {
    if (units.add("fraction") && !(units.add("millisecond") && units.add("microsecond"))) {
      throw invalid();
    }
  }

  private static Interval ofSeconds(BigDecimal seconds, int decimals) {
    return new Interval(
        0, 0, Interval.ofSeconds(seconds.setScale(decimals, RoundingMode.HALF_EVEN)));
  }

  private static Interval ofDays(BigDecimal days) {
    return new Interval(0, days.toBigInteger().longValueExact(), 0)
        .plus(ofSeconds(times(fraction(days), 86_400), 6));
  }

  private static Interval ofYears(BigDecimal years) {
    return new Interval(
        times(years, 12).setScale(0, RoundingMode.HALF_EVEN).longValueExact(), 0, 0);
  }

  private static BigDecimal times(BigDecimal count, int factor) {
    return count.multiply(new BigDecimal(factor));
  }

  private static BigDecimal fraction(BigDecimal count) {
    return count.remainder(BigDecimal.ONE);
  }

  private TallowException invalid() {
    return Failures.invalidText(ValueType.INTERVAL, text);
  }

  /** As in "1 year 2 mons -3 days +04:05:06.5". A part after a negative one states its sign. */
  static String format(Interval interval) {
    StringJoiner text = new StringJoiner(" ");
    long[] counts = {interval.months() / 12, interval.months() % 12, interval.days()};
    String[] names = {" year", " mon", " day"};
    String plus = "";
    for (int i = 0; i < counts.length; i++) {
      if (counts[i] != 0) {
        text.add((counts[i] > 0 ? plus : "") + counts[i] + names[i] + (counts[i] == 1 ? "" : "s"));
        plus = counts[i] < 0 ? "+" : "";
      }
    }
    if (!interval.time().isZero() || text.length() == 0) {
      Duration size = interval.time().abs();
      StringBuilder clock = new StringBuilder(interval.time().isNegative() ? "-" : plus);
      text.add(Timestamps.appendClock(clock, size.getSeconds(), size.getNano()));
    }
    return text.toString();
  }
}
