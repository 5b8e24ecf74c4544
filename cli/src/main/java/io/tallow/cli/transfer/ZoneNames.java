package io.tallow.cli.transfer;

import static java.util.stream.Collectors.toSet;

import java.text.DateFormatSymbols;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds what may be the name of a zone other than UTC. It errs on the side of finding one. */
final class ZoneNames {
  private static final String HOURS = "(?:0?[1-9]|1[0-4])(?:[:.]?\\d\\d?)?(?!\\d)";
  private static final Pattern PLAIN =
      Pattern.compile(
          ("(?i)(?:UTC|GMT)[\\h_]?(?:[-+\\u2212\\u2013]|plus|minus|[pm])?[\\h_]?" + HOURS)
              + "|local[ _]?time|time[ _(\\[]*local|(?:orts|lokal)zeit");
  private static final Pattern OFFSET = Pattern.compile("(?<!\\d)[-+\\u2212\\u2013]\\h?" + HOURS);
  private static final String UNSIGNED =
      "(?<![-+\\u2212\\u2013]|\\+\\h|(?:UTC|GMT)(?:\\h?[-\\u2212\\u2013]\\h|_?[pm])|(?:plus|minus).?)";
  private static final String MINUTES = "mins?|minute[ns]?";

  /** The "10 min" of a sampling rate. After a sign, the number may as well be an offset. */
  private static final Pattern INTERVAL =
      Pattern.compile(
          "(?i)(?<![\\d:.])(?:"
              + (UNSIGNED + "\\d{1,4}[-_\\h]?(?:" + MINUTES + "|m|m?s|secs?|seconds?|k?hz|d|days?")
              + "|h(?:rs?|ours?)?.(?:avg|average|mean|interval)s?)"
              + ("|(?<!\\+\\h?)(?!(?<=(?:UTC|GMT)-)\\d+\\h)[0-5]?\\d(?:[-_\\h]?(?:"
                  + MINUTES
                  + ")|m|s|hz)")
              + ")(?![\\p{L}/])");

  /** These name a zone only in a caption that does not say UTC. */
  private static final Set<String> EVERYDAY_WORDS =
      Set.of("standard", "summer", "winter", "east", "west", "center", "met", "wake", "act");

  private static final Pattern REGION = Pattern.compile("\\p{Alpha}+/[\\w/]+");
  private static final Pattern BEFORE_TIME =
      Pattern.compile("(?i)(?<!\\p{L})(?:\\p{L}+[ _]){1,4}time(?!\\p{L}|.?series|.?stamp)");
  private static final Pattern ABBREVIATION_IN_BRACKETS =
      Pattern.compile("(?<=[(\\[])(?!GMT|UCT|START|LAST|FIRST|TEXT|INT)\\p{Upper}{2,4}T(?=[)\\]])");
  private static final Pattern IN_BRACKETS = Pattern.compile("[(\\[][^()\\[\\]]*[)\\]]");
  private static final Pattern WHOLE_OFFSET =
      Pattern.compile("[-+\\u2212](?:0?\\d|1[0-4]):[034][05]");
  private static final Pattern SUMMER_TIME = Pattern.compile("(?i)summer.?time");
  private static final Pattern CAPITALS =
      Pattern.compile("(?<!\\p{Alnum})\\p{Upper}{3,5}(?!\\p{Alnum})");
  private static final Pattern BETWEEN_WORDS =
      Pattern.compile("\\P{L}+|(?<=\\p{Ll})(?=\\p{Lu})|(?i:date|time|stamp|zone)");
  private static final Pattern UTC =
      Pattern.compile("(?i)(?:etc/)?(?:utc|uct|gmt0?|zulu|.*universal|greenwich.*)");

  /** Loaded only for a file whose headings say more than "time". */
  private static final class Known {
    /** Those that the JDK lacks: German ones, "prevailing" times of US grids, and others in use. */
    static final Set<String> NAMES =
        new HashSet<>(
            List.of(
                "MEZ MESZ MET MEST EPT CPT MPT PPT BRT BRST CLT CLST UYT SGT MYT PHT ICT NPT TRT GST IRST"
                    .split(" ", -1)));

