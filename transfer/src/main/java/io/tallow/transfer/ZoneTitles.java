package io.tallow.transfer;

import io.tallow.transfer.CsvFile.Line;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Finds a title or a comment that may put the times in another zone than UTC. Prose is not
 * interpreted: a sentence counts as soon as it mentions time, unless all its words are known to be
 * harmless.
 *
 * <p>These lists are closed. No list could be complete, and a title that they miss leaves the times
 * in UTC, as in a file without one.
 */
final class ZoneTitles {
  /** Text in another script may mention anything. */
  private static final Pattern MENTIONS_TIME =
      Pattern.compile(
          "(?i)time|zeit|heure|hora|tijd|czas|aika|clock|hour|lo[ck]aa?l|(?<!\\bo)zon[ea]|offset"
              + "|\\b(?:ora|orari[oa]?|tid(?:er)?|tz|utc|gmt)\\b|[\\p{L}&&\\P{IsLatin}]");

  private static final Pattern LABEL = Pattern.compile("(?i)" + ZoneNames.LABEL + "|\\btz\\b");

  private static final Predicate<String> IS_LABEL =
      Pattern.compile(
              "(?i)(?:" + LABEL + ")(?:[_ ](?:seconds|minutes|hours|abbreviation|name|id))?:?")
          .asMatchPredicate();

  private static final Pattern HARMLESS_WORD =
      Pattern.compile("(?i)\\b(?:all|are|is|series|export(?:ed)?|means|marks?)\\b|" + LABEL);

  private static final Pattern BETWEEN_SENTENCES = Pattern.compile("[.;]\\h");

  private ZoneTitles() {}

  /** Once the file has said UTC, in a title or the time's heading, only another zone counts. */
  static Optional<String> in(List<Line> titles, boolean headingSaysUtc) {
    List<String> sentences = sentences(titles);
    boolean saidUtc = headingSaysUtc || sentences.stream().anyMatch(ZoneTitles::saysOnlyUtc);
    Pattern suspect = saidUtc ? LABEL : MENTIONS_TIME;
    for (String sentence : sentences) {
      Optional<String> zone = ZoneNames.inProse(sentence);
      if (zone.isPresent()) {
        return zone;
      }
      if (suspect.matcher(sentence).find() && !isHarmless(sentence)) {
        return Optional.of(sentence);
      }
    }
    return Optional.empty();
  }

  /** Titles may be a small table, where a label has its values under it and none beside it. */
  private static List<String> sentences(List<Line> titles) {
    var sentences = new ArrayList<String>();
    for (int index = 0; index < titles.size(); index++) {
      Line title = titles.get(index);
      var cells = new ArrayList<>(title.cells());
      for (int at = 0; at < cells.size(); at++) {
        String beside = title.cell(at + 1);
        if (!IS_LABEL.test(title.cell(at)) || !(beside.isEmpty() || IS_LABEL.test(beside))) {
          continue;
        }
        for (Line below : titles.subList(index + 1, titles.size())) {
          if (below.cells().size() != cells.size() || IS_LABEL.test(below.cell(at))) {
            break;
          }
          sentences.add("time zone: " + below.cell(at));
          cells.set(at, "");
        }
      }
      BETWEEN_SENTENCES
          .splitAsStream(String.join(" ", cells))
          .forEach(sentence -> sentences.add(sentence.strip()));
    }
    return sentences;
  }

  private static boolean saysOnlyUtc(String sentence) {
    String rest = HARMLESS_WORD.matcher(sentence).replaceAll(" ");
    return (ZoneNames.saysUtc(rest) || rest.matches("\\W*(?:Z|0[0:]*)"))
        && TimeWords.areAll(rest)
        && ZoneNames.inCaption(rest).isEmpty();
  }

  private static boolean isHarmless(String sentence) {
    String rest = HARMLESS_WORD.matcher(sentence).replaceAll(" ");
    return LABEL.matcher(sentence).find()
        ? saysOnlyUtc(sentence)
        : TimeWords.areAll(rest) && ZoneNames.inCaption(rest).isEmpty();
  }
}
