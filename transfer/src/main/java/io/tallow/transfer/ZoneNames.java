package io.tallow.transfer;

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
  /** What a file calls the place for a zone, in lower case. */
  static final String LABEL =
      "(?:time|zeit|tijd|tids).?zon(?:e|\\b)|(?:utc|gmt).?offset|offset.(?:from|to).(?:utc|gmt)"
          + "|(?:fuseau|[fh]uso|zona).h?ora[ir]+[eoa]";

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

  private static final Pattern REGION =
      Pattern.compile("(?<!\\p{Alpha})\\p{Alpha}+/[\\w/]+(?:(?<=GMT)[-+]\\d+)?");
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
      Pattern.compile("(?i)(?:etc/)?(?:utc|uct|gmt0?|zulu|.*universal(?: time)?|greenwich.*)");
  private static final Pattern SAYS_UTC =
      Pattern.compile("(?i)(?<!\\p{L})(?:utc|uct|gmt|zulu|universal|greenwich)(?!\\p{L})");
  private static final Pattern NO_OFFSET = Pattern.compile("(?i)(?:Z|UTC|GMT)?[-+0:.]*");
  private static final Pattern WITH_RULES =
      Pattern.compile("(?:\\p{Upper}{3,5}[-+\\d/ ]{0,3}){1,2}");
  private static final Pattern ENDS_IN_TIME =
      Pattern.compile("(?i).*\\p{L}[ _]time(?:\\h?\\(.*\\))?");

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

    /** Without the places, which are zones only in what describes the times. */
    static final Set<String> OWN_NAMES = new HashSet<>();

    static final Set<String> IDS =
        ZoneId.getAvailableZoneIds().stream()
            .filter(UTC.asMatchPredicate().negate())
            .filter(id -> id.contains("/"))
            .map(id -> id.toLowerCase(Locale.ROOT))
            .collect(toSet());
    static final Set<String> REGIONS = IDS.stream().map(ZoneNames::area).collect(toSet());

    static {
      var places = new HashSet<String>();
      for (String[] zone : DateFormatSymbols.getInstance(Locale.US).getZoneStrings()) {
        String city = zone[0].substring(zone[0].lastIndexOf('/') + 1);
        Arrays.stream(zone, 1, zone.length)
            .map(name -> name.replaceFirst("( Standard| Daylight| Summer)? Time$", ""))
            .filter(Known::isOtherThanUtc)
            .forEach(NAMES::add);
        Stream.of(city).filter(Known::isOtherThanUtc).forEach(places::add);
      }
      NAMES.forEach(name -> OWN_NAMES.add(words(name)));
      NAMES.addAll(places);
      for (String code : Locale.getISOCountries()) {
        PHRASES.add(words(Locale.of("", code).getDisplayCountry(Locale.US)));
      }
      NAMES.forEach(name -> PHRASES.add(words(name)));
      PHRASES.removeAll(Set.of("", "at"));
    }

    private static boolean isOtherThanUtc(String name) {
      return !UTC.matcher(name).matches() && !name.matches(".*\\d.*");
    }

    private Known() {}
  }

  /** The full names in other languages, such as "heure d'Europe centrale", in lower case. */
  private static final class Translated {
    static final Set<String> NAMES = new HashSet<>();

    static {
      var ofUtc = new HashSet<String>();
      for (String language : List.of("de", "fr", "es", "it", "pt", "nl", "ru", "zh", "ja")) {
        for (String[] zone : DateFormatSymbols.getInstance(Locale.of(language)).getZoneStrings()) {
          for (int longName = 1; longName < zone.length; longName += 2) {
            (UTC.matcher(zone[0]).matches() ? ofUtc : NAMES).add(words(zone[longName]));
          }
        }
      }
      NAMES.removeAll(ofUtc);
      // Some are only the name of a place.
      NAMES.removeIf(name -> name.matches("\\p{Alpha}*") && !name.matches(".+(?:zeit|tijd)"));
    }

    private Translated() {}
  }

  private ZoneNames() {}

  static boolean saysUtc(String text) {
    return SAYS_UTC.matcher(text).find();
  }

  /** For a cell, or the value of a setting. An empty one names no other zone. */
  static boolean isUtc(String cell) {
    return NO_OFFSET.matcher(cell).matches() || UTC.matcher(cell).matches();
  }

  /** For text that may speak of anything, where "west" or "Berlin" is no zone. */
  static Optional<String> inProse(String text) {
    return matches(PLAIN, withoutIntervals(text))
        .findFirst()
        .or(() -> matches(REGION, text).filter(ZoneNames::isRegion).findFirst())
        .or(() -> matches(CAPITALS, text).filter(name -> Known.NAMES.contains(name)).findFirst())
        .or(() -> matches(BEFORE_TIME, text).filter(ZoneNames::endsInPhrase).findFirst())
        .or(() -> Optional.of(text.strip()).filter(ZoneNames::hasTranslatedName));
  }

  private static boolean hasTranslatedName(String text) {
    String words = words(text);
    return !TimeWords.areAll(text) && Translated.NAMES.stream().anyMatch(words::contains);
  }

  /** For a cell that may hold anything. */
  static boolean isZone(String cell) {
    return WHOLE_OFFSET.matcher(cell).matches()
        || PLAIN.matcher(cell.replaceFirst("^\\((.*?)\\).*", "$1")).matches()
        || (REGION.matcher(cell).matches() && Known.IDS.contains(cell.toLowerCase(Locale.ROOT)))
        || (ENDS_IN_TIME.matcher(cell).matches()
            && matches(BEFORE_TIME, cell).anyMatch(ZoneNames::endsInPhrase));
  }

  /** As CET, EST/EDT or EST5EDT, but not WEST, which may be a zone of a market. */
  static boolean isAbbreviation(String cell) {
    return WITH_RULES.matcher(cell).matches()
        && Stream.of(words(cell).split(" ", -1))
            .allMatch(name -> Known.OWN_NAMES.contains(name) && !EVERYDAY_WORDS.contains(name));
  }

  /** As "EST" or "Eastern", but not a place. */
  static boolean isOwnName(String cell) {
    String words = words(cell);
    return Known.OWN_NAMES.contains(words) && !EVERYDAY_WORDS.contains(words);
  }

  /** For a cell of a column that is called "zone" or the like, as "Eastern" or "plant time". */
  static boolean mayBeZone(String cell) {
    return (ENDS_IN_TIME.matcher(cell).matches() && !saysUtc(cell))
        || words(cell).equals("local")
        || isOwnName(cell)
        || inProse(cell).filter(name -> !EVERYDAY_WORDS.contains(words(name))).isPresent();
  }

  private static boolean endsInPhrase(String text) {
    String words = " " + words(text);
    return hasPhrase(text)
        && Known.PHRASES.stream().anyMatch(name -> name.length() > 2 && words.endsWith(" " + name));
  }

  /**
   * For the times' own heading, where a word in brackets is a zone unless it is known not to be.
   */
  static Optional<String> inHeading(String text) {
    return inCaption(text)
        .or(() ->
            matches(IN_BRACKETS, text)
                .filter(remark -> !saysUtc(text) && !TimeWords.areAll(remark))
                .findFirst());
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
