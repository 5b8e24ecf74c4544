package io.tallow.bench.load;

import java.time.Instant;
import java.time.LocalDate;

/** Times in statements and in answers. */
public final class Times {
  private Times() {}

  public static String literal(long second) {
    return "'" + Instant.ofEpochSecond(second) + "'";
  }

  /**
   * Reads an RFC 3339 time in UTC, to the millisecond. Instant.parse would cost the load generator
   * half a core.
   */
  public static long millis(String text) {
    long day =
        LocalDate.of(digits(text, 0, 4), digits(text, 5, 7), digits(text, 8, 10)).toEpochDay();
    long second = ((day * 24 + digits(text, 11, 13)) * 60 + digits(text, 14, 16)) * 60;
    long millis = (second + digits(text, 17, 19)) * 1000;
    for (int index = 20, worth = 100; index < text.length() - 1; index++, worth /= 10) {
      millis += (long) worth * digits(text, index, index + 1);
    }
    return millis;
  }

  private static int digits(String text, int from, int to) {
    return Integer.parseInt(text, from, to, 10);
  }
}
