package io.tallow.transfer;

import static io.tallow.gateway.results.Formulas.GUARD;

import io.tallow.gateway.results.Formulas;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Text in an exported cell. An apostrophe before it, as spreadsheets use, keeps it from being run
 * as a formula, or from being imported as a number, a truth value, nothing or further rows.
 */
final class TextCell {
  private static final List<TimeSpelling> TIMES = TimeSpelling.candidates(null, ZoneOffset.UTC);

  private TextCell() {}

  static String guard(String text) {
    String inner = Formulas.guardInner(text);
    return needsGuard(inner) ? GUARD + inner : inner;
  }

  /** A line that holds a time would not be taken for the header. */
  static String guardName(String name) {
    return isTimeAsName(name) ? GUARD + name : guard(name);
  }

  static String readName(String cell) {
    return cell.indexOf(GUARD) == 0 && isTimeAsName(cell)
        ? cell.substring(1)
        : Objects.requireNonNullElse(read(cell), "");
  }

  private static boolean isTimeAsName(String name) {
    return TimeSpelling.anyReads(TIMES, withoutGuards(name));
  }

  /** Other apostrophes, as in 's-Hertogenbosch, are part of the text. */
  static boolean isGuarded(String cell) {
    return !cell.isEmpty() && cell.charAt(0) == GUARD && needsGuard(cell.substring(1));
  }

  /** The cell's text, or null for an empty cell. */
  static @Nullable String read(String cell) {
    String text = isGuarded(cell) ? cell.substring(1) : cell.isBlank() ? null : cell.strip();
    return text == null ? null : Formulas.unguardInner(text);
  }

  static boolean isTruthValue(String text) {
    return text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false");
  }

  private static String withoutGuards(String cell) {
    int start = 0;
    while (start < cell.length() && cell.charAt(start) == GUARD) {
      start++;
    }
    return cell.substring(start);
  }

  private static boolean needsGuard(String cell) {
    String text = withoutGuards(cell);
    return text.isEmpty()
        || Formulas.startsWithOne(text)
        || text.strip().length() != text.length()
        || isTruthValue(text)
        || CsvOptions.USUAL_MISSING.contains(text)
        || NumberStyle.isNumber(text)
        || Quantity.of(text) != null
        || (CsvFile.hasLineBreak(text)
            && (text.contains(",")
                || text.lines()
                    .skip(1)
                    .anyMatch(line -> TimeSpelling.anyReads(TIMES, line.strip()))));
  }
}
