package io.tallow.model.expression;

import java.time.LocalDateTime;
import org.jspecify.annotations.Nullable;

/**
 * The parts of an ISO time: a date, perhaps a time of day, and perhaps a zone. It scans by hand,
 * because a regular expression took half of the time that an INSERT spends on its loop.
 */
final class TimeText {
  private static final int ABSENT = -1;
  private static final int FRACTION_DIGITS = 9;

  private final String text;
  private int position;
  private int year;
  private int month;
  private int day;
  private int hour;
  private int minute;
  private int second;
  private int nanos;

  private TimeText(String text) {
    this.text = text;
  }

  /** Returns null if the text is not spelled as a time. Its numbers may still be out of range. */
  static @Nullable TimeText read(String text) {
    TimeText parts = new TimeText(text);
    return parts.readDate() && parts.readTimeOfDay() && parts.readUpToZone() ? parts : null;
  }

  LocalDateTime local() {
    return LocalDateTime.of(year, month, day, hour, minute, second, nanos);
  }

  /** Returns a name or an offset, or nothing. */
  String zone() {
    return text.substring(position);
  }

  private boolean readDate() {
    year = number(4, 4);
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
      return true;
    }
    hour = hours;
    minute = number(2, 2);
    if (accept(':')) {
      second = number(2, 2);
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
    for (int i = position + 1; i < text.length(); i++) {
      char each = text.charAt(i);
      if (!isDigit(each)
          && (isOffset ? each != ':' : !isLetter(each) && "_/+-".indexOf(each) < 0)) {
        return false;
      }
    }
    return position == text.length() || isOffset || isLetter(next());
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
