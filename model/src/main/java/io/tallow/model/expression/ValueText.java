package io.tallow.model.expression;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Values to and from text, spelled as PostgreSQL spells them. */
public final class ValueText {
  private static final Pattern DECIMAL =
      Pattern.compile("[+-]?(\\d++\\.?\\d*+|\\.\\d++)([eE][+-]?\\d++)?");
  private static final Pattern ZERO = Pattern.compile("[+-]?[0.]++([eE].*)?");
  private static final Pattern UUID_DIGITS = Pattern.compile("(\\p{XDigit}{4}-?){7}\\p{XDigit}{4}");

  private ValueText() {}

  /** The text of a row that is not null. */
  public static String format(ValueType type, Vector vector, int row, ZoneId zone) {
    return type == ValueType.TEXT || type == ValueType.NUMERIC
        ? ((Vector.Texts) vector).get(row)
        : format(type, Objects.requireNonNull(Values.at(type, vector, row)), zone);
  }

  /** The text of one of {@link Values}. */
  public static String format(ValueType type, Object value, ZoneId zone) {
    return switch (type) {
      case BOOLEAN -> Boolean.toString((Long) value != 0);
      case SMALLINT, INTEGER, BIGINT, OID, TEXT, INTERVAL, UUID -> value.toString();
      case UNSIGNED -> Long.toUnsignedString((Long) value);
      case DOUBLE -> format((Double) value);
      case REAL -> withExponentFrom(6, Float.toString(((Double) value).floatValue()));
      case NUMERIC -> Numerics.format((Number) value);
      case TIMESTAMP -> Timestamps.format((Long) value, zone);
      case LOCAL_TIMESTAMP -> Timestamps.formatLocal((Long) value);
      case DATE -> Dates.format((Long) value);
      case TIME -> Timestamps.formatTimeOfDay((Long) value);
      case BOOLEAN_ARRAY -> ArrayText.format((List<?>) value, each -> each.equals(0L) ? "f" : "t");
      default -> ArrayText.format((List<?>) value, each -> format(type.element(), each, zone));
    };
  }

  /** The shortest digits that read back to the same double. */
  public static String format(double value) {
    String java = Double.toString(value);
    if (value != 0 && Math.abs(value) < Double.MIN_NORMAL) {
      // Java writes at least two digits, even where one is enough.
      String one = new BigDecimal(java).round(new MathContext(1, RoundingMode.HALF_UP)).toString();
      java = Double.parseDouble(one) == value ? one : java;
    }
    return withExponentFrom(15, java);
  }

  private static String withExponentFrom(int leastExponent, String java) {
    if (java.indexOf('E') < 0 && java.indexOf('.') <= leastExponent) {
      return java.endsWith(".0") ? java.substring(0, java.length() - 2) : java;
    }
    BigDecimal digits = new BigDecimal(java).stripTrailingZeros();
    int exponent = digits.precision() - digits.scale() - 1;
    if (exponent >= -4 && exponent < leastExponent) {
      return digits.toPlainString();
    }
    String mantissa = digits.scaleByPowerOfTen(-exponent).toPlainString();
    return String.format(Locale.ROOT, "%se%+03d", mantissa, exponent);
  }

  public static Expression.Constant parse(ValueType type, String text, ZoneId zone) {
    return Values.constant(type, read(type, text, zone));
  }

  /** Gives one of {@link Values}. */
  public static Object read(ValueType type, String text, ZoneId zone) {
    return switch (type) {
      case BOOLEAN -> readBoolean(text);
      case SMALLINT, INTEGER, BIGINT, OID, UNSIGNED -> readInteger(type, text.strip());
      case DOUBLE, REAL -> readDouble(type, text.strip());
      case NUMERIC -> readNumeric(text.strip());
      case TEXT -> text;
      case UUID -> readUuid(text);
      case TIMESTAMP -> Timestamps.parse(text, zone);
      case LOCAL_TIMESTAMP -> Timestamps.parseLocal(text);
      case DATE -> Dates.parse(text);
      case TIME -> readTimeOfDay(text);
      case INTERVAL -> Interval.parse(text);
      default -> {
        List<@Nullable Object> elements = new ArrayList<>();
        for (String element : ArrayText.split(text)) {
          elements.add(element == null ? null : read(type.element(), element, zone));
        }
        yield elements;
      }
    };
  }

