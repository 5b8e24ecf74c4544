package io.tallow.model.expression;

import java.util.OptionalDouble;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The spelling of a NaN with its sign and its fraction's bits, as in {@code -NaN(0x123)}. */
public final class NanText {
  private static final Pattern SPELLING =
      Pattern.compile("(-?)NaN\\(0x([1-9a-f][0-9a-f]{0,12})\\)");
  private static final long EXPONENT = 0x7ffL << 52;
  private static final long FRACTION = (1L << 52) - 1;

  private NanText() {}

  /** Spells any double so that {@link ValueText} reads the same bits. */
  public static String exactly(double value) {
    long bits = Double.doubleToRawLongBits(value);
    return bits == Double.doubleToLongBits(value)
        ? Double.toString(value)
        : "%sNaN(0x%x)".formatted(bits < 0 ? "-" : "", bits & FRACTION);
  }

  public static OptionalDouble read(String text) {
    Matcher parts = SPELLING.matcher(text);
    if (!parts.matches()) {
      return OptionalDouble.empty();
    }
    long sign = parts.group(1).isEmpty() ? 0 : Long.MIN_VALUE;
    return OptionalDouble.of(
        Double.longBitsToDouble(sign | EXPONENT | Long.parseLong(parts.group(2), 16)));
  }
}
