package io.tallow.transfer;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A number with a unit or a sign of its own in the cell, such as 870 kW, 12%, $5 or &lt;0.5. */
record Quantity(String before, String number, String after) {
  private static final int LONGEST = 48;
  private static final Pattern WRITTEN =
      Pattern.compile(
          "([<>~\\u2264\\u2265]=?|-?\\p{Sc}|)\\h?([-+\\u2212]?[.,]?\\d(?:[\\d.,'\\h]*\\d)?(?:[eE][-+]?\\d+)?)"
              + "\\h?([\\p{L}\\p{Sc}%\\u00B0\\u2030*][\\p{L}\\p{So}\\p{No}%/^\\u00B7]{0,9}[23]?|)");

  /** Null for any other text, a bare number included. */
  static @Nullable Quantity of(String text) {
    if (text.isEmpty() || text.length() > LONGEST || Character.isLetter(text.charAt(0))) {
      return null;
    }
    Matcher parts = WRITTEN.matcher(text);
    return parts.matches() && !(parts.group(1).isEmpty() && parts.group(3).isEmpty())
        ? new Quantity(parts.group(1), parts.group(2), parts.group(3))
        : null;
  }

  /** Null if the number is not the whole value without it, as for a bound. */
  @Nullable String unit() {
    return before.isEmpty() || before.matches("\\p{Sc}") ? before + after : null;
  }
}
