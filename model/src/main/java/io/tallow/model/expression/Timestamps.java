package io.tallow.model.expression;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** Times as nanoseconds since 1970, and the ISO spellings that PostgreSQL reads and writes. */
public final class Timestamps {
  public static final long SECOND = 1_000_000_000L;
  public static final long MINUTE = 60 * SECOND;
  public static final long HOUR = 60 * MINUTE;
  public static final long DAY = 24 * HOUR;

  private static final Map<String, String> ZONE_BY_LOWER_CASE_NAME =
      ZoneId.getAvailableZoneIds().stream()
          .collect(Collectors.toMap(name -> name.toLowerCase(Locale.ROOT), name -> name));

  private Timestamps() {}

  /** Reads a time; the zone applies when the text names none. */
  public static long parse(String text, ZoneId defaultZone) {
    TimeText parts = TimeText.read(text.strip());
    if (parts == null) {
      throw Failures.invalidText(ValueType.TIMESTAMP, text);
    }
    try {
      return of(parts.local(), parts.zone().isEmpty() ? defaultZone : zone(parts.zone()));
    } catch (DateTimeException invalid) {
      throw new TallowException(
          ErrorCode.TIME_OUT_OF_RANGE, "date/time field value out of range: \"" + text + "\"");
    }
  }

  /** As in 2024-07-01 14:00:00.5+02. Large results are mostly times, so this is spelled out. */
  public static String format(long time, ZoneId zone) {
    Instant instant = Instant.EPOCH.plusNanos(time);
    ZoneOffset offset =
        zone instanceof ZoneOffset fixed ? fixed : zone.getRules().getOffset(instant);
    LocalDateTime local = LocalDateTime.ofInstant(instant, offset);
    StringBuilder text = new StringBuilder(40).append(local.getYear());
    appendTwoDigits(text.append('-'), local.getMonthValue());
    appendTwoDigits(text.append('-'), local.getDayOfMonth());
    appendTwoDigits(text.append(' '), local.getHour());
    appendTwoDigits(text.append(':'), local.getMinute());
    appendTwoDigits(text.append(':'), local.getSecond());
    long fraction = Math.floorMod(time, SECOND);
    if (fraction != 0) {
      // A leading one keeps the fraction's zeros, and then makes way for the point.
      int point = text.length();
      text.append(SECOND + fraction).setCharAt(point, '.');
      while (text.charAt(text.length() - 1) == '0') {
        text.setLength(text.length() - 1);
      }
    }
    String id = offset.getTotalSeconds() == 0 ? "+00" : offset.getId();
    return text.append(id, 0, id.endsWith(":00") ? "+00".length() : id.length()).toString();
  }

  private static void appendTwoDigits(StringBuilder text, int value) {
    text.append((char) ('0' + value / 10)).append((char) ('0' + value % 10));
  }

  /** A zone by its name in any case, or by an ISO offset such as +01:00 (east is positive). */
  public static ZoneId zone(String name) {
    if (name.equalsIgnoreCase("Z") || name.equalsIgnoreCase("UTC")) {
      return ZoneOffset.UTC;
    }
    try {
      return ZoneId.of(ZONE_BY_LOWER_CASE_NAME.getOrDefault(name.toLowerCase(Locale.ROOT), name))
          .normalized();
    } catch (DateTimeException unknown) {
      throw Failures.invalidArgument("time zone \"" + name + "\" not recognized");
    }
  }

  static LocalDateTime inUtc(long time) {
    return LocalDateTime.ofInstant(Instant.EPOCH.plusNanos(time), ZoneOffset.UTC);
  }

  /** Like PostgreSQL, takes the later instant when clocks go back and a reading repeats. */
  static long of(LocalDateTime local, ZoneId zone) {
    try {
      return Instant.EPOCH
          .until(local.atZone(zone).withLaterOffsetAtOverlap().toInstant())
          .toNanos();
    } catch (ArithmeticException overflow) {
      throw Failures.outOfRange(ValueType.TIMESTAMP);
    }
  }
}
