package io.tallow.model.expression;

import java.math.BigDecimal;
import java.time.ZoneId;
import java.util.Locale;
import java.util.regex.Pattern;

/** Values to and from text, spelled as PostgreSQL spells them. */
public final class ValueText {
  private static final Pattern DECIMAL =
      Pattern.compile("[+-]?(\\d++\\.?\\d*+|\\.\\d++)([eE][+-]?\\d++)?");
  private static final Pattern INTEGER = Pattern.compile("[+-]?\\d++");

  private ValueText() {}

  /** The text of a row that is not null. */
  public static String format(ValueType type, Vector vector, int row, ZoneId zone) {
    return switch (type) {
      case BOOLEAN -> Boolean.toString(longAt(vector, row) != 0);
      case BIGINT -> Long.toString(longAt(vector, row));
      case UNSIGNED -> Long.toUnsignedString(longAt(vector, row));
      case DOUBLE -> format(((Vector.Doubles) vector).values()[row]);
      case TEXT -> ((Vector.Texts) vector).get(row);
      case TIMESTAMP -> Timestamps.format(longAt(vector, row), zone);
      case INTERVAL -> Interval.format(longAt(vector, row));
    };
  }

  /** The shortest digits that read back to the same double. */
  public static String format(double value) {
    String java = Double.toString(value);
    if (java.indexOf('E') < 0) {
      return java.endsWith(".0") ? java.substring(0, java.length() - 2) : java;
    }
    BigDecimal digits = new BigDecimal(java).stripTrailingZeros();
    int exponent = digits.precision() - digits.scale() - 1;
    if (exponent >= -4 && exponent < 15) {
      return digits.toPlainString();
    }
    String mantissa = digits.scaleByPowerOfTen(-exponent).toPlainString();
    return String.format(Locale.ROOT, "%se%+03d", mantissa, exponent);
  }

  public static Expression.Constant parse(ValueType type, String text, ZoneId zone) {
    return switch (type) {
      case BOOLEAN -> parseBoolean(text);
      case BIGINT, UNSIGNED -> Expression.Constant.of(type, parseInteger(type, text.strip()));
      case DOUBLE -> Expression.Constant.of(parseDouble(text.strip()));
      case TEXT -> Expression.Constant.of(text);
      case TIMESTAMP -> Expression.Constant.of(type, Timestamps.parse(text, zone));
      case INTERVAL -> Expression.Constant.of(type, Interval.parse(text).totalNanos());
    };
  }

  private static Expression.Constant parseBoolean(String text) {
    return switch (text.strip().toLowerCase(Locale.ROOT)) {
      case "t", "true", "y", "yes", "on", "1" -> Expression.Constant.TRUE;
      case "f", "false", "n", "no", "off", "0" -> Expression.Constant.FALSE;
      default -> throw Failures.invalidText(ValueType.BOOLEAN, text);
    };
  }

  private static long parseInteger(ValueType type, String text) {
    if (!INTEGER.matcher(text).matches()) {
      throw Failures.invalidText(type, text);
    }
    try {
      return type == ValueType.UNSIGNED ? Long.parseUnsignedLong(text) : Long.parseLong(text);
    } catch (NumberFormatException tooLarge) {
      throw Failures.outOfRange(type);
    }
  }

  private static double parseDouble(String text) {
    if (DECIMAL.matcher(text).matches()) {
      double value = Double.parseDouble(text);
      if (Double.isInfinite(value)) {
        throw Failures.outOfRange(ValueType.DOUBLE);
      }
      return value;
    }
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "nan" -> Double.NaN;
      case "infinity", "+infinity", "inf", "+inf" -> Double.POSITIVE_INFINITY;
      case "-infinity", "-inf" -> Double.NEGATIVE_INFINITY;
      default -> throw Failures.invalidText(ValueType.DOUBLE, text);
    };
  }

  private static long longAt(Vector vector, int row) {
    return ((Vector.Longs) vector).values()[row];
  }
}
