package io.tallow.sql.bind;

import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Interval;
import io.tallow.model.expression.Timestamps;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Syntax;
import io.tallow.sql.syntax.TypeName;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds the months and days of a constant interval, which its value in nanoseconds has lost. */
final class Intervals {
  private Intervals() {}

  /** The width of a bucket. */
  static Interval width(Binder binder, Syntax syntax, String function) {
    Constant standIn = Constant.of(ValueType.INTERVAL, Timestamps.HOUR);
    long nanos = binder.constant(syntax, standIn, function).asLong();
    Interval width =
        Objects.requireNonNullElse(asWritten(binder, syntax), new Interval(0, 0, nanos));
    if (nanos <= 0) {
      throw Errors.invalid("the width given to " + function + " must be greater than zero");
    }
    if (width.months() != 0 && (width.days() != 0 || width.nanos() != 0)) {
      throw Errors.unsupported("a bucket width that mixes months with days or time");
    }
    return width;
  }

  /** Takes syntax that has bound as an interval. Returns null if it is not made of literals. */
  static @Nullable Interval asWritten(Binder binder, Syntax syntax) {
    String text = binder.textOf(syntax);
    if (text != null) {
      return Interval.parse(text);
    }
    if (syntax instanceof Syntax.Cast cast) {
      if (cast.type().fields() != null) {
        return Interval.parse(inUnit(binder.textOf(cast.value()), cast.type()));
      }
      if (binder.bindPreferring(cast.value(), ValueType.INTERVAL) instanceof Constant constant
          && constant.text() != null) {
        return Interval.parse(constant.text());
      }
      return asWritten(binder, cast.value());
    }
    if (!(syntax instanceof Syntax.Operator(String symbol, List<Syntax> operands))
        || !List.of("+", "-", "*", "/").contains(symbol)) {
      return null;
    }
    Syntax first = operands.getFirst();
    Syntax second = operands.getLast();
    if (symbol.equals("*") || symbol.equals("/")) {
      boolean firstIsInterval = isInterval(binder, first);
      return scaled(
          binder, firstIsInterval ? first : second, symbol, firstIsInterval ? second : first);
    }
    if (!isInterval(binder, first) && !isInterval(binder, second)) {
      return null;
    }
    Interval left = operands.size() == 1 ? new Interval(0, 0, 0) : asWritten(binder, first);
    Interval right = asWritten(binder, second);
    return left == null || right == null
        ? null
        : left.plus(symbol.equals("-") ? right.negate() : right);
  }

  /** The text of a literal such as {@code INTERVAL '5' MINUTE}, with its unit inside. */
  static String inUnit(@Nullable String count, TypeName type) {
    if (count == null
        || !count.matches("[-+]?\\d+")
        || String.valueOf(type.fields()).contains(" ")
        || !type.modifiers().isEmpty()) {
      throw Errors.unsupported("an interval qualifier other than one unit after a whole number");
    }
    return count + " " + type.fields();
  }

  private static boolean isInterval(Binder binder, Syntax syntax) {
    return binder.bind(syntax).type() == ValueType.INTERVAL;
  }

  private static @Nullable Interval scaled(
      Binder binder, Syntax interval, String symbol, Syntax number) {
    Interval base = asWritten(binder, interval);
    if (base == null
        || !(binder.bind(number, ValueType.DOUBLE, symbol) instanceof Constant factor)
        || !factor.hasValue()
        || !Double.isFinite(factor.asDouble())
        || factor.asDouble() == 0) {
      return null;
    }
    BigDecimal exact = BigDecimal.valueOf(factor.asDouble());
    try {
      return base.times(
          symbol.equals("*") ? exact : BigDecimal.ONE.divide(exact, MathContext.DECIMAL128));
    } catch (ArithmeticException overflow) {
      // Evaluating it as a plain length reports the overflow.
      return null;
    }
  }
}
