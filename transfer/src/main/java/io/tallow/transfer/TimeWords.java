package io.tallow.transfer;

import static java.util.stream.Collectors.toSet;

import java.text.DateFormatSymbols;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The words that describe a column of times and are known to say nothing of its zone. Zones have
 * too many names to list, so where one may stand, every other word is taken for one.
 */
final class TimeWords {
  private static final String TIME =
      "(?:date|time|stamp)+s?|zeit(?:stempel|punkt)?|uhrzeit|datum|heure|horodatage|fecha|h?ora|ts";
  private static final String SPAN =
      "start(?:s|ing)?|begin(?:s|n|ning)?|end(?:s|e|ing)?|first|last|mid(?:dle|point)?|cent(?:er|re)"
          + "|interval+s?|period|from|until|von|bis|anfang|d[e\\u00E9]but|fin|inicio|inclusive|exclusive";
  private static final String SOURCE =
      "avg|average|mean|raw|real|sample|record|event|measurement|observation|key|index";
  private static final String UNIT =
      "(?:milli|micro|nano)?sec(?:ond)?s?|millis|[mun]s|min(?:ute)?[ns]?|(?:hour|week|month|year)(?:s|ly)?"
          + "|days?|daily|hrs?|k?hz|[ap]m|uhr";
  private static final String FORMAT =
      "utc|uct|gmt|zulu|etc|coordinated|universal|greenwich|iso|rfc|unix|epoch|posix|excel|serial"
          + "|format|text|string|int(?:eger)?|number|mon|(?:y{2,4}|j{2,4}|a{2,4}|mm+|dd|tt|gg|hh|ss+|ff+|t|z)+|\\p{Alpha}";
  private static final String FILLER = "and|und|et|of|the|an|each|to|in|as|at|since";

  private static final Predicate<String> IS_TIME = Pattern.compile(TIME).asMatchPredicate();
  private static final Predicate<String> IS_KNOWN =
      Pattern.compile(String.join("|", TIME, SPAN, SOURCE, UNIT, FORMAT, FILLER))
          .asMatchPredicate();
  private static final Predicate<String> MAY_NAME_A_TIME =
      Pattern.compile(
              "(?i)#? *(?:(?:logged|recorded|measured|observed)(?:.?(?:at|on))?|time.?of.?\\p{L}+"
                  + "|\\p{L}+.?(?:time|timestamp|zeit|zeitpunkt))")
          .asMatchPredicate();
  private static final Pattern BETWEEN = Pattern.compile("\\P{L}+");

  /** Longer words are none of these, and could overflow the stack of a repeated pattern. */
  private static final int LONGEST = 40;

  /** Months and weekdays, loaded only for a file with more than its names above the rows. */
  private static final class Calendar {
    static final Set<String> NAMES =
        Stream.of("en", "de", "fr", "es", "it")
            .map(language -> DateFormatSymbols.getInstance(Locale.of(language)))
            .flatMap(each -> Stream.of(each.getMonths(), each.getShortMonths(), each.getWeekdays()))
            .flatMap(Stream::of)
            .flatMap(name -> words(name).stream())
            .collect(toSet());

    private Calendar() {}
  }

  private TimeWords() {}

  static boolean areAll(String text) {
    return words(text).stream().allMatch(TimeWords::isKnown);
  }

  private static boolean isKnown(String word) {
    return word.length() < LONGEST && IS_KNOWN.test(word);
  }

  /** As "Logged" and "Messzeit" may, which can also be labels in a title. */
  static boolean mayNameATime(String text) {
    return MAY_NAME_A_TIME.test(text);
  }

  static boolean nameADayOrMonth(String text) {
    return words(text).stream().anyMatch(Calendar.NAMES::contains);
  }

  /** As "Date and time" and "timestamp_utc" do, but not "Time series export". */
  static boolean nameATime(String text) {
    return areAll(text) && words(text).stream().anyMatch(IS_TIME);
  }

  private static List<String> words(String text) {
    return BETWEEN.splitAsStream(text.toLowerCase(Locale.ROOT)).filter(w -> !w.isEmpty()).toList();
  }
}
