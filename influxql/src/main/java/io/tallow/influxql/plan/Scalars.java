package io.tallow.influxql.plan;

import static io.tallow.influxql.plan.Build.apply;
import static io.tallow.influxql.plan.Build.cast;
import static io.tallow.influxql.plan.Build.choose;
import static io.tallow.influxql.plan.Build.onlyIf;
import static io.tallow.influxql.plan.Build.present;
import static io.tallow.influxql.plan.Build.test;

import io.tallow.influxql.syntax.Expr;
import io.tallow.influxql.syntax.Operator;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.syntax.Errors;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;

/**
 * Translates arithmetic and the mathematical functions. Where SQL fails, InfluxQL has a value: a
 * division by zero gives zero, and a function outside its domain gives null.
 *
 * @param leaves gives the value of a name, or of a call that is not mathematical
 * @param keepsIntegers whether a quotient of integers is one too, as it is in WHERE
 */
record Scalars(Function<Expr, Expression> leaves, boolean keepsIntegers) {
  private static final Set<String> OF_ONE =
      Set.of(
          "abs", "ceil", "floor", "round", "sin", "cos", "tan", "asin", "acos", "atan", "exp", "ln",
          "log2", "log10", "sqrt");
  private static final Set<String> OF_TWO = Set.of("atan2", "log", "pow");
  private static final Constant ZERO = Constant.of(0.0);
  private static final Constant ONE = Constant.of(1.0);

  Scalars(Function<Expr, Expression> leaves) {
    this(leaves, false);
  }

  static boolean isMath(Expr.Call call) {
    return OF_ONE.contains(call.name()) || OF_TWO.contains(call.name());
  }

  Expression of(Expr expr) {
    Costs.parts(1);
    return switch (expr) {
      case Expr.Literal(Constant value) -> value;
      case Expr.Ref _ -> leaves.apply(expr);
      case Expr.Call call -> isMath(call) ? math(call) : leaves.apply(call);
      case Expr.Binary(Operator operator, Expr left, Expr right, _) when !operator.compares() ->
          arithmetic(operator, of(left), of(right));
      case Expr.Binary _, Expr.Junction _ ->
          throw Errors.invalid("a condition cannot be used as a value; put it in WHERE");
      case Expr.Wildcard _, Expr.Regex _ ->
          throw Errors.invalid("unsupported expression with a wildcard or a regular expression");
      case Expr.Duration _ -> throw Errors.invalid("a duration cannot be used as a value");
    };
  }

  /** The type in which two numbers meet. */
  static ValueType commonType(ValueType left, ValueType right) {
    if (left == ValueType.DOUBLE || right == ValueType.DOUBLE) {
      return ValueType.DOUBLE;
    }
    return left == right ? left : ValueType.UNSIGNED;
  }

  private Expression arithmetic(Operator operator, Expression left, Expression right) {
    Operation operation = Operation.valueOf(operator.name());
    if (operator == Operator.BIT_AND
        || operator == Operator.BIT_OR
        || operator == Operator.BIT_XOR) {
      return bits(operator, left, right);
    }
    if (!left.type().isNumber() || !right.type().isNumber()) {
      throw incompatible(operator, left, right);
    }
    ValueType common = commonType(left.type(), right.type());
    boolean divides = operator == Operator.DIVIDE;
    boolean isWhole = keepsIntegers && !(left instanceof Constant && right instanceof Constant);
    ValueType type = divides && common == ValueType.BIGINT && !isWhole ? ValueType.DOUBLE : common;
    Expression result = apply(operation, cast(left, type), cast(right, type));
    if (!divides && operator != Operator.MODULO) {
      return result;
    }
    Expression zero = cast(Build.integer(0), type);
    return choose(
        test(Operation.EQUAL, cast(right, type), zero),
        divides || type != ValueType.DOUBLE ? onlyIf(present(left), zero) : Constant.nullOf(type),
        result);
  }

