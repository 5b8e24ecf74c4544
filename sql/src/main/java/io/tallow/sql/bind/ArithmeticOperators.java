package io.tallow.sql.bind;

import static io.tallow.model.expression.ValueType.BIGINT;
import static io.tallow.model.expression.ValueType.DOUBLE;
import static io.tallow.model.expression.ValueType.INTEGER;
import static io.tallow.model.expression.ValueType.INTERVAL;
import static io.tallow.model.expression.ValueType.NUMERIC;
import static io.tallow.model.expression.ValueType.TIME;
import static io.tallow.model.expression.ValueType.TIMESTAMP;
import static io.tallow.model.expression.ValueType.UNSIGNED;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Values;
import io.tallow.sql.syntax.Syntax;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Binds arithmetic on numbers and their bits. That on times is in {@link TimeSignatures}. */
final class ArithmeticOperators {
  private static final Map<String, Operation> ON_NUMBERS =
      Map.of(
          "+", Operation.ADD,
          "-", Operation.SUBTRACT,
          "*", Operation.MULTIPLY,
          "/", Operation.DIVIDE,
          "%", Operation.MODULO);

  private static final Map<String, Operation> ON_BITS =
      Map.of(
          "&", Operation.BIT_AND,
          "|", Operation.BIT_OR,
          "#", Operation.BIT_XOR,
          "<<", Operation.SHIFT_LEFT,
          ">>", Operation.SHIFT_RIGHT);

  private final Binder binder;

  ArithmeticOperators(Binder binder) {
    this.binder = binder;
  }

  static boolean isOne(String symbol) {
    return ON_NUMBERS.containsKey(symbol) || ON_BITS.containsKey(symbol);
  }

  Expression bind(String symbol, List<Syntax> operands) {
    Syntax first = operands.getFirst();
    Syntax second = operands.getLast();
    if (operands.size() == 1) {
      return prefixed(symbol, binder.bindPreferring(first, symbol.equals("~") ? BIGINT : DOUBLE));
    }
    Expression left;
    Expression right;
    if (binder.isUntyped(first)) {
      right = binder.bindPreferring(second, ON_BITS.containsKey(symbol) ? BIGINT : DOUBLE);
      left = binder.bindPreferring(first, partnerType(right.type(), symbol, first));
    } else {
      left = binder.bind(first);
      right = binder.bindPreferring(second, partnerType(left.type(), symbol, second));
    }
    Operation onBits = ON_BITS.get(symbol);
    if (onBits != null && asBits(left).type().isInteger() && asBits(right).type().isInteger()) {
      return bits(onBits, asBits(left), asBits(right));
    }
    Operation operation = ON_NUMBERS.get(symbol);
    if (operation == Operation.ADD && left.type() == TIME && right.type() == TIME) {
      throw Overloads.noSuchOperator(symbol, List.of(TIME.sqlName(), TIME.sqlName()));
    }
    if (operation == null || !left.type().isNumber() || !right.type().isNumber()) {
      return Overloads.apply(binder, symbol, List.of(left, right));
    }
    List<Expression> typed = binder.operands(List.of(left, right));
    ValueType type = Types.ofOperands(typed.getFirst(), typed.getLast(), symbol);
    Expression result = numbers(operation, type, left, right);
    // PostgreSQL refuses 30 * 86400 * 1000, but nobody who writes it means 32 bits.
    if (type == INTEGER
        && operation != Operation.DIVIDE
        && operation != Operation.MODULO
        && !(result instanceof Constant)
        && isOfNumerals(first)
        && isOfNumerals(second)) {
      return numbers(operation, BIGINT, left, right);
    }
    return Objects.requireNonNullElse(asEpochOfBucket(result), result);
  }