  private static String readUuid(String text) {
    String bare =
        text.startsWith("{") && text.endsWith("}") ? text.substring(1, text.length() - 1) : text;
    if (!UUID_DIGITS.matcher(bare).matches()) {
      throw Failures.invalidText(ValueType.UUID, text);
    }
    var digits = new StringBuilder(bare.replace("-", "").toLowerCase(Locale.ROOT));
    return digits.insert(20, '-').insert(16, '-').insert(12, '-').insert(8, '-').toString();
  }

  private static long readBoolean(String text) {
    return switch (text.strip().toLowerCase(Locale.ROOT)) {
      case "t", "tr", "tru", "true", "y", "ye", "yes", "on", "1" -> 1;
      case "f", "fa", "fal", "fals", "false", "n", "no", "of", "off", "0" -> 0;
      default -> throw Failures.invalidText(ValueType.BOOLEAN, text);
    };
  }

  /** A sign, and digits with at most so many points. A pattern would cost more than the parsing. */
  private static boolean isPlainNumber(String text, int mostPoints) {
    int start = text.startsWith("-") || text.startsWith("+") ? 1 : 0;
    int points = 0;
    for (int at = start; at < text.length(); at++) {
      char next = text.charAt(at);
      if ((next < '0' || next > '9') && (next != '.' || ++points > mostPoints)) {
        return false;
      }
    }
    return text.length() > start + points;
  }

  private static long readInteger(ValueType type, String text) {
    if (!isPlainNumber(text, 0)) {
      throw Failures.invalidText(type, text);
    }
    try {
      return type == ValueType.UNSIGNED
          ? Long.parseUnsignedLong(text)
          : Casts.fit(type, Long.parseLong(text));
    } catch (NumberFormatException tooLarge) {
      throw Failures.outOfRange(type);
    }
  }

  private static double readDouble(ValueType type, String text) {
    if (!isPlainNumber(text, 1) && !DECIMAL.matcher(text).matches()) {
      return NanText.read(text).orElseGet(() -> readSpecial(type, text));
    }
    double value = type == ValueType.REAL ? Float.parseFloat(text) : Double.parseDouble(text);
    if (Double.isInfinite(value) || (value == 0 && !ZERO.matcher(text).matches())) {
      throw Failures.outOfRange(type);
    }
    return value;
  }

  private static Number readNumeric(String text) {
    if (!DECIMAL.matcher(text).matches()) {
      return readSpecial(ValueType.NUMERIC, text);
    }
    try {
      if (text.length() <= 3 * Numerics.MOST_DIGITS) {
        return Numerics.of(new BigDecimal(text));
      }
    } catch (NumberFormatException | ArithmeticException hugeExponent) {
      throw Numerics.tooLarge();
    }
    throw Numerics.tooLarge();
  }

  private static double readSpecial(ValueType type, String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "nan" -> Double.NaN;
      case "infinity", "+infinity", "inf", "+inf" -> Double.POSITIVE_INFINITY;
      case "-infinity", "-inf" -> Double.NEGATIVE_INFINITY;
      default -> throw Failures.invalidText(type, text);
    };
  }

  /** No stored value is a time of day, so it can round to microseconds as PostgreSQL does. */
  private static long readTimeOfDay(String text) {
    TimeText parts = TimeText.read(ValueType.TIME, text);
    if (!(parts.zone(ZoneOffset.UTC) instanceof ZoneOffset) && text.indexOf(':') <= 2) {
      throw Failures.invalidText(ValueType.TIME, text);
    }
    return (long) Math.rint(parts.nanoOfDay() / 1e3) * Timestamps.MICROSECOND;
  }
}
