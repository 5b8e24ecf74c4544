package io.tallow.transfer;

import io.tallow.model.expression.NanText;
import java.math.BigDecimal;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The two ways to write a number: 1,234.5 and 1.234,5. */
enum NumberStyle {
  POINT('.', ','),
  COMMA(',', '.');

  /** Marks NaN as a value. Plain "NaN" is how many programs write a missing one. */
  static final String NOT_A_NUMBER = "NaN()";

  private final char decimalMark;
  private final char groupMark;
  private final Pattern spelling;

  NumberStyle(char decimalMark, char groupMark) {
    this.decimalMark = decimalMark;
    this.groupMark = groupMark;
    String whole = "[1-9]\\d{0,2}(?:[%s '\\u2019\\u00A0\\u202F]\\d{3})+|\\d*".formatted(groupMark);
    this.spelling =
        Pattern.compile(
            "([-+\\u2212]?)(?=[%s]?\\d)(%s)(?:[%1$s](\\d*))?([eE][-+]?\\d+)?"
                .formatted(decimalMark, whole));
  }

  /** The number as Java and line protocol write it, or null if the text is none in this style. */
  @Nullable String read(String text) {
    return read(text, false);
  }

  /** A numeric may be too large for a double. */
  @Nullable String read(String text, boolean ofAnySize) {
    if (isPlain(text)) {
      return text.replace(decimalMark, '.');
    }
    if (text.endsWith(")") && NanText.read(text).isPresent()) {
      return text;
    }
    return switch (text) {
      case NOT_A_NUMBER -> "NaN";
      case "Infinity", "inf", "Inf" -> "Infinity";
      case "-Infinity", "-inf", "-Inf" -> "-Infinity";
      default ->
          text.isEmpty() || Character.isLetter(text.charAt(0))
              ? null
              : readDecorated(text, ofAnySize);
    };
  }

  private @Nullable String readDecorated(String text, boolean ofAnySize) {
    // Accounting programs write a negative number in brackets, or with the minus behind it.
    boolean bracketed = text.startsWith("(") && text.endsWith(")");
    boolean negated = bracketed || text.endsWith("-");
    Matcher parts =
        spelling.matcher(
            negated ? "-" + text.substring(bracketed ? 1 : 0, text.length() - 1) : text);
    if (!parts.matches()) {
      return null;
    }
    String number =
        (parts.group(1).isEmpty() || parts.group(1).equals("+") ? "" : "-")
            + parts.group(2).replaceAll("\\D", "")
            + (parts.group(3) == null ? "" : "." + parts.group(3))
            + (parts.group(4) == null ? "" : parts.group(4));
    return ofAnySize || Double.isFinite(Double.parseDouble(number)) ? number : null;
  }

  boolean hasGroupMark(String text) {
    return text.indexOf(groupMark) >= 0;
  }

  static boolean isNumber(String cell) {
    String text = cell.strip();
    return POINT.read(text) != null || COMMA.read(text) != null;
  }

  /** Whether a number that {@link #read} returned has no fraction and no exponent. */
  static boolean isWhole(String number) {
    for (int index = number.startsWith("-") ? 1 : 0; index < number.length(); index++) {
      if (number.charAt(index) < '0' || number.charAt(index) > '9') {
        return false;
      }
    }
    return true;
  }

  /** One spelling for all numbers of a value, such as -9999 and -9999.0. */
  static String shortest(String number) {
    try {
      return new BigDecimal(number).stripTrailingZeros().toString();
    } catch (NumberFormatException | ArithmeticException notFinite) {
      return number;
    }
  }

  /** Throws an ArithmeticException if the number has a fraction. */
  static String whole(BigDecimal number) {
    BigDecimal bare = number.stripTrailingZeros();
    if (bare.scale() > 0) {
      throw new ArithmeticException("not a whole number");
    }
    return bare.toPlainString();
  }

  /** The common case, which needs no pattern: digits, with a minus and a decimal mark or not. */
  private boolean isPlain(String text) {
    int digits = 0;
    int marks = 0;
    for (int index = text.startsWith("-") ? 1 : 0; index < text.length(); index++) {
      char next = text.charAt(index);
      if (next >= '0' && next <= '9') {
        digits++;
      } else if (next != decimalMark || ++marks > 1) {
        return false;
      }
    }
    return digits > 0 && digits < 300;
  }
}
