package io.tallow.model.expression;

import static io.tallow.model.expression.Numerics.negate;
import static io.tallow.model.expression.Numerics.round;
import static io.tallow.model.expression.Numerics.sign;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/** The operations on {@linkplain Numerics numerics}. */
final class NumberFunctions {
  private NumberFunctions() {}

  static RowFunction of(Operation operation) {
    return switch (operation) {
      case ADD -> row -> Numerics.add(row.numeric(0), row.numeric(1));
      case SUBTRACT -> row -> Numerics.add(row.numeric(0), negate(row.numeric(1)));
      case MULTIPLY -> row -> Numerics.multiply(row.numeric(0), row.numeric(1));
      case DIVIDE -> row -> Numerics.divide(row.numeric(0), row.numeric(1));
      case DIV -> row -> Numerics.divideWhole(row.numeric(0), row.numeric(1));
      case MODULO -> row -> Numerics.remainder(row.numeric(0), row.numeric(1));
      case NEGATE -> row -> negate(row.numeric(0));
      case ABS -> row -> sign(row.numeric(0)) < 0 ? negate(row.numeric(0)) : row.numeric(0);
      case SIGN -> row -> Numerics.ofDouble(ValueType.DOUBLE, Math.signum(sign(row.numeric(0))));
      case FLOOR -> rounding(RoundingMode.FLOOR);
      case CEIL -> rounding(RoundingMode.CEILING);
      case ROUND, ROUND_DECIMAL -> rounding(RoundingMode.HALF_UP);
      case TRUNC -> rounding(RoundingMode.DOWN);
      case SQRT -> row -> NumericPowers.sqrt(row.numeric(0));
      case EXP -> row -> NumericPowers.exp(row.numeric(0));
      case LN -> row -> NumericPowers.ln(row.numeric(0));
      case LOG10 -> row -> NumericPowers.log(BigDecimal.TEN, row.numeric(0));
      case LOG -> row -> NumericPowers.log(row.numeric(0), row.numeric(1));
      case POWER -> row -> NumericPowers.power(row.numeric(0), row.numeric(1));
      case GCD -> row -> commonMeasure(row.numeric(0), row.numeric(1), false);
      case LCM -> row -> commonMeasure(row.numeric(0), row.numeric(1), true);
      case FACTORIAL -> row -> factorial(row.integer(0));
      case SCALE -> row -> row.get(0) instanceof BigDecimal x ? Long.valueOf(x.scale()) : null;
      case TRIM_SCALE ->
          row ->
              row.get(0) instanceof BigDecimal x ? Numerics.of(x.stripTrailingZeros()) : row.get(0);
      case FIT_NUMERIC -> row -> fit(row.numeric(0), row.integer(1), row.integer(2));
      case WIDTH_BUCKET -> NumberFunctions::widthBucket;
      case NUMERIC_VARIANCE -> NumberFunctions::variance;
      case EXACT_PERCENTILE -> row -> Percentiles.of(row.text(0), row.real(1), row.integer(2) == 1);
      case SKETCH_PERCENTILE ->
          row -> {
            QuantileSketch sketch = new QuantileSketch();
            sketch.merge(row.text(0));
            return sketch.percentile(row.real(1));
          };
      case FORMAT_NUMBER -> row -> NumberPattern.format(row.type(0), row.numeric(0), row.text(1));
      default -> throw new IllegalArgumentException(operation.name());
    };
  }

  private static RowFunction rounding(RoundingMode mode) {
    return row -> round(row.numeric(0), row.count() > 1 ? row.integer(1) : 0, mode);
  }

  private static Number fit(Number value, long precision, long scale) {
    Number rounded = round(value, scale, RoundingMode.HALF_UP);
    if (rounded instanceof BigDecimal finite
        ? finite.signum() != 0 && Numerics.exponent(finite) >= precision - scale
        : Double.isInfinite(sign(value))) {
      throw new TallowException(
          ErrorCode.OUT_OF_RANGE,
          "numeric field overflow: numeric(%d,%d) must round to an absolute value less than 10^%d"
              .formatted(precision, scale, precision - scale));
    }
    return rounded;
  }

  private static Number commonMeasure(Number left, Number right, boolean multiple) {
    if (!(left instanceof BigDecimal x && right instanceof BigDecimal y)) {
      return Double.NaN;
    }
    int scale = Math.max(x.scale(), y.scale());
    BigInteger first = x.setScale(scale).unscaledValue();
    BigInteger second = y.setScale(scale).unscaledValue();
    BigInteger divisor = first.gcd(second);
    boolean isDivisor = !multiple || divisor.signum() == 0;
    return Numerics.of(
        new BigDecimal(isDivisor ? divisor : first.divide(divisor).multiply(second).abs(), scale));
  }

  private static Number factorial(long number) {
    if (number < 0) {
      throw Failures.invalidArgument("factorial of a negative number is undefined");
    }
    BigDecimal product = BigDecimal.ONE;
    for (long factor = 2; factor <= number; factor++) {
      product = Numerics.of(product.multiply(BigDecimal.valueOf(factor)));
    }
    return product;
  }

  private static Long widthBucket(Row row) {
    long count = row.integer(3);
    int direction = Numerics.compare(row.numeric(2), row.numeric(1));
    Arithmetic.checkBuckets(
        sign(row.numeric(0)), sign(row.numeric(1)), sign(row.numeric(2)), direction, count);
    if (direction * Numerics.compare(row.numeric(0), row.numeric(1)) < 0) {
      return 0L;
    }
    if (direction * Numerics.compare(row.numeric(0), row.numeric(2)) >= 0) {
      return Casts.fit(ValueType.INTEGER, count + 1);
    }
    BigDecimal start = (BigDecimal) row.get(1);
    BigDecimal into = ((BigDecimal) row.get(0)).subtract(start).multiply(new BigDecimal(count));
    return into.divide(((BigDecimal) row.get(2)).subtract(start), 0, RoundingMode.DOWN).longValue()
        + 1;
  }

  private static @Nullable Number variance(Row row) {
    BigDecimal count = BigDecimal.valueOf(row.integer(0));
    BigDecimal freedom = BigDecimal.valueOf(row.integer(0) - row.integer(3));
    if (freedom.signum() <= 0) {
      return null;
    }
    if (!(row.get(1) instanceof BigDecimal sum && row.get(2) instanceof BigDecimal squares)) {
      return Double.NaN;
    }
    BigDecimal spread = count.multiply(squares).subtract(sum.multiply(sum));
    if (spread.signum() <= 0) {
      return BigDecimal.ZERO;
    }
    BigDecimal variance = (BigDecimal) Numerics.divide(spread, count.multiply(freedom));
    return row.integer(4) == 0 ? variance : NumericPowers.sqrt(variance, variance.scale());
  }
}
