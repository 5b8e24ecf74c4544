package io.tallow.model.expression;

import java.time.Month;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Rewrites other spellings of a time as ISO's. Only those are known that have one reading: 01/02/03
 * is refused.
 */
final class TimeSpellings {
  private static final int LONGEST = 128;
  private static final String YEAR = "(?<year>\\d{4})";
  private static final String DAY = "(?<day>\\d\\d?)";
  private static final String NAME = "(?<month>[a-z]{3,9})";
  private static final String WEEKDAY =
      "(?:(?:mon|tue|wed|thu|fri|sat|sun)(?:day|sday|nesday|rsday|urday)?,? +)?";
  private static final String REST = "(?<rest>(?:[ t].*)?)";
  private static final List<Pattern> DATES =
      List.of(
          pattern(YEAR + "(?<by>[/.]|)(?<month>\\d\\d)\\k<by>(?<day>\\d\\d)" + REST),
          pattern(YEAR + "/(?<month>\\d\\d?)/" + DAY + REST),
          pattern(YEAR + "(?<by>[- ])" + NAME + "\\k<by>" + DAY + REST),
          pattern(WEEKDAY + DAY + "(?<by>[- ])" + NAME + "\\k<by>" + YEAR + REST),
          pattern(WEEKDAY + NAME + "(?<by>[- ])" + DAY + ",?\\k<by>" + YEAR + ",?" + REST));

  /** As C's ctime writes it, with the year after the time of day. */
  private static final Pattern YEAR_LAST =
      pattern("(.*[a-z] \\d\\d?)( \\d\\d?:[\\d:.]+)( \\d{4})(.*)");

  private static final Pattern COMPACT_CLOCK =
      pattern("(\\S+?[ t])(\\d\\d)(\\d\\d)(\\d\\d)((?:\\D.*)?)");
  private static final Pattern MERIDIEM =
      pattern("(\\S+?[ t])(\\d\\d?)(:[\\d:.]+) ?([ap])m\\b(.*)");
  private static final Pattern ERA = Pattern.compile("(?i) ?(?<![a-z/_])(bc|ad)$");

  private TimeSpellings() {}

  static boolean isEraOrMeridiem(String text, int position) {
    return text.length() == position + 2
        && List.of("am", "pm", "ad", "bc")
            .contains(text.substring(position).toLowerCase(Locale.ROOT));
  }

  static String withoutEra(String text) {
    return text.length() > LONGEST ? "" : ERA.matcher(text).replaceFirst("");
  }

  static boolean isBeforeChrist(String text) {
    Matcher era = ERA.matcher(text);
    return era.find() && era.group(1).equalsIgnoreCase("bc");
  }

  /** What it does not know comes back as it was. */
  static String toIso(String written, boolean dateIsOptional) {
    String text = written.replaceAll("\\s+", " ");
    if (dateIsOptional && text.matches("(\\d\\d?:|\\d{6}(\\D|$)).*")) {
      text = "2000-01-01 " + text;
    } else if (!dateIsOptional && text.equalsIgnoreCase("epoch")) {
      return "1970-01-01 00:00Z";
    }
    text = isoDate(rewrite(YEAR_LAST, text, "$1$3$2$4"));
    text = rewrite(COMPACT_CLOCK, text, "$1$2:$3:$4$5");
    Matcher clock = MERIDIEM.matcher(text);
    if (!clock.matches() || Integer.parseInt(clock.group(2)) > 12) {
      return text;
    }
    int hour = Integer.parseInt(clock.group(2)) % 12 + ("pP".contains(clock.group(4)) ? 12 : 0);
    return clock.group(1) + hour + clock.group(3) + clock.group(5);
  }

  private static String isoDate(String text) {
    for (Pattern form : DATES) {
      Matcher date = form.matcher(text);
      if (date.matches()) {
        String month = monthNumber(date.group("month").toUpperCase(Locale.ROOT));
        return date.group("year") + "-" + month + "-" + date.group("day") + date.group("rest");
      }
    }
    return text;
  }

  private static String monthNumber(String name) {
    for (Month month : Month.values()) {
      if (month.name().equals(name) || month.name().substring(0, 3).equals(name)) {
        return Integer.toString(month.getValue());
      }
    }
    return name;
  }

  private static String rewrite(Pattern form, String text, String replacement) {
    Matcher parts = form.matcher(text);
    return parts.matches() ? parts.replaceFirst(replacement) : text;
  }

  private static Pattern pattern(String form) {
    return Pattern.compile("^(?:" + form + ")$", Pattern.CASE_INSENSITIVE);
  }
}
