package io.tallow.cli.transfer;

import org.jspecify.annotations.Nullable;

/**
 * Text in an exported cell. An apostrophe before it, as spreadsheets use, keeps it from being run
 * as a formula, or from being imported as a number, a truth value or nothing.
 */
final class TextCell {
  private static final char GUARD = '\'';
  private static final String FORMULA_STARTS = "=+-@\uFF1D\uFF0B\uFF0D\uFF20";

  private TextCell() {}

  static String guard(String text) {
    return needsGuard(text) ? GUARD + text : text;
  }

  /** Other apostrophes, as in 's-Hertogenbosch, are part of the text. */
  static boolean isGuarded(String cell) {
    return !cell.isEmpty() && cell.charAt(0) == GUARD && needsGuard(cell.substring(1));
  }

  /** The cell's text, or null for an empty cell. */
  static @Nullable String read(String cell) {
    return isGuarded(cell) ? cell.substring(1) : cell.isBlank() ? null : cell.strip();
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
        || NumberStyle.POINT.read(text) != null
        || NumberStyle.COMMA.read(text) != null;
  }
}
