package io.tallow.model.expression;

import java.util.Locale;

/** The spellings of units, in intervals and as the fields of extract and date_trunc. */
public final class TimeUnits {
  private TimeUnits() {}

  /** The unit's full name in the singular. Any other word comes back in lower case. */
  public static String named(String spelling) {
    String word = spelling.toLowerCase(Locale.ROOT);
    return switch (word) {
      case "ns", "nanoseconds" -> "nanosecond";
      case "us", "usec", "usecs", "usecond", "useconds", "microseconds" -> "microsecond";
      case "ms", "msec", "msecs", "msecond", "mseconds", "milliseconds" -> "millisecond";
      case "s", "sec", "secs", "seconds" -> "second";
      case "m", "min", "mins", "minutes" -> "minute";
      case "h", "hr", "hrs", "hours" -> "hour";
      case "d", "days" -> "day";
      case "w", "weeks" -> "week";
      case "mon", "mons", "months" -> "month";
      case "qtr", "quarters" -> "quarter";
      case "y", "yr", "yrs", "years" -> "year";
      case "dec", "decs", "decades" -> "decade";
      case "c", "cent", "centuries" -> "century";
      case "mil", "mils", "millennia", "millenniums" -> "millennium";
      default -> word;
    };
  }
}
