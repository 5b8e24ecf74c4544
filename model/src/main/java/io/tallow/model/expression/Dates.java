package io.tallow.model.expression;

import java.time.LocalDate;
import java.time.ZoneOffset;

/** Dates as days since 1970, over PostgreSQL's range, with its two infinities. */
public final class Dates {
  public static final long INFINITY = Long.MAX_VALUE;
  public static final long MINUS_INFINITY = Long.MIN_VALUE;

  private static final LocalDate FIRST = LocalDate.of(-4713, 11, 24);
  private static final LocalDate LAST = LocalDate.of(5_874_897, 12, 31);

  private Dates() {}

  static long parse(String text) {
    int infinity = Timestamps.infinity(text);
    if (infinity != 0) {
      return infinity > 0 ? INFINITY : MINUS_INFINITY;
    }
    TimeText parts = TimeText.read(ValueType.DATE, text);
    // The zone does not move a date, but it has to exist.
    parts.zone(ZoneOffset.UTC);
    return parts.date().toEpochDay();
  }

  static String format(long day) {
    if (!isFinite(day)) {
      return day > 0 ? "infinity" : "-infinity";
    }
    LocalDate date = LocalDate.ofEpochDay(day);
    return Timestamps.appendDate(new StringBuilder(), date) + (date.getYear() > 0 ? "" : " BC");
  }

  public static boolean isFinite(long day) {
    return day != INFINITY && day != MINUS_INFINITY;
  }

  static boolean holds(LocalDate date) {
    return !date.isBefore(FIRST) && !date.isAfter(LAST);
  }

  static long of(LocalDate date) {
    if (!holds(date)) {
      throw Failures.outOfRange(ValueType.DATE);
    }
    return date.toEpochDay();
  }
}