  private ValueType partnerType(ValueType known, String symbol, Syntax untyped) {
    if (known.isNumber()) {
      // A parameter is often a count of milliseconds or a fraction, whatever stands beside it.
      ViewBinder view = binder.context().view();
      boolean staysUnsigned =
          ON_BITS.containsKey(symbol) || (view != null && !view.typesAsDeclared);
      return known == INTEGER ? BIGINT : known == UNSIGNED && !staysUnsigned ? NUMERIC : known;
    }
    if (symbol.equals("*") || symbol.equals("/")) {
      return DOUBLE;
    }
    String text = binder.textOf(untyped);
    if (text != null && text.matches("\\s*\\d{4}-.*")) {
      return known == INTERVAL ? TIMESTAMP : known;
    }
    if (symbol.equals("-") && (known.isTimestamp() || known == ValueType.DATE)) {
      // PostgreSQL always takes it for a time, and so refuses now() - '1 hour'.
      return text == null || Literals.isReadable(binder, text, known) ? known : INTERVAL;
    }
    return known == TIME && symbol.equals("-") && (text == null || text.contains(":"))
        ? TIME
        : INTERVAL;
  }

  private static Expression prefixed(String symbol, Expression value) {
    ValueType type = value.type();
    if (symbol.equals("~") && type == NUMERIC) {
      return prefixed(symbol, asBits(value));
    }
    if (symbol.equals("~") && type.isInteger()) {
      return Calls.call(Operation.BIT_XOR, type, value, Constant.of(type, -1));
    }
    if (symbol.equals("+") && (type.isNumber() || type == INTERVAL)) {
      return value;
    }
    if (!symbol.equals("-") || !(type.isNumber() || Types.widens(type, INTERVAL))) {
      throw Overloads.noSuchOperator(symbol, List.of(type.sqlName()));
    }
    ValueType signed = type == UNSIGNED ? NUMERIC : type == TIME ? INTERVAL : type;
    return Calls.call(Operation.NEGATE, signed, Calls.convert(value, signed));
  }

  private static Expression numbers(
      Operation operation, ValueType type, Expression left, Expression right) {
    return Calls.call(operation, type, Calls.convert(left, type), Calls.convert(right, type));
  }

  /**
   * The whole part of a numeric, as an unsigned value. Arithmetic on a status word gives a numeric,
   * and {@code (word / 256) & 255} must still give its second byte.
   */
  static Expression asBits(Expression value) {
    return value.type() == NUMERIC
        ? Calls.convert(Calls.call(Operation.TRUNC, NUMERIC, value), UNSIGNED)
        : value;
  }

  /** All integers are held alike, so mixed ones need no conversion. */
  private static Expression bits(Operation operation, Expression left, Expression right) {
    boolean shifts = operation == Operation.SHIFT_LEFT || operation == Operation.SHIFT_RIGHT;
    ValueType type = shifts ? left.type() : Types.common(List.of(left, right), "an operator");
    return Calls.call(operation, type == NUMERIC ? UNSIGNED : type, left, right);
  }

  private static boolean isOfNumerals(Syntax syntax) {
    return syntax instanceof Syntax.Numeral
        || (syntax instanceof Syntax.Operator operator
            && operator.operands().stream().allMatch(ArithmeticOperators::isOfNumerals));
  }

  /** Recognises Grafana's {@code floor(extract(epoch from time) / N) * N} as a time bucket. */
  private static @Nullable Expression asEpochOfBucket(Expression product) {
    Expression quotient =
        Calls.operand(Calls.operand(product, Operation.MULTIPLY, 0), Operation.FLOOR, 0);
    Expression time = Calendar.timeOfEpoch(Calls.operand(quotient, Operation.DIVIDE, 0));
    if (time != null
        && Calls.operand(product, Operation.MULTIPLY, 1) instanceof Constant width
        && width.equals(Calls.operand(quotient, Operation.DIVIDE, 1))
        && Values.of(width) instanceof Number seconds) {
      long millis = Math.round(seconds.doubleValue() * 1000);
      if (millis > 0
          && millis < Long.MAX_VALUE / 1_000_000
          && millis / 1000.0 == seconds.doubleValue()) {
        int decimals = seconds instanceof BigDecimal exact ? exact.scale() : 0;
        return Calendar.seconds(
            Calls.bucket(time, millis * 1_000_000, 0), product.type(), decimals);
      }
    }
    return null;
  }
}
