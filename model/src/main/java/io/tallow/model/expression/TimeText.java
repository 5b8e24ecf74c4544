package io.tallow.model.expression;

import static io.tallow.model.expression.Timestamps.DAY;
import static io.tallow.model.expression.Timestamps.SECOND;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a time as written: a date, a time of day and a zone. It scans ISO's spelling by
 * hand, because a regular expression took half of the time that an INSERT spends on its loop.
 */
public final class TimeText {
  private static final int ABSENT = -1;
  private static final int FRACTION_DIGITS = 9;
  private static final int LARGEST_OFFSET_HOURS = 15;

  private final String text;
  private int position;
  private int year;
  private int month;
  private int day;
  private int hour = ABSENT;
  private int minute;
  private int second;
  private int nanos;
  private boolean beforeChrist;

  private TimeText(String text) {
    this.text = text;
  }

  /** Reads text for a value of this type. Only a time of day may go without a date. */
  public static TimeText read(ValueType type, String written) {
    String text = written.strip();
    TimeText parts = readIso(text);
    if (parts == null) {
      String era = TimeSpellings.withoutEra(text);
      parts = readIso(TimeSpellings.toIso(era, type == ValueType.TIME));
      if (parts != null) {
        parts.beforeChrist = TimeSpellings.isBeforeChrist(text);
      }
    }
    if (parts == null || (type == ValueType.TIME && parts.hour == ABSENT)) {
      throw Failures.invalidText(type, written);
    }
    if (parts.year == 0
        || parts.minute > 59
        || parts.second > 60
        || parts.nanoOfDay() > DAY
        || !parts.isDate()) {
      throw Failures.fieldOutOfRange(written);
    }
    return parts;
  }

  /** Returns null for any other spelling. The numbers may still be out of range. */
  static @Nullable TimeText readIso(String text) {
    TimeText parts = new TimeText(text);
    return parts.readDate() && parts.readTimeOfDay() && parts.readUpToZone() ? parts : null;
  }

  public LocalDate date() {
    return LocalDate.of(beforeChrist ? 1 - year : year, month, day);
  }

  long nanoOfDay() {
    return ((Math.max(hour, 0) * 60L + minute) * 60 + second) * SECOND + nanos;
  }

  public LocalDateTime local() {
    return date().atStartOfDay().plusNanos(nanoOfDay());
  }

  public boolean statesZone() {
    return position < text.length();
  }

  String zoneText() {
    return text.substring(position);
  }

  /** The zone that the text states, or else this one. */
  public ZoneId zone(ZoneId otherwise) {
    if (!statesZone()) {
      return otherwise;
    }
    if (text.length() == position + 1 && next() == 'Z') {
      return ZoneOffset.UTC;
    }
    String name = zoneText();
    if (isLetter(next())) {
      return Zones.abbreviatedOrNamed(name);
    }
    boolean shortHours = name.length() == 2 || name.length() == 4 || name.indexOf(':') == 2;
    ZoneId offset = Timestamps.zone(shortHours ? next() + "0" + name.substring(1) : name);
    if (Math.abs(((ZoneOffset) offset).getTotalSeconds()) / 3600 > LARGEST_OFFSET_HOURS) {
      throw Failures.unknownZone(name);
    }
    return offset;
  }

  private boolean isDate() {
    try {
      return Dates.holds(date());
    } catch (DateTimeException invalid) {
      return false;
    }
  }

  private boolean readDate() {
    year = number(4, 7);
    month = accept('-') ? number(1, 2) : ABSENT;
    day = accept('-') ? number(1, 2) : ABSENT;
    return year != ABSENT && month != ABSENT && day != ABSENT;
  }

  private boolean readTimeOfDay() {
    int endOfDate = position;
    boolean separated = accept('T') || accept('t') || accept(' ');
    skipSpaces();
    int hours = separated ? number(1, 2) : ABSENT;
    if (hours == ABSENT || !accept(':')) {
      position = endOfDate;
      // A minus here would continue the date, not start an offset.
      return next() != '-';
    }
    hour = hours;
    minute = number(1, 2);
    if (accept(':')) {
      second = number(1, 2);
      nanos = accept('.') ? fraction() : 0;
    }
    return minute != ABSENT && second != ABSENT && nanos != ABSENT;
  }

  /** Digits past a nanosecond are dropped. */
  private int fraction() {
    int start = position;
    int value = number(1, FRACTION_DIGITS);
    int scale = Math.powExact(10, FRACTION_DIGITS - (position - start));
    while (isDigit(next())) {
      position++;
    }
    return value == ABSENT ? ABSENT : value * scale;
  }

  private boolean readUpToZone() {
    skipSpaces();
    boolean isOffset = (next() == '+' || next() == '-') && position + 1 < text.length();
    boolean afterSign = isOffset;
    for (int i = position + 1; i < text.length(); i++) {
      char each = text.charAt(i);
      afterSign |= each == '+' || each == '-';
      boolean ofName = isLetter(each) || "_/+-".indexOf(each) >= 0;
      if (!isDigit(each) && !(each == ':' && afterSign) && (isOffset || !ofName)) {
        return false;
      }
    }
    boolean isName = isLetter(next()) && !TimeSpellings.isEraOrMeridiem(text, position);
    return position == text.length() || isOffset || isName;
  }

  private int number(int fewestDigits, int mostDigits) {
    int start = position;
    int value = 0;
    for (; position - start < mostDigits && isDigit(next()); position++) {
      value = value * 10 + next() - '0';
    }
    return position - start < fewestDigits ? ABSENT : value;
  }

  private void skipSpaces() {
    while (next() == ' ') {
      position++;
    }
  }

  private boolean accept(char wanted) {
    boolean found = next() == wanted;
    position += found ? 1 : 0;
    return found;
  }

  private char next() {
    return position < text.length() ? text.charAt(position) : '\0';
  }

  private static boolean isDigit(char character) {
    return character >= '0' && character <= '9';
  }

  private static boolean isLetter(char character) {
    return (character >= 'a' && character <= 'z') || (character >= 'A' && character <= 'Z');
  }
}
