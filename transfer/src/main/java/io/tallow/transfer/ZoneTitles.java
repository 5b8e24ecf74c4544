package io.tallow.transfer;

import io.tallow.transfer.CsvFile.Line;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds what a title or a comment says of the times' zone, unless that is UTC. */
final class ZoneTitles {
  private static final Pattern SPEAKS_OF_ZONE =
      Pattern.compile(
          "(?i)"
              + ZoneNames.LABEL
              + "|\\b(?:tz|times|time.?stamps?|time (?:is|in|offset)|zeit(?:en|angaben|stempel))\\b");

  /** It may as well be the zone of a market, so its value is judged as such a column's cell is. */
  private static final Pattern ZONE_OR_OFFSET =
      Pattern.compile("(?i)(?:(?<!\\bo)zone|offset)[\\h:=,]+([^,;]{1,60})");

  /** "Tz" is a wave's period. */
  private static final Pattern LABEL =
      Pattern.compile("(?i:" + ZoneNames.LABEL + ")|\\b(?:tz|TZ)\\b");

  private static final Pattern ONLY_LABEL =
      Pattern.compile(
          "(?i)(?:"
              + ZoneNames.LABEL
              + ")(?:[_ ](?:seconds|minutes|hours|abbreviation|name|id))?:?|(?-i:tz|TZ):?");

  private static final Pattern BETWEEN_CLAUSES = Pattern.compile("[.;|]\\h|[,;]|\\h-\\h(?!\\d)");

  /** The "plant" of "times are plant time", and the "Perm" of "times in Perm". */
  private static final Pattern WHOSE_TIME =
      Pattern.compile(
          "(?i:\\b(?:times?|time.?stamps?)\\b(?:\\h(?:are|is|given|shown|in)\\b|:){1,3})\\h"
              + "(?:((?:\\p{L}+\\h){1,3})(?i:time)\\b|(?<=\\hin\\h)(\\p{Lu}\\p{L}+))");

  private static final Pattern CLOCK = Pattern.compile("(?i)(?<!\\bo.)\\bclocks?\\b");

  /** The "two hours ahead" of a clock, and the "add 5 h" to its times. */
  private static final Pattern SHIFT =
      Pattern.compile(
          "(?i)(?:\\b(?:hours?|hrs?)|\\d\\h?h)\\h(?:ahead|behind|east|west|earlier|later|fast|slow)\\b"
              + "|\\b(?:(?:ahead|behind|shifted)\\hby|add|subtract)\\h\\S+\\h?(?:hours?|hrs?|h)\\b");

  private ZoneTitles() {}

  static Stream<String> in(List<Line> titles) {
    return IntStream.range(0, titles.size())
        .boxed()
        .flatMap(at -> withValuesFrom(titles.subList(at + 1, titles.size()), titles.get(at)))
        .flatMap(title -> in(title).stream());
  }

  /**
   * Titles may be a small table, where a label has its values under it and none beside it. Past its
   * first row the table may have ended, so a value there must look like a zone.
   */
  private static Stream<Line> withValuesFrom(List<Line> later, Line title) {
    int width = title.cells().size();
    IntPredicate isLabel = at -> ONLY_LABEL.matcher(title.cell(at)).matches();
    IntPredicate lacksValue =
        at -> isLabel.test(at) && (title.cell(at + 1).isEmpty() || isLabel.test(at + 1));
    if (IntStream.range(0, width).noneMatch(lacksValue)) {
      return Stream.of(title);
    }
    var filled = new ArrayList<Line>();
    for (Line below : later) {
      if (below.number() != title.number() + 1 + filled.size() || below.cells().size() != width) {
        break;
      }
      String label = filled.isEmpty() ? "time zone: " : "zone: ";
      filled.add(
          new Line(
              title.number(),
              IntStream.range(0, width)
                  .mapToObj(
                      at -> lacksValue.test(at) ? label + below.cell(at) : title.cells().get(at))
                  .toList()));
    }
    return filled.isEmpty() ? Stream.of(title) : filled.stream();
  }

  private static Optional<String> in(Line title) {
    String text = String.join(" ", title.cells());
    List<String> clauses =
        BETWEEN_CLAUSES
            .splitAsStream(String.join(",", title.cells()))
            .filter(clause -> !clause.isBlank())
            .toList();
    // A place in another sentence, or beside UTC in another clause, is where the rows come from.
    Stream<String> captions =
        ZoneNames.saysUtc(text)
            ? clauses.stream().filter(each -> speaksOfZone(each) || ZoneNames.saysUtc(each))
            : Stream.of(text.split("\\.\\h+(?=\\p{Lu})", -1)).filter(ZoneTitles::speaksOfZone);
    return ZoneNames.inProse(text)
        .or(() ->
            captions
                .filter(_ -> speaksOfZone(text))
                .flatMap(caption -> ZoneNames.inCaption(caption).stream())
                .findFirst())
        .or(() ->
            clauses.stream().filter(ZoneTitles::shiftsTheTimes).map(String::strip).findFirst())
        .or(() -> labelled(clauses))
        .or(() -> perhapsLabelled(String.join(",", title.cells())))
        .or(() -> ZoneNames.saysUtc(text) ? Optional.empty() : whoseTime(text));
  }

  private static boolean speaksOfZone(String text) {
    return SPEAKS_OF_ZONE.matcher(text).find();
  }

  private static boolean shiftsTheTimes(String clause) {
    boolean ofClock = CLOCK.matcher(clause).find();
    return (ofClock && ZoneNames.inCaption(clause).isPresent())
        || ((ofClock || speaksOfZone(clause) || ZoneNames.saysUtc(clause))
            && SHIFT.matcher(clause).find());
  }

  /** Whatever follows "time zone" is one, known or not. */
  private static Optional<String> labelled(List<String> clauses) {
    for (int index = 0; index < clauses.size(); index++) {
      String clause = clauses.get(index);
      Matcher label = LABEL.matcher(clause);
      if (label.find()) {
        String before = clause.substring(0, label.start());
        String value = clause.substring(label.end()).replaceFirst("^[\\h:=]+", "");
        if (value.isEmpty() && index + 1 < clauses.size() && !ZoneNames.saysUtc(before)) {
          value = clauses.get(index + 1);
        }
        if (!ZoneNames.saysUtc(before + " " + value) && !ZoneNames.isUtc(value.strip())) {
          return Optional.of(label.group() + " " + value.strip());
        }
      }
    }
    return Optional.empty();
  }

  private static Optional<String> perhapsLabelled(String text) {
    return ZONE_OR_OFFSET
        .matcher(text)
        .results()
        .map(found -> found.group(1).strip())
        .filter(value ->
            ZoneNames.mayBeZone(value)
                || (value.matches("\\P{L}.*") && ZoneNames.inCaption(value).isPresent()))
        .findFirst();
  }

  private static Optional<String> whoseTime(String text) {
    return WHOSE_TIME
        .matcher(text)
        .results()
        .filter(found -> !TimeWords.areAll(found.group(found.group(1) == null ? 2 : 1)))
        .map(found -> found.group())
        .findFirst();
  }
}
