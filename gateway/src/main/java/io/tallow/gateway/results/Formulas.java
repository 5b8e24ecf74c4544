package io.tallow.gateway.results;

import java.util.regex.Pattern;

/** Keeps a spreadsheet from running the text of a CSV cell, with the apostrophe that it knows. */
public final class Formulas {
  public static final char GUARD = '\'';

  private static final String STARTS = "=+-@\uFF1D\uFF0B\uFF0D\uFF20";

  // A spreadsheet that splits at another separator sees no quotes, and starts a cell after these.
  private static final String BREAKS = ";\t|\r\n";
  private static final String AHEAD = "(?=['\" ]*+[" + Pattern.quote(STARTS) + "])";
  private static final Pattern AT_START =
      Pattern.compile("'*+\\s*+[" + Pattern.quote(STARTS) + "]");
  private static final Pattern INNER = Pattern.compile("([" + BREAKS + "])" + AHEAD);
  private static final Pattern INNER_GUARD = Pattern.compile("([" + BREAKS + "])" + GUARD + AHEAD);

  private Formulas() {}

  /** Apostrophes before the formula count too, so that a guard can always be taken off again. */
  public static boolean startsWithOne(String text) {
    return AT_START.matcher(text).lookingAt();
  }

  public static String guardInner(String text) {
    return hasBreak(text) ? INNER.matcher(text).replaceAll("$1" + GUARD) : text;
  }

  public static String unguardInner(String text) {
    return text.indexOf(GUARD) >= 0 ? INNER_GUARD.matcher(text).replaceAll("$1") : text;
  }

  /** Whether the text holds what some program takes for the end of a cell. */
  public static boolean hasBreak(String text) {
    for (int index = 0; index < BREAKS.length(); index++) {
      if (text.indexOf(BREAKS.charAt(index)) >= 0) {
        return true;
      }
    }
    return false;
  }
}
