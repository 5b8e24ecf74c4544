package io.tallow.model.expression;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** Times as nanoseconds since 1970, and the ISO spellings that PostgreSQL reads and writes. */
public final class Timestamps {
  public static final long MICROSECOND = 1000;
  public static final long SECOND = 1_000_000_000L;
  public static final long MINUTE = 60 * SECOND;
  public static final long HOUR = 60 * MINUTE;
  public static final long DAY = 24 * HOUR;

  private static final Map<String, String> ZONE_BY_LOWER_CASE_NAME =
      ZoneId.getAvailableZoneIds().stream()
          .collect(Collectors.toMap(name -> name.toLowerCase(Locale.ROOT), name -> name));

  /** Names of the tz database that Java leaves out. */
  private static final Map<String, String> LINKS =
      Map.of(
          "est", "America/Panama",
          "mst", "America/Phoenix",
          "hst", "Pacific/Honolulu",
          "roc", "Asia/Taipei");

  private Timestamps() {}

  /** Reads a time; the zone applies when the text names none. */
  public static long parse(String text, ZoneId defaultZone) {
    TimeText parts = readFinite(ValueType.TIMESTAMP, text);
    return of(parts.local(), parts.zone(defaultZone));
  }

  /** Reads a wall-clock reading. A zone in the text has to exist, but does not move it. */
  static long parseLocal(String text) {
    TimeText parts = readFinite(ValueType.LOCAL_TIMESTAMP, text);
    parts.zone(ZoneOffset.UTC);
    return of(parts.local(), ZoneOffset.UTC);
  }

  private static TimeText readFinite(ValueType type, String text) {
    if (infinity(text) != 0) {
      throw Failures.outOfRange(type);
    }
    return TimeText.read(type, text);
  }

  /** Returns 1 for the text of infinity, -1 for its opposite, and 0 for any other. */
  public static int infinity(String text) {
    String word = text.strip();
    return word.equalsIgnoreCase("infinity") ? 1 : word.equalsIgnoreCase("-infinity") ? -1 : 0;
  }

  /** As in 2024-07-01 14:00:00.5+02. Large results are mostly times, so this is spelled out. */
  public static String format(long time, ZoneId zone) {
    ZoneOffset offset =
        zone instanceof ZoneOffset fixed
            ? fixed
            : zone.getRules().getOffset(Instant.EPOCH.plusNanos(time));
    String id = offset.getTotalSeconds() == 0 ? "+00" : offset.getId();
    return reading(in(time, offset))
        .append(id, 0, id.endsWith(":00") ? "+00".length() : id.length())
        .toString();
  }

  static String formatLocal(long reading) {
    return reading(inUtc(reading)).toString();
  }

  static String formatTimeOfDay(long nanos) {
    return appendClock(new StringBuilder(), nanos / SECOND, nanos % SECOND).toString();
  }

  private static StringBuilder reading(LocalDateTime local) {
    StringBuilder text = appendDate(new StringBuilder(40), local.toLocalDate()).append(' ');
    return appendClock(
        text, local.toLocalTime().toSecondOfDay(), local.get(ChronoField.NANO_OF_SECOND));
  }

  /** A year before 1 is written without its era. */
  static StringBuilder appendDate(StringBuilder text, LocalDate date) {
    int year = date.getYear() > 0 ? date.getYear() : 1 - date.getYear();
    appendTwoDigits(text, year / 100);
    appendTwoDigits(text, year % 100);
    appendTwoDigits(text.append('-'), date.getMonthValue());
    appendTwoDigits(text.append('-'), date.getDayOfMonth());
    return text;
  }

  static StringBuilder appendClock(StringBuilder text, long seconds, long nanos) {
    appendTwoDigits(text, seconds / 3600);
    appendTwoDigits(text.append(':'), seconds / 60 % 60);
    appendTwoDigits(text.append(':'), seconds % 60);
    if (nanos != 0) {
      // A leading one keeps the fraction's zeros, and then makes way for the point.
      int point = text.length();
      text.append(SECOND + nanos).setCharAt(point, '.');
      while (text.charAt(text.length() - 1) == '0') {
        text.setLength(text.length() - 1);
      }
    }
    return text;
  }

  /** Or more, for a larger value. */
  private static void appendTwoDigits(StringBuilder text, long value) {
    text.append(value / 10).append((char) ('0' + value % 10));
  }

  /** A zone by its name in any case, or by an ISO offset such as +01:00 (east is positive). */
  public static ZoneId zone(String name) {
    if (name.equalsIgnoreCase("Z") || name.equalsIgnoreCase("UTC")) {
      return ZoneOffset.UTC;
    }
    try {
      String lower = name.toLowerCase(Locale.ROOT);
      return ZoneId.of(ZONE_BY_LOWER_CASE_NAME.getOrDefault(lower, LINKS.getOrDefault(lower, name)))
          .normalized();
    } catch (DateTimeException unknown) {
      throw Failures.unknownZone(name);
    }
  }

  public static LocalDateTime inUtc(long time) {
    return in(time, ZoneOffset.UTC);
  }

  static LocalDateTime in(long time, ZoneId zone) {
    return LocalDateTime.ofInstant(Instant.EPOCH.plusNanos(time), zone);
  }

  /** Like PostgreSQL, takes the later instant when clocks go back and a reading repeats. */
  public static long of(LocalDateTime local, ZoneId zone) {
    try {
      return Instant.EPOCH
          .until(local.atZone(zone).withLaterOffsetAtOverlap().toInstant())
          .toNanos();
    } catch (ArithmeticException overflow) {
      throw Failures.outOfRange(ValueType.TIMESTAMP);
    }
  }
}