    static final Set<String> PHRASES =
        new HashSet<>(
            Set.of(
                "local",
                "locale",
                "lokal",
                "lokalzeit",
                "lt",
                "lst",
                "uk",
                "dst",
                "standard",
                "daylight",
                "summer",
                "winter",
                "sommerzeit",
                "winterzeit",
                "et",
                "ct",
                "mt",
                "pt"));
    static final Set<String> REGIONS =
        ZoneId.getAvailableZoneIds().stream()
            .filter(UTC.asMatchPredicate().negate())
            .filter(id -> id.contains("/"))
            .map(ZoneNames::area)
            .collect(toSet());

    static {
      for (String[] zone : DateFormatSymbols.getInstance(Locale.US).getZoneStrings()) {
        String city = zone[0].substring(zone[0].lastIndexOf('/') + 1);
        Stream.concat(Stream.of(city), Arrays.stream(zone, 1, zone.length))
            .map(name -> name.replaceFirst("( Standard| Daylight| Summer)? Time$", ""))
            .filter(name -> !UTC.matcher(name).matches() && !name.matches(".*\\d.*"))
            .forEach(NAMES::add);
      }
      NAMES.forEach(name -> PHRASES.add(words(name)));
      PHRASES.removeAll(Set.of("", "at"));
    }

    private Known() {}
  }

  private ZoneNames() {}

  /** For text that may speak of anything, where "west" or "Berlin" is no zone. */
  static Optional<String> inProse(String text) {
    return matches(PLAIN, withoutIntervals(text))
        .findFirst()
        .or(() -> matches(REGION, text).filter(ZoneNames::isRegion).findFirst())
        .or(() -> matches(CAPITALS, text).filter(name -> Known.NAMES.contains(name)).findFirst())
        .or(() -> matches(BEFORE_TIME, text).filter(ZoneNames::endsInPhrase).findFirst());
  }

  /** For a cell of a column that may hold anything, where WEST may be a zone of a market. */
  static boolean isZone(String cell) {
    return WHOLE_OFFSET.matcher(cell).matches()
        || PLAIN.matcher(cell).matches()
        || (REGION.matcher(cell).matches() && isRegion(cell))
        || (CAPITALS.matcher(cell).matches()
            && Known.NAMES.contains(cell)
            && !EVERYDAY_WORDS.contains(cell.toLowerCase(Locale.ROOT)));
  }

  private static boolean endsInPhrase(String text) {
    String words = " " + words(text);
    return hasPhrase(text)
        && Known.PHRASES.stream().anyMatch(name -> name.length() > 2 && words.endsWith(" " + name));
  }

  /** For text that describes times. */
  static Optional<String> inCaption(String text) {
    return inProse(text)
        .or(() -> matches(OFFSET, withoutIntervals(text)).findFirst())
        .or(() -> matches(ABBREVIATION_IN_BRACKETS, text).findFirst())
        .or(() -> Optional.of(text.strip()).filter(ZoneNames::hasPhrase));
  }

  /** Two letters count only at the end, since "Date et heure" names no zone. */
  private static boolean hasPhrase(String text) {
    String words = " " + words(text) + " ";
    String unbracketed = " " + words(IN_BRACKETS.matcher(text).replaceAll(" "));
    boolean saysUtc = words.contains(" utc ") && !SUMMER_TIME.matcher(text).find();
    return !words.isBlank()
        && Known.PHRASES.stream()
            .filter(name -> !saysUtc || !EVERYDAY_WORDS.contains(name))
            .anyMatch(name ->
                name.length() > 2
                    ? words.contains(" " + name + " ")
                    : words.endsWith(" " + name + " ") || unbracketed.endsWith(" " + name));
  }

  private static String withoutIntervals(String text) {
    return INTERVAL.matcher(text).replaceAll("#");
  }

  private static boolean isRegion(String name) {
    return !UTC.matcher(name).matches() && Known.REGIONS.contains(area(name));
  }

  private static String area(String region) {
    return region.substring(0, region.indexOf('/')).toLowerCase(Locale.ROOT);
  }

  private static Stream<String> matches(Pattern pattern, String text) {
    return pattern.matcher(text).results().map(MatchResult::group);
  }

  private static String words(String text) {
    return String.join(
            " ", BETWEEN_WORDS.splitAsStream(text).filter(word -> !word.isEmpty()).toList())
        .toLowerCase(Locale.ROOT);
  }
}
