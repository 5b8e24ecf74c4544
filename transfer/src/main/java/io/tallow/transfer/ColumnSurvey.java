package io.tallow.transfer;

import static io.tallow.transfer.TransferException.quote;

import io.tallow.model.expression.ValueType;
import java.math.BigInteger;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the cells of one column of values have turned out to be. */
final class ColumnSurvey {
  /** A double holds every whole number of this many bits. */
  private static final int EXACT_BITS = 53;

  /** More different words than this are free text, and not the status words of a measurement. */
  private static final int MOST_STATUS_WORDS = 20;

  private final String name;
  private final boolean declaredNumeric;
  private final Set<String> words = new LinkedHashSet<>();
  private final Set<String> missing;
  private final EnumSet<NumberStyle> styles = EnumSet.allOf(NumberStyle.class);
  private final EnumSet<NumberStyle> stylesWithFractions = EnumSet.noneOf(NumberStyle.class);
  private final EnumSet<NumberStyle> stylesWithGroups = EnumSet.noneOf(NumberStyle.class);
  private boolean hasUnmarkedNumber;
  private long numbers;
  private long quantities;
  private long truthValues;
  private long others;
  private boolean hasNegative;
  private int widestInteger;
  private boolean guarded;
  private boolean leadingZero;
  private @Nullable String unit;
  private @Nullable String firstQuantity;
  private @Nullable String firstOther;
  private @Nullable String firstAmbiguous;

  ColumnSurvey(
      String name, Set<String> missing, @Nullable NumberStyle style, boolean declaredNumeric) {
    this.name = name;
    this.declaredNumeric = declaredNumeric;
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
      guarded = true;
    } else if (observeNumber(text, line)) {
      numbers++;
    } else {
      Quantity quantity = Quantity.of(text);
      if (quantity == null) {
        observeWord(text, line);
      } else {
        observeQuantity(quantity, text, line);
      }
    }
  }

  private void observeQuantity(Quantity quantity, String text, long line) {
    if (quantities++ == 0) {
      firstQuantity = place(line, text);
      unit = declaredNumeric ? quantity.unit() : null;
    }
    if (declaredNumeric && observeNumber(quantity.number(), line)) {
      numbers++;
    }
  }

  private void observeWord(String text, long line) {
    if (TextCell.isTruthValue(text)) {
      truthValues++;
    } else {
      others++;
    }
    if (words.isEmpty()) {
      firstOther = place(line, text);
    }
    if (words.size() <= MOST_STATUS_WORDS) {
      words.add(text);
    }
  }

  private String place(long line, String text) {
    return "line %d, column %s: %s".formatted(line, quote(name), quote(text));
  }

  private boolean observeNumber(String text, long line) {
    String withPoint = styles.contains(NumberStyle.POINT) ? NumberStyle.POINT.read(text) : null;
    String withComma = styles.contains(NumberStyle.COMMA) ? NumberStyle.COMMA.read(text) : null;
    if (withPoint == null && withComma == null) {
      return false;
    }
    observeReading(NumberStyle.POINT, text, withPoint);
    observeReading(NumberStyle.COMMA, text, withComma);
    hasUnmarkedNumber |= Objects.equals(withPoint, withComma);
    if (firstAmbiguous == null && styles.size() > 1 && !Objects.equals(withPoint, withComma)) {
      firstAmbiguous = place(line, text);
    }
    leadingZero |= text.length() > 1 && text.charAt(0) == '0' && NumberStyle.isWhole(text);
    return true;
  }

  private void observeReading(NumberStyle style, String text, @Nullable String number) {
    if (number != null && style.hasGroupMark(text)) {
      stylesWithGroups.add(style);
    }
    if (number == null) {
      styles.remove(style);
    } else if (NumberStyle.isWhole(number)) {
      hasNegative |= number.startsWith("-");
      if (number.length() > 15) {
        widestInteger = Math.max(widestInteger, new BigInteger(number).bitLength());
      }
    } else {
      stylesWithFractions.add(style);
    }
  }

  boolean isEmpty() {
    return numbers + quantities + truthValues + others == 0 && !guarded;
  }

  boolean holdsOnlyNumbers() {
    return quantities + truthValues + others == 0 && !guarded && !holdsCodes();
  }

  /** A leading zero marks a code, which would lose it as a number. */
  private boolean holdsCodes() {
    return leadingZero && !hasFractions();
  }

  boolean hasFractions() {
    return styles.stream().anyMatch(stylesWithFractions::contains);
  }

  /** The unit in the cells of a column that the user has declared to be numbers. */
  @Nullable String unit() {
    return unit;
  }

  /** The style that this column's numbers prove, if any. */
  Optional<NumberStyle> provenStyle() {
    return numbers > others && styles.size() == 1 ? styles.stream().findFirst() : Optional.empty();
  }

  boolean surelyGroupsThousands() {
    return provenStyle().filter(stylesWithGroups::contains).isPresent();
  }

  /** The style to read it in, given that of the other columns. */
  NumberStyle style(FileStyle ofFile) throws TransferException {
    if (styles.size() == 1) {
      return styles.iterator().next();
    }
    if (firstAmbiguous != null && !isSettledBy(ofFile)) {
      throw new TransferException(
          firstAmbiguous + " may be a fraction or thousands; give --decimal point or comma");
    }
    return Objects.requireNonNullElse(ofFile.style(), NumberStyle.POINT);
  }

  /**
   * Files do mix styles, and few group thousands. So a mark is taken for thousands only on more
   * evidence. A number without a mark is some, since a fixed three decimals would leave none.
   */
  private boolean isSettledBy(FileStyle ofFile) {
    return ofFile.style() != null
        && (!stylesWithGroups.contains(ofFile.style())
            || ofFile.groupsThousands()
            || (ofFile.isProven() && hasUnmarkedNumber));
  }

  /**
   * As text, numbers would sort and compare wrongly, so that is never chosen for them in silence.
   */
  ValueType type(FileStyle ofFile) throws TransferException {
    long numeric = numbers + quantities;
    if (guarded || holdsCodes() || (words.size() > MOST_STATUS_WORDS && others > numeric)) {
      return ValueType.TEXT;
    }
    if (numeric == 0) {
      return others == 0 ? ValueType.BOOLEAN : ValueType.TEXT;
    }
    if (firstQuantity != null) {
      throw new TransferException(
          ("%s is more than a number; --types %s reads the numbers if all have one unit, and"
                  + " --types %s keeps the cells")
              .formatted(firstQuantity, quote(name + "=double"), quote(name + "=text")));
    }
    if (firstOther != null) {
      throw new TransferException(
          ("%s is not a number like others in its column; correct it, give the words that mean no"
                  + " value with --missing (it has %s), or keep all as text with --types %s")
              .formatted(firstOther, CsvHeader.list(List.copyOf(words)), quote(name + "=text")));
    }
    // Whole numbers here say nothing of the next file: a calm day's power is all zeros.
    if (widestInteger <= EXACT_BITS || stylesWithFractions.contains(style(ofFile))) {
      return ValueType.DOUBLE;
    }
    if (widestInteger < Long.SIZE) {
      return ValueType.BIGINT;
    }
    return widestInteger == Long.SIZE && !hasNegative ? ValueType.UNSIGNED : ValueType.TEXT;
  }
}
