package io.tallow.transfer;

import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoField;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Java's patterns for times, but with the usual century for a year of two digits. */
final class TimePattern {
  /** As in POSIX. Java would put all such years after 2000. */
  private static final int FIRST_SHORT_YEAR = 1969;

  private static final Pattern TEXT_OR_YEAR = Pattern.compile("'[^']*'|y+|u+");

  private TimePattern() {}

  static DateTimeFormatter of(String format) {
    try {
      var builder = new DateTimeFormatterBuilder();
      int taken = 0;
      for (Matcher part = TEXT_OR_YEAR.matcher(format); part.find(); ) {
        if (part.group().matches("yy|uu")) {
          builder.appendPattern(format.substring(taken, part.start()));
          builder.appendValueReduced(ChronoField.YEAR, 2, 2, FIRST_SHORT_YEAR);
          taken = part.end();
        }
      }
      return builder.appendPattern(format.substring(taken)).toFormatter(Locale.ENGLISH);
    } catch (IllegalArgumentException bad) {
      throw new IllegalArgumentException(
          "--time-format: %s is no pattern such as 'dd.MM.yy HH:mm' (%s)"
              .formatted(TransferException.quote(format), bad.getMessage()),
          bad);
    }
  }

  static int fullYear(int twoDigits) {
    return FIRST_SHORT_YEAR + Math.floorMod(twoDigits - FIRST_SHORT_YEAR, 100);
  }
}
