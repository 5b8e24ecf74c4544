package io.tallow.model.expression;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.IsoFields;
import java.time.temporal.JulianFields;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Writes a time or an interval for to_char. */
final class TimePattern {
  private static final int LONGEST = 1024;
  private static final String FIELDS =
      "A\\.D\\.|A\\.M\\.|AD|AM|B\\.C\\.|BC|CC|DAY|DDD|DD|DY|FF[1-6]|FX|HH24|HH12|HH|IDDD|ID|IW|IYYY"
          + "|IYY|IY|I|J|MI|MM|MONTH|MON|MS|OF|P\\.M\\.|PM|Q|RM|SSSSS|SSSS|SS|TZH|TZM|TZ|US|WW|W"
          + "|Y,YYY|YYYY|YYY|YY|Y|D";

  /** A field with its modifiers, quoted text, or any other character. */
  private static final Pattern PART =
      Pattern.compile(
          "(?<prefix>FM|fm|TM|tm)?(?<field>Day|Dy|Month|Mon|%s|%s)(?<suffix>TH|th|SP)?"
                  .formatted(FIELDS, FIELDS.toLowerCase(Locale.ROOT))
              + "|(?:FM|fm|TM|tm)?(?:\"(?<quoted>(?:\\\\.|[^\"])*+)\"?|\\\\(?<quote>\")|(?<other>.))",
          Pattern.DOTALL);

  private static final List<String> ROMAN =
      List.of("I", "II", "III", "IV", "V", "VI", "VII", "VIII", "IX", "X", "XI", "XII");

  private String pattern = "";
  private List<MatchResult> parts = List.of();

  /** Each has a field, or else is {@link #literal} text. */
  static List<MatchResult> split(String pattern) {
    if (pattern.length() > LONGEST) {
      throw Failures.unsupported("a pattern of more than " + LONGEST + " characters");
    }
    return PART.matcher(pattern).results().toList();
  }

  static String literal(MatchResult part) {
    String quoted = part.group("quoted");
    return quoted != null
        ? quoted.replaceAll("(?s)\\\\(.)", "$1")
        : part.group(part.group("quote") == null ? "other" : "quote");
  }

  @Nullable String format(Row row) {
    if (!row.text(1).equals(pattern)) {
      pattern = row.text(1);
      parts = split(pattern);
    }
    StringBuilder text = new StringBuilder();
    for (MatchResult part : parts) {
      text.append(part.group("field") == null ? literal(part) : new Field(part).of(row));
    }
    return pattern.isEmpty() ? null : text.toString();
  }

  private record Field(MatchResult part) {
    String of(Row row) {
      String name = part.group("field").toUpperCase(Locale.ROOT);
      if (row.get(0) instanceof Interval interval) {
        return ofInterval(name, interval);
      }
      ZoneId zone = row.type(0) == ValueType.TIMESTAMP ? row.zone() : ZoneOffset.UTC;
      long time = row.integer(0);
      int minutes = zone.getRules().getOffset(Instant.EPOCH.plusNanos(time)).getTotalSeconds() / 60;
      String sign = minutes < 0 ? "-" : "+";
      int hours = Math.abs(minutes) / 60;
      String rest = "%02d".formatted(Math.abs(minutes) % 60);
      return switch (name) {
        case "TZ" ->
            row.type(0) == ValueType.TIMESTAMP ? cased(Zones.abbreviation(zone, time)) : "";
        case "TZH" -> sign + "%02d".formatted(hours);
        case "TZM" -> rest;
        case "OF" -> sign + padded(hours, 2) + (minutes % 60 == 0 ? "" : ":" + rest);
        default -> ofReading(name, Timestamps.in(time, zone));
      };
    }

