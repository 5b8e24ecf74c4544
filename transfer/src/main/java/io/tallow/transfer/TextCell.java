package io.tallow.transfer;

import java.time.ZoneOffset;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Text in an exported cell. An apostrophe before it, as spreadsheets use, keeps it from being run
 * as a formula, or from being imported as a number, a truth value, nothing or further rows.
 */
final class TextCell {
  private static final char GUARD = '\'';
  private static final String FORMULA_STARTS = "=+-@\uFF1D\uFF0B\uFF0D\uFF20";

  // A spreadsheet that splits at another separator sees no quotes, and starts a cell after these.
  private static final String BREAKS = ";\t|\r\n";
  private static final String FORMULA_AHEAD = "(?=['\" ]*+[" + Pattern.quote(FORMULA_STARTS) + "])";
  private static final Pattern INNER_FORMULA =
      Pattern.compile("([" + BREAKS + "])" + FORMULA_AHEAD);
  private static final Pattern INNER_GUARD =
      Pattern.compile("([" + BREAKS + "])" + GUARD + FORMULA_AHEAD);
  private static final List<TimeSpelling> TIMES = TimeSpelling.candidates(null, ZoneOffset.UTC);

  private TextCell() {}

  static String guard(String text) {
    String inner = hasBreak(text) ? INNER_FORMULA.matcher(text).replaceAll("$1" + GUARD) : text;
    return needsGuard(inner) ? GUARD + inner : inner;
  }

  /** Whether the text holds what some program takes for the end of a cell. */
  static boolean hasBreak(String text) {
    for (int index = 0; index < BREAKS.length(); index++) {
      if (text.indexOf(BREAKS.charAt(index)) >= 0) {
        return true;
      }
    }
    return false;
  }

  /** Other apostrophes, as in 's-Hertogenbosch, are part of the text. */
  static boolean isGuarded(String cell) {
    return !cell.isEmpty() && cell.charAt(0) == GUARD && needsGuard(cell.substring(1));
  }

  /** The cell's text, or null for an empty cell. */
  static @Nullable String read(String cell) {
    String text = isGuarded(cell) ? cell.substring(1) : cell.isBlank() ? null : cell.strip();
    return text != null && text.indexOf(GUARD) >= 0
        ? INNER_GUARD.matcher(text).replaceAll("$1")
        : text;
  }

  static boolean isTruthValue(String text) {
    return text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false");
  }

  private static boolean needsGuard(String cell) {
    int start = 0;
    while (start < cell.length() && cell.charAt(start) == GUARD) {
      start++;
    }
    String text = cell.substring(start);
    return text.isEmpty()
        || FORMULA_STARTS.indexOf(text.charAt(0)) >= 0
        || text.strip().length() != text.length()
        || isTruthValue(text)
        || CsvOptions.USUAL_MISSING.contains(text)
        || NumberStyle.isNumber(text)
        || Quantity.of(text) != null
        || (CsvFile.hasLineBreak(text) && text.lines().skip(1).anyMatch(TextCell::startsWithTime));
  }

  private static boolean startsWithTime(String line) {
    return TimeSpelling.anyReads(TIMES, line.split(",", 2)[0].strip());
  }
}
