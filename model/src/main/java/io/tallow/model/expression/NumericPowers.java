package io.tallow.model.expression;

import static io.tallow.model.expression.Numerics.computedScale;
import static io.tallow.model.expression.Numerics.exponent;
import static io.tallow.model.expression.Numerics.sign;
import static java.math.BigDecimal.ONE;
import static java.math.BigDecimal.ZERO;

import io.tallow.model.memory.Scratch;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;

/** Roots, powers and logarithms of {@linkplain Numerics numerics}, to PostgreSQL's decimals. */
final class NumericPowers {
  private static final int GUARD_DIGITS = 20;
  private static final long WORK_PER_DIGIT = 16;
  private static final double LN_10 = Math.log(10);
  private static final BigDecimal NEAR = new BigDecimal("0.1");

  private NumericPowers() {}

  static Number sqrt(Number value) {
    if (sign(value) < 0) {
      throw Failures.invalidArgument("cannot take square root of a negative number");
    }
    return value instanceof BigDecimal x
        ? sqrt(x, computedScale(2 * Numerics.weight(x) + 1, x.scale()))
        : value;
  }

  static BigDecimal sqrt(BigDecimal value, int scale) {
    BigDecimal root = new BigDecimal(value.movePointRight(2 * scale + 2).toBigInteger().sqrt());
    return rounded(root.movePointLeft(scale + 1), scale);
  }

  static Number exp(Number value) {
    if (!(value instanceof BigDecimal x)) {
      return sign(value) < 0 ? ZERO : value;
    }
    double magnitude = magnitude(x.doubleValue());
    int scale = computedScale((int) magnitude, x.scale());
    return rounded(magnitude < -scale - 2 ? ZERO : exp(x, digits(magnitude, scale)), scale);
  }

  static Number ln(Number value) {
    checkLogarithm(value);
    if (!(value instanceof BigDecimal x)) {
      return value;
    }
    int scale = computedScale(exponentOfLn(x), x.scale());
    return rounded(ln(x, digits(exponentOfLn(x), scale)), scale);
  }

  static Number log(Number base, Number value) {
    if (Double.isNaN(sign(base)) || Double.isNaN(sign(value))) {
      return Double.NaN;
    }
    checkLogarithm(base);
    checkLogarithm(value);
    if (!(base instanceof BigDecimal b && value instanceof BigDecimal x)) {
      return base instanceof BigDecimal ? value : Numerics.divide(value, base);
    }
    if (b.compareTo(ONE) == 0) {
      throw Failures.divisionByZero();
    }
    int magnitude = exponentOfLn(x) - exponentOfLn(b);
    int scale = computedScale(magnitude, Math.max(b.scale(), x.scale()));
    MathContext digits = digits(magnitude, scale);
    return rounded(ln(x, digits).divide(ln(b, digits), digits), scale);
  }

  static Number power(Number base, Number power) {
    boolean whole = !(power instanceof BigDecimal y) || y.stripTrailingZeros().scale() <= 0;
    Arithmetic.checkPower(sign(base), sign(power), whole);
    boolean odd = power instanceof BigDecimal y && whole && y.toBigInteger().testBit(0);
    if (!(base instanceof BigDecimal x && power instanceof BigDecimal y)) {
      // Only the signs, the parity, and how the base compares with one can matter.
      double size = base instanceof BigDecimal x ? Math.pow(2, x.abs().compareTo(ONE)) : 1;
      double result = Arithmetic.power(sign(base) * size, sign(power) * (odd ? 1 : 2));
      return Double.isFinite(result) ? BigDecimal.valueOf((long) result) : (Number) result;
    }
    boolean small = whole && y.toBigInteger().bitLength() < Integer.SIZE;
    if (x.signum() == 0 || y.signum() == 0) {
      return rounded(y.signum() == 0 ? ONE : ZERO, computedScale(0, small ? x.scale() : 0));
    }
    double magnitude = magnitude(ln(x.abs(), MathContext.DECIMAL64).multiply(y).doubleValue());
    int scale =
        small
            ? computedScale(0, x.scale())
            : computedScale((int) magnitude, Math.max(x.scale(), y.scale()));
    if (magnitude < -scale - 2) {
      return rounded(ZERO, scale);
    }
    MathContext digits = digits(magnitude, scale);
    BigDecimal size =
        whole && y.abs().doubleValue() < 1e9
            ? x.abs().pow(y.intValue(), digits)
            : exp(ln(x.abs(), digits).multiply(y, digits), digits);
    return rounded(x.signum() < 0 && odd ? size.negate() : size, scale);
  }

  /** The power of ten of a result with this natural logarithm. */
  private static double magnitude(double logarithm) {
    if (logarithm / LN_10 > Numerics.MOST_DIGITS) {
      throw Numerics.tooLarge();
    }
    return Math.max(logarithm / LN_10, -Numerics.MOST_DIGITS);
  }

  /** Halves the argument until the series needs few terms, and squares the sum as often. */
  private static BigDecimal exp(BigDecimal value, MathContext wanted) {
    int halvings = value.toBigInteger().bitLength() + (int) Math.sqrt(wanted.getPrecision());
    MathContext digits = new MathContext(wanted.getPrecision() + halvings);
    BigDecimal small = value.divide(BigDecimal.TWO.pow(halvings), digits);
    BigDecimal sum = ONE;
    BigDecimal term = small;
    for (int n = 2; term.signum() != 0 && exponent(term) > -digits.getPrecision(); n++) {
      Scratch.work(WORK_PER_DIGIT * digits.getPrecision());
      sum = sum.add(term, digits);
      term = term.multiply(small, digits).divide(BigDecimal.valueOf(n), digits);
    }
    for (int i = 0; i < halvings; i++) {
      sum = sum.multiply(sum, digits);
    }
    return sum;
  }

  /** Halley's method from a double's estimate. Each round triples the digits that are right. */
  private static BigDecimal ln(BigDecimal value, MathContext wanted) {
    int needed = wanted.getPrecision() + Math.max(0, -exponent(value.subtract(ONE)));
    BigDecimal estimate = BigDecimal.valueOf(roughLn(value));
    for (int right = 10; right < needed; right *= 3) {
      MathContext digits = new MathContext(Math.min(3 * right, needed) + GUARD_DIGITS);
      BigDecimal power = exp(estimate, digits);
      BigDecimal half = value.subtract(power).divide(value.add(power), digits);
      estimate = estimate.add(half.add(half), digits);
    }
    return estimate;
  }

  private static double roughLn(BigDecimal value) {
    int exponent = exponent(value);
    return Math.log(value.scaleByPowerOfTen(-exponent).doubleValue()) + exponent * LN_10;
  }

  private static int exponentOfLn(BigDecimal value) {
    BigDecimal fromOne = value.subtract(ONE);
    return fromOne.abs().compareTo(NEAR) <= 0
        ? exponent(fromOne)
        : (int) Math.log10(Math.abs(roughLn(value)));
  }

  private static void checkLogarithm(Number value) {
    if (sign(value) <= 0) {
      throw Failures.invalidArgument(
          "cannot take logarithm of " + (sign(value) == 0 ? "zero" : "a negative number"));
    }
  }

  private static MathContext digits(double magnitude, int scale) {
    return new MathContext(Math.max(0, (int) magnitude + scale) + GUARD_DIGITS);
  }

  private static BigDecimal rounded(BigDecimal value, int scale) {
    return Numerics.of(value.setScale(scale, RoundingMode.HALF_UP));
  }
}
