package io.tallow.model.expression;

import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads a time for to_timestamp and to_date. The text must follow the pattern to its end, where
 * PostgreSQL would skip or guess.
 */
final class TimeReader {
  private static final Pattern FRACTION = Pattern.compile("\\d{1,6}+");
  private static final Pattern TWO_DIGITS = Pattern.compile("\\d\\d?+");
  private static final Pattern SEPARATOR = Pattern.compile("[\\p{Punct} ]");
  private static final Map<String, Pattern> FIELDS =
      Map.ofEntries(
          Map.entry("YYYY", Pattern.compile("\\d{4}")),
          Map.entry("MM", TWO_DIGITS),
          Map.entry("MON", Pattern.compile("[a-zA-Z]{3}")),
          Map.entry("MONTH", Pattern.compile("(?i)may|[a-z]{4,9}")),
          Map.entry("DD", TWO_DIGITS),
          Map.entry("HH24", TWO_DIGITS),
          Map.entry("HH", TWO_DIGITS),
          Map.entry("MI", TWO_DIGITS),
          Map.entry("SS", Pattern.compile("[0-5]\\d|\\d")),
          Map.entry("MS", Pattern.compile("\\d{1,3}+")),
          Map.entry("US", FRACTION),
          Map.entry("AM", Pattern.compile("(?i)[ap]m")),
          Map.entry("TZH", Pattern.compile("[+-]\\d\\d")),
          Map.entry("TZM", TWO_DIGITS));

  private TimeReader() {}

  static Object parse(ValueType type, String text, String pattern, ZoneId zone) {
    Map<String, String> found = new HashMap<>();
    int at = 0;
    for (MatchResult part : TimePattern.split(pattern)) {
      String written = part.group("field");
      String name =
          written == null
              ? ""
              : written.toUpperCase(Locale.ROOT).replace("HH12", "HH").replace("PM", "AM");
      Pattern form = written == null ? literal(TimePattern.literal(part)) : FIELDS.get(name);
      if (form == null || part.group("suffix") != null || part.group("prefix") != null) {
        throw Failures.unsupported(part.group() + " in a pattern that reads a time");
      }
      Matcher value = form.matcher(text).region(at, text.length());
      if (!value.lookingAt() || (written != null && found.put(name, value.group()) != null)) {
        throw Failures.invalidText(type, text);
      }
      at = value.end();
    }
    if (at < text.length() || !isWhole(found)) {
      throw Failures.invalidText(type, text);
    }
    return ValueText.read(type, spelled(found), zone);
  }

  private static Pattern literal(String text) {
    return SEPARATOR.matcher(text).matches() ? SEPARATOR : Pattern.compile(text, Pattern.LITERAL);
  }

  private static boolean isWhole(Map<String, String> found) {
    return found.containsKey("YYYY")
        && !found.getOrDefault("HH24", "").equals("24")
        && !found.getOrDefault("HH", "").matches("0+")
        && (found.containsKey("HH") || !found.containsKey("AM"))
        && (found.containsKey("TZH") || !found.containsKey("TZM"))
        && List.of(List.of("MM", "MON", "MONTH"), List.of("HH", "HH24"), List.of("MS", "US"))
            .stream()
            .allMatch(rivals -> rivals.stream().filter(found::containsKey).count() <= 1);
  }

  private static String spelled(Map<String, String> found) {
    String month = found.getOrDefault("MM", found.getOrDefault("MON", found.get("MONTH")));
    return "%s-%s-%s %s:%s:%s.%s%s%s"
        .formatted(
            found.get("YYYY"),
            month == null ? "01" : month,
            found.getOrDefault("DD", "01"),
            found.getOrDefault("HH24", found.getOrDefault("HH", "0")),
            found.getOrDefault("MI", "0"),
            found.getOrDefault("SS", "0"),
            found.getOrDefault("MS", found.getOrDefault("US", "0")),
            found.containsKey("HH") ? " " + found.getOrDefault("AM", "AM") : "",
            found.containsKey("TZH")
                ? found.get("TZH") + ":" + found.getOrDefault("TZM", "00")
                : "");
  }
}
