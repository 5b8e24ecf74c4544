package io.tallow.cli.transfer;

import static io.tallow.cli.transfer.TransferException.quote;

import java.math.BigInteger;
import java.util.EnumSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the cells of one column of values have turned out to be. */
final class ColumnSurvey {
  private final String name;
  private final Set<String> missing;
  private final EnumSet<NumberStyle> styles = EnumSet.allOf(NumberStyle.class);
  private final EnumSet<NumberStyle> stylesWithFractions = EnumSet.noneOf(NumberStyle.class);
  private long numbers;
  private long truthValues;
  private long others;
  private boolean hasNegative;
  private int widestInteger;
  private boolean mustBeText;
  private @Nullable String firstOther;
  private @Nullable String firstAmbiguous;

  ColumnSurvey(String name, Set<String> missing, @Nullable NumberStyle style) {
    this.name = name;
    this.missing = missing;
    if (style != null) {
      styles.retainAll(Set.of(style));
    }
  }

  void observe(String cell, long line) {
    String text = cell.strip();
    if (text.isEmpty() || missing.contains(text)) {
      return;
    }
    if (TextCell.isGuarded(cell)) {
      mustBeText = true;
    } else if (observeNumber(text, line)) {
      numbers++;
    } else if (TextCell.isTruthValue(text)) {
      truthValues++;
    } else if (others++ == 0) {
      firstOther = "line %d, column %s: %s".formatted(line, quote(name), quote(text));
    }
  }

  private boolean observeNumber(String text, long line) {
    String withPoint = styles.contains(NumberStyle.POINT) ? NumberStyle.POINT.read(text) : null;
    String withComma = styles.contains(NumberStyle.COMMA) ? NumberStyle.COMMA.read(text) : null;
    if (withPoint == null && withComma == null) {
      return false;
    }
    observeReading(NumberStyle.POINT, withPoint);
    observeReading(NumberStyle.COMMA, withComma);
    if (firstAmbiguous == null && styles.size() > 1 && !Objects.equals(withPoint, withComma)) {
      firstAmbiguous = "line %d, column %s: %s".formatted(line, quote(name), quote(text));
    }
    // A leading zero marks a code, which would lose it as a number.
    mustBeText |= text.length() > 1 && text.charAt(0) == '0' && NumberStyle.isWhole(text);
    return true;
  }

  private void observeReading(NumberStyle style, @Nullable String number) {
    if (number == null) {
      styles.remove(style);
    } else if (NumberStyle.isWhole(number)) {
      hasNegative |= number.startsWith("-");
      if (number.length() > 18) {
        widestInteger = Math.max(widestInteger, new BigInteger(number).bitLength());
      }
    } else {
      stylesWithFractions.add(style);
    }
  }

  boolean isEmpty() {
    return numbers + truthValues + others == 0 && !mustBeText;
  }

  /** The style that this column's numbers prove, if any. */
  Optional<NumberStyle> provenStyle() {
    return numbers > others && styles.size() == 1 ? styles.stream().findFirst() : Optional.empty();
  }

  /** The style to read it in, given that of the other columns. */
  NumberStyle style(Optional<NumberStyle> ofFile) throws TransferException {
    if (styles.size() == 1) {
      return styles.iterator().next();
    }
    if (ofFile.isEmpty() && firstAmbiguous != null) {
      throw new TransferException(
          firstAmbiguous + " may be a fraction or thousands; give --decimal point or comma");
    }
    return ofFile.orElse(NumberStyle.POINT);
  }

  /** A few words among many numbers are more likely faults than a reason to store all as text. */
  ValueType type(Optional<NumberStyle> ofFile) throws TransferException {
    if (mustBeText || (others > 0 && others >= numbers) || (truthValues > 0 && numbers > 0)) {
      return ValueType.TEXT;
    }
    if (firstOther != null) {
      throw new TransferException(
          firstOther
              + " is not a number like the others; correct it, give it with --missing, or keep the"
              + " column as text with --types COLUMN=text");
    }
    if (truthValues > 0) {
      return ValueType.BOOLEAN;
    }
    if (stylesWithFractions.contains(style(ofFile))) {
      return ValueType.DOUBLE;
    }
    if (widestInteger < Long.SIZE) {
      return ValueType.BIGINT;
    }
    return widestInteger == Long.SIZE && !hasNegative ? ValueType.UNSIGNED : ValueType.TEXT;
  }
}