  private static Expression bits(Operator operator, Expression left, Expression right) {
    if (left.type() == ValueType.BOOLEAN && right.type() == ValueType.BOOLEAN) {
      Operation operation =
          switch (operator) {
            case BIT_AND -> Operation.AND;
            case BIT_OR -> Operation.OR;
            default -> Operation.NOT_EQUAL;
          };
      return onlyIf(
          Build.anyPresent(List.of(left, right)),
          test(operation, Build.orElse(left, Constant.FALSE), Build.orElse(right, Constant.FALSE)));
    }
    if (isUnknown(left) || isUnknown(right)) {
      return Constant.nullOf(ValueType.BIGINT);
    }
    if (!left.type().isInteger() || !right.type().isInteger()) {
      throw incompatible(operator, left, right);
    }
    ValueType type = commonType(left.type(), right.type());
    return apply(Operation.valueOf(operator.name()), cast(left, type), cast(right, type));
  }

  private static boolean isUnknown(Expression value) {
    return value.equals(Constant.nullOf(ValueType.DOUBLE));
  }

  private static TallowException incompatible(Operator operator, Expression x, Expression y) {
    return Errors.invalid(
        "type error: incompatible types for %s: %s and %s"
            .formatted(operator.symbol(), nameOf(x.type()), nameOf(y.type())));
  }

  static String nameOf(ValueType type) {
    return Build.typeOf(type).name().toLowerCase(Locale.ROOT);
  }

  private Expression math(Expr.Call call) {
    String name = call.name();
    int count = OF_TWO.contains(name) ? 2 : 1;
    Calls.requireArguments(call, count, count);
    List<Expression> arguments = new ArrayList<>();
    for (Expr argument : call.arguments()) {
      Expression value = of(argument);
      if (!value.type().isNumber()) {
        throw Errors.invalid("invalid argument type in " + name + "(): " + nameOf(value.type()));
      }
      arguments.add(value);
    }
    Expression given = arguments.getFirst();
    Expression x = Build.real(given);
    Expression y = Build.real(arguments.getLast());
    return switch (name) {
      case "abs" -> apply(Operation.ABS, given);
      case "ceil", "floor" -> given.type().isInteger() ? given : apply(named(name), x);
      case "round" -> given.type().isInteger() ? given : halfAwayFromZero(x);
      case "asin", "acos" ->
          onlyIf(
              test(Operation.LESS_OR_EQUAL, apply(Operation.ABS, x), ONE), apply(named(name), x));
      case "sqrt" -> onlyIf(test(Operation.GREATER_OR_EQUAL, x, ZERO), apply(Operation.SQRT, x));
      case "ln", "log10" -> onlyIf(test(Operation.GREATER, x, ZERO), apply(named(name), x));
      case "log2" -> logarithm(x, Constant.of(2.0));
      case "log" -> logarithm(x, y);
      case "pow" -> power(x, y);
      case "atan2" -> apply(Operation.ATAN2, x, y);
      // SQL refuses a result that is too small to tell from zero.
      case "exp" ->
          choose(test(Operation.LESS, x, Constant.of(-745.0)), ZERO, apply(Operation.EXP, x));
      default -> apply(named(name), x);
    };
  }

  private static Operation named(String function) {
    return Operation.valueOf(function.toUpperCase(Locale.ROOT));
  }

  private static Expression halfAwayFromZero(Expression x) {
    Expression whole = apply(Operation.TRUNC, x);
    Expression fraction = apply(Operation.ABS, apply(Operation.SUBTRACT, x, whole));
    return choose(
        test(Operation.GREATER_OR_EQUAL, fraction, Constant.of(0.5)),
        apply(Operation.ADD, whole, apply(Operation.SIGN, x)),
        whole);
  }

  private static Expression logarithm(Expression x, Expression base) {
    return onlyIf(
        Build.all(
            List.of(
                test(Operation.GREATER, x, ZERO),
                test(Operation.GREATER, base, ZERO),
                test(Operation.NOT_EQUAL, base, ONE))),
        apply(Operation.DIVIDE, apply(Operation.LN, x), apply(Operation.LN, base)));
  }

  private static Expression power(Expression base, Expression exponent) {
    Expression isWhole = test(Operation.EQUAL, exponent, apply(Operation.TRUNC, exponent));
    return onlyIf(
        Build.all(
            List.of(
                Build.any(List.of(isWhole, test(Operation.GREATER_OR_EQUAL, base, ZERO))),
                Build.any(
                    List.of(
                        test(Operation.GREATER_OR_EQUAL, exponent, ZERO),
                        test(Operation.NOT_EQUAL, base, ZERO))))),
        apply(Operation.POWER, base, exponent));
  }
}
