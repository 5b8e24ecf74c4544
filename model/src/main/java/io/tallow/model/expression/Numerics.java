package io.tallow.model.expression;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;

/**
 * Exact decimals with PostgreSQL's scales. A value is a BigDecimal whose scale is not negative, or
 * else a Double that is NaN or infinite.
 */
public final class Numerics {
  /** On each side of the point. It bounds the time that one operation can take. */
  public static final int MOST_DIGITS = 2000;

  /** A result that cannot be exact gets at least this many digits, and at most these decimals. */
  static final int SIGNIFICANT_DIGITS = 16;

  static final int MOST_COMPUTED_DECIMALS = 1000;

  /** PostgreSQL stores digits in groups of four, and that shows in the scales it chooses. */
  static final int GROUP = 4;

  private static final MathContext DOUBLE_DIGITS = new MathContext(15, RoundingMode.HALF_EVEN);
  private static final MathContext REAL_DIGITS = new MathContext(6, RoundingMode.HALF_EVEN);
  private static final BigInteger TWO_TO_THE_64 = BigInteger.ONE.shiftLeft(Long.SIZE);

  private Numerics() {}

  /** Checks the size of a result, and gives it no negative scale. */
  public static BigDecimal of(BigDecimal value) {
    if (value.scale() > MOST_DIGITS || (value.signum() != 0 && exponent(value) >= MOST_DIGITS)) {
      throw tooLarge();
    }
    return value.scale() < 0 ? value.setScale(0) : value;
  }

  public static BigDecimal ofInteger(ValueType type, long value) {
    return type == ValueType.UNSIGNED && value < 0
        ? new BigDecimal(BigInteger.valueOf(value).add(TWO_TO_THE_64))
        : BigDecimal.valueOf(value);
  }

  /** Keeps only the digits that every value of the type has. */
  static Number ofDouble(ValueType type, double value) {
    if (!Double.isFinite(value)) {
      return value;
    }
    MathContext digits = type == ValueType.REAL ? REAL_DIGITS : DOUBLE_DIGITS;
    BigDecimal shortest = BigDecimal.valueOf(value);
    boolean fits = shortest.precision() <= digits.getPrecision() && Math.abs(value) > 1e-300;
    return of((fits ? shortest : new BigDecimal(value, digits)).stripTrailingZeros());
  }

  static Number ofPlainText(String text) {
    boolean finite = Character.isDigit(text.charAt(text.length() - 1));
    return finite ? new BigDecimal(text) : (Number) Double.valueOf(text);
  }

  static String format(Number value) {
    return value instanceof BigDecimal finite ? finite.toPlainString() : value.toString();
  }

  static int compare(Number left, Number right) {
    return left instanceof BigDecimal x && right instanceof BigDecimal y
        ? x.compareTo(y)
        : ValueOrder.compare(sign(left), sign(right));
  }

  public static Number add(Number left, Number right) {
    return left instanceof BigDecimal x && right instanceof BigDecimal y
        ? of(x.add(y))
        : (Number) (sign(left) + sign(right));
  }

  static Number negate(Number value) {
    return value instanceof BigDecimal finite ? finite.negate() : (Number) (-value.doubleValue());
  }

  public static Number multiply(Number left, Number right) {
    return left instanceof BigDecimal x && right instanceof BigDecimal y
        ? of(x.multiply(y))
        : (Number) (sign(left) * sign(right));
  }

  public static Number divide(Number left, Number right) {
    checkDivisor(left, right);
    if (left instanceof BigDecimal x && right instanceof BigDecimal y) {
      return of(x.divide(y, quotientScale(x, y), RoundingMode.HALF_UP));
    }
    double quotient = sign(left) / sign(right);
    return quotient == 0 ? BigDecimal.ZERO : (Number) quotient;
  }

  static Number divideWhole(Number left, Number right) {
    checkDivisor(left, right);
    return left instanceof BigDecimal x && right instanceof BigDecimal y
        ? of(x.divide(y, 0, RoundingMode.DOWN))
        : divide(left, right);
  }

  static Number remainder(Number left, Number right) {
    checkDivisor(left, right);
    if (left instanceof BigDecimal x && right instanceof BigDecimal y) {
      return x.subtract(x.divide(y, 0, RoundingMode.DOWN).multiply(y));
    }
    return left instanceof BigDecimal && !Double.isNaN(sign(right)) ? left : (Number) Double.NaN;
  }

  static Number round(Number value, long places, RoundingMode mode) {
    return value instanceof BigDecimal finite
        ? of(finite.setScale(Math.clamp(places, -MOST_DIGITS - 1, MOST_DIGITS + 1), mode))
        : value;
  }

  static int quotientScale(BigDecimal dividend, BigDecimal divisor) {
    int groups = weight(dividend) - weight(divisor);
    groups -= firstGroup(dividend) <= firstGroup(divisor) ? 1 : 0;
    return computedScale(groups * GROUP, Math.max(dividend.scale(), divisor.scale()));
  }

  /** The decimals of a result of about this power of ten, from operands with this scale. */
  static int computedScale(int exponent, int operandScale) {
    return Math.min(Math.max(SIGNIFICANT_DIGITS - exponent, operandScale), MOST_COMPUTED_DECIMALS);
  }

  /** The power of ten of the first digit. */
  static int exponent(BigDecimal value) {
    return value.signum() == 0 ? 0 : Math.toIntExact(value.precision() - 1L - value.scale());
  }

  /** The power of 10,000 of the first group of digits. */
  static int weight(BigDecimal value) {
    return Math.floorDiv(exponent(value), GROUP);
  }

  private static int firstGroup(BigDecimal value) {
    return value.abs().scaleByPowerOfTen(-GROUP * weight(value)).intValue();
  }

  /** A finite value's sign, or else the value. Beside one that is not finite, no more matters. */
  static double sign(Number value) {
    return value instanceof BigDecimal finite ? finite.signum() : value.doubleValue();
  }

  private static void checkDivisor(Number dividend, Number divisor) {
    if (sign(divisor) == 0 && !Double.isNaN(sign(dividend))) {
      throw Failures.divisionByZero();
    }
  }

  static TallowException tooLarge() {
    return new TallowException(
        ErrorCode.OUT_OF_RANGE,
        "value overflows numeric format: it holds %d digits on each side of the point"
            .formatted(MOST_DIGITS));
  }
}
