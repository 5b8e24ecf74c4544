package io.tallow.influxql.syntax;

import io.tallow.model.expression.Timestamps;
import java.util.Map;
import java.util.OptionalLong;

/** Reads durations such as {@code 1h30m}. */
public final class Durations {
  private static final Map<String, Long> UNITS =
      Map.of(
          "ns", 1L,
          "u", Timestamps.MICROSECOND,
          "µ", Timestamps.MICROSECOND,
          "ms", 1000 * Timestamps.MICROSECOND,
          "s", Timestamps.SECOND,
          "m", Timestamps.MINUTE,
          "h", Timestamps.HOUR,
          "d", Timestamps.DAY,
          "w", 7 * Timestamps.DAY);

  private Durations() {}

  /** Gives nanoseconds, or nothing if the text is no duration or too long a one. */
  public static OptionalLong parse(String text) {
    long total = 0;
    int at = 0;
    try {
      do {
        int unitStart = endOfRun(text, at, true);
        int unitEnd = endOfRun(text, unitStart, false);
        Long unit = UNITS.get(text.substring(unitStart, unitEnd));
        if (unit == null) {
          return OptionalLong.empty();
        }
        long count = Long.parseLong(text, at, unitStart, 10);
        total = Math.addExact(total, Math.multiplyExact(count, (long) unit));
        at = unitEnd;
      } while (at < text.length());
    } catch (ArithmeticException | NumberFormatException _) {
      return OptionalLong.empty();
    }
    return OptionalLong.of(total);
  }

  private static int endOfRun(String text, int start, boolean ofDigits) {
    int end = start;
    while (end < text.length() && Character.isDigit(text.charAt(end)) == ofDigits) {
      end++;
    }
    return end;
  }
}