    private String ofReading(String name, LocalDateTime time) {
      int weekday = time.getDayOfWeek().getValue();
      int week = time.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
      int year = name.startsWith("I") ? time.get(IsoFields.WEEK_BASED_YEAR) : time.getYear();
      return switch (name) {
        case "AD", "BC" -> cased("AD");
        case "A.D.", "B.C." -> cased("A.D.");
        case "YYYY", "YYY", "YY", "Y", "IYYY", "IYY", "IY", "I" ->
            number(year % Math.powExact(10, name.length()), name.length());
        case "Y,YYY" -> year / 1000 + ",%03d".formatted(year % 1000) + ordinal(year);
        case "CC" -> number(Math.ceilDiv(year, 100), 2);
        case "Q" -> number(time.get(IsoFields.QUARTER_OF_YEAR), 1);
        case "MONTH" -> word(time.getMonth().name(), 9);
        case "MON" -> cased(time.getMonth().name().substring(0, 3));
        case "MM" -> number(time.getMonthValue(), 2);
        case "RM" -> word(ROMAN.get(time.getMonthValue() - 1), 4);
        case "WW" -> number((time.getDayOfYear() - 1) / 7 + 1, 2);
        case "W" -> number((time.getDayOfMonth() - 1) / 7 + 1, 1);
        case "IW" -> number(week, 2);
        case "DAY" -> word(time.getDayOfWeek().name(), 9);
        case "DY" -> cased(time.getDayOfWeek().name().substring(0, 3));
        case "DDD" -> number(time.getDayOfYear(), 3);
        case "IDDD" -> number((week - 1) * 7L + weekday, 3);
        case "DD" -> number(time.getDayOfMonth(), 2);
        case "D" -> number(weekday % 7 + 1, 1);
        case "ID" -> number(weekday, 1);
        case "J" -> number(time.getLong(JulianFields.JULIAN_DAY), 1);
        default -> ofClock(name, Duration.ofNanos(time.toLocalTime().toNanoOfDay()));
      };
    }

    private String ofInterval(String name, Interval interval) {
      if (interval.months() < 0 || interval.days() < 0 || interval.time().isNegative()) {
        throw Failures.unsupported("to_char of a negative interval");
      }
      return switch (name) {
        case "YYYY" -> number(interval.months() / 12, 4);
        case "MM" -> number(interval.months() % 12, 2);
        case "DD" -> number(interval.days(), 2);
        default -> ofClock(name, interval.time());
      };
    }

    private String ofClock(String name, Duration time) {
      boolean morning = time.toHoursPart() < 12;
      return switch (name) {
        case "FX" -> "";
        case "AM", "PM" -> cased(morning ? "AM" : "PM");
        case "A.M.", "P.M." -> cased(morning ? "A.M." : "P.M.");
        case "HH", "HH12" -> number((time.toHours() + 11) % 12 + 1, 2);
        case "HH24" -> number(time.toHours(), 2);
        case "MI" -> number(time.toMinutesPart(), 2);
        case "SS" -> number(time.toSecondsPart(), 2);
        case "SSSS", "SSSSS" -> number(time.toSeconds(), 1);
        case "MS" -> fraction(time, 3);
        case "US" -> fraction(time, 6);
        case "FF1", "FF2", "FF3", "FF4", "FF5", "FF6" -> fraction(time, name.charAt(2) - '0');
        default -> throw Failures.unsupported(name + " in to_char of an interval");
      };
    }

    private String fraction(Duration time, int digits) {
      String text = Long.toString(Timestamps.SECOND + time.toNanosPart()).substring(1, 1 + digits);
      return text + ordinal(Long.parseLong(text));
    }

    private String number(long value, int width) {
      return padded(value, width) + ordinal(value);
    }

    private String padded(long value, int width) {
      String digits = Long.toString(value);
      boolean fills = "fm".equalsIgnoreCase(part.group("prefix"));
      return fills ? digits : "0".repeat(Math.max(0, width - digits.length())) + digits;
    }

    private String ordinal(long value) {
      String suffix = part.group("suffix");
      if (suffix == null || suffix.equals("SP")) {
        return "";
      }
      int last = value % 100 / 10 == 1 || value % 10 > 3 ? 0 : (int) (value % 10);
      String ending = List.of("th", "st", "nd", "rd").get(last);
      return suffix.equals("TH") ? ending.toUpperCase(Locale.ROOT) : ending;
    }

    private String word(String capitals, int width) {
      return cased(capitals)
          + (part.group("prefix") == null ? " ".repeat(width - capitals.length()) : "");
    }

    /** A word takes its case from the field's name. */
    private String cased(String capitals) {
      String field = part.group("field");
      if (field.equals(field.toUpperCase(Locale.ROOT))) {
        return capitals;
      }
      int kept = Character.isUpperCase(field.charAt(0)) ? 1 : 0;
      return capitals.substring(0, kept) + capitals.substring(kept).toLowerCase(Locale.ROOT);
    }
  }
}
