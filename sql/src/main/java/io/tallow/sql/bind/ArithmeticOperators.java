package io.tallow.sql.bind;

import static io.tallow.model.expression.ValueType.DOUBLE;
import static io.tallow.model.expression.ValueType.INTERVAL;
import static io.tallow.model.expression.ValueType.TIMESTAMP;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Interval;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.syntax.Syntax;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Binds arithmetic on numbers, times and intervals. */
final class ArithmeticOperators {
  private final Binder binder;

  ArithmeticOperators(Binder binder) {
    this.binder = binder;
  }

  Expression bind(String symbol, List<Syntax> operands) {
    Syntax first = operands.getFirst();
    Syntax second = operands.getLast();
    if (operands.size() == 1) {
      return signed(symbol, binder.bindPreferring(first, DOUBLE));
    }
    Expression left;
    Expression right;
    if (binder.isUntyped(first)) {
      right = binder.bindPreferring(second, DOUBLE);
      left = binder.bindPreferring(first, partnerType(right.type(), symbol, first));
    } else {
      left = binder.bind(first);
      right = binder.bindPreferring(second, partnerType(left.type(), symbol, second));
    }
    if (left.type().isNumber() && right.type().isNumber()) {
      return numbers(symbol, left, right);
    }
    boolean adds = symbol.equals("+");
    if (left.type() == TIMESTAMP && right.type() == INTERVAL && (adds || symbol.equals("-"))) {
      return shift(left, symbol, second, right);
    }
    if (left.type() == INTERVAL && right.type() == TIMESTAMP && adds) {
      return shift(right, symbol, first, left);
    }
    return lengths(symbol, left, right);
  }

  static TallowException noSuchOperator(ValueType left, String symbol, ValueType right) {
    return new TallowException(
        ErrorCode.UNKNOWN_FUNCTION,
        "operator does not exist: " + left.sqlName() + " " + symbol + " " + right.sqlName());
  }

  private ValueType partnerType(ValueType known, String symbol, Syntax untyped) {
    if (known != TIMESTAMP && known != INTERVAL) {
      return known;
    }
    if (symbol.equals("*") || symbol.equals("/")) {
      return DOUBLE;
    }
    String text = binder.textOf(untyped);
    return text != null && text.matches("\\s*\\d{4}-.*") ? TIMESTAMP : INTERVAL;
  }

  private static Expression signed(String symbol, Expression value) {
    if (!value.type().isNumber() && value.type() != INTERVAL) {
      throw Calls.mismatch("a sign cannot be applied to type " + value.type().sqlName());
    }
    if (symbol.equals("+")) {
      return value;
    }
    ValueType type = value.type() == ValueType.UNSIGNED ? ValueType.BIGINT : value.type();
    return Calls.call(Operation.NEGATE, type, Calls.convert(value, type));
  }

  private static Expression numbers(String symbol, Expression left, Expression right) {
    ValueType type = symbol.equals("^") ? DOUBLE : Binder.commonType(List.of(left, right), symbol);
    Expression result =
        Calls.call(operation(symbol), type, Calls.convert(left, type), Calls.convert(right, type));
    return Objects.requireNonNullElse(asEpochOfBucket(result), result);
  }

  private Expression shift(Expression time, String symbol, Syntax written, Expression length) {
    Interval interval = Intervals.asWritten(binder, written);
    if (interval == null) {
      return Calls.call(operation(symbol), TIMESTAMP, time, length);
    }
    return Calendar.shift(
        time, symbol.equals("-") ? interval.negate() : interval, binder.context().zone());
  }

  private static Expression lengths(String symbol, Expression left, Expression right) {
    boolean additive = symbol.equals("+") || symbol.equals("-");
    if ((left.type() == INTERVAL && right.type() == INTERVAL && additive)
        || (left.type() == TIMESTAMP && right.type() == TIMESTAMP && symbol.equals("-"))) {
      return Calls.call(operation(symbol), INTERVAL, left, right);
    }
    boolean scales =
        (left.type() == INTERVAL && right.type().isNumber() && "*/".contains(symbol))
            || (left.type().isNumber() && right.type() == INTERVAL && symbol.equals("*"));
    if (!scales) {
      throw noSuchOperator(left.type(), symbol, right.type());
    }
    boolean whole = left.type() == ValueType.BIGINT || right.type() == ValueType.BIGINT;
    ValueType type = whole ? INTERVAL : DOUBLE;
    return Calls.convert(
        Calls.call(operation(symbol), type, Calls.convert(left, type), Calls.convert(right, type)),
        INTERVAL);
  }

  /** Recognises Grafana's {@code floor(extract(epoch from time) / N) * N} as a time bucket. */
  private static @Nullable Expression asEpochOfBucket(Expression product) {
    Expression quotient = operand(operand(product, Operation.MULTIPLY, 0), Operation.FLOOR, 0);
    Expression time = Calendar.timeOfEpoch(operand(quotient, Operation.DIVIDE, 0));
    if (time != null
        && operand(product, Operation.MULTIPLY, 1) instanceof Constant seconds
        && seconds.hasValue()
        && seconds.equals(operand(quotient, Operation.DIVIDE, 1))) {
      long millis = Math.round(seconds.asDouble() * 1000);
      if (millis > 0
          && millis < Long.MAX_VALUE / 1_000_000
          && millis / 1000.0 == seconds.asDouble()) {
        return Calendar.extract("epoch", Calls.bucket(time, millis * 1_000_000, 0), ZoneOffset.UTC);
      }
    }
    return null;
  }

  private static @Nullable Expression operand(
      @Nullable Expression expression, Operation operation, int index) {
    return expression instanceof Expression.Call call && call.operation() == operation
        ? call.argument(index)
        : null;
  }

  private static Operation operation(String symbol) {
    return switch (symbol) {
      case "+" -> Operation.ADD;
      case "-" -> Operation.SUBTRACT;
      case "*" -> Operation.MULTIPLY;
      case "/" -> Operation.DIVIDE;
      case "%" -> Operation.MODULO;
      default -> Operation.POWER;
    };
  }
}
