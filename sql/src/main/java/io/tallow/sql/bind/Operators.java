package io.tallow.sql.bind;

import static io.tallow.model.expression.ValueType.BOOLEAN;
import static io.tallow.model.expression.ValueType.TEXT;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.Timestamps;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Syntax;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Binds comparisons, logic and pattern matching. */
final class Operators {
  /** Years before 1600 or after 2299. */
  private static final Pattern FAR_TIME =
      Pattern.compile("-?infinity$|(0\\d|1[0-5]|2[3-9]|[3-9]\\d)\\d\\d-");

  private final Binder binder;

  Operators(Binder binder) {
    this.binder = binder;
  }

  Expression bind(Syntax.Operator operator) {
    String symbol = operator.symbol();
    List<Syntax> operands = operator.operands();
    if (operands.size() == 1 && !Character.isLetter(symbol.charAt(0)) && !"+-".contains(symbol)) {
      throw Errors.unsupported("the prefix operator " + symbol);
    }
    return switch (symbol) {
      case "and" -> Calls.join(Operation.AND, conditions(operands, "AND"));
      case "or" -> Calls.join(Operation.OR, conditions(operands, "OR"));
      case "not" -> not(conditions(operands, "NOT").getFirst());
      case "is null" -> Calls.test(Operation.IS_NULL, binder.bind(operands.getFirst()));
      case "is true" -> orElse(conditions(operands, "IS TRUE").getFirst(), Constant.FALSE);
      case "is distinct from" -> distinct(binder.unify(operands, "IS DISTINCT FROM"));
      case "in" -> in(operands);
      case "case" -> choice(operands);
      case "like", "ilike" -> like(operands, symbol.equals("ilike"));
      case "~", "~*", "!~", "!~*" -> matches(operands, symbol);
      case "||" -> concatenate(binder.bind(operands.get(0)), binder.bind(operands.get(1)));
      case "=", "<>", "!=", "<", "<=", ">", ">=" ->
          compare(symbol, operands.get(0), operands.get(1));
      case "+", "-", "*", "/", "%", "^" -> new ArithmeticOperators(binder).bind(symbol, operands);
      default -> throw Errors.unsupported("the operator " + symbol);
    };
  }

  private List<Expression> conditions(List<Syntax> operands, String place) {
    return operands.stream().map(operand -> binder.bind(operand, BOOLEAN, place)).toList();
  }

  private Expression compare(String symbol, Syntax left, Syntax right) {
    List<Expression> sides =
        binder.unify(List.of(clamped(left, right), clamped(right, left)), "operator " + symbol);
    // With the constant always on the right, the planner has one form to look for.
    boolean flip = sides.getFirst() instanceof Constant;
    Operation operation =
        switch (symbol) {
          case "=" -> Operation.EQUAL;
          case "<" -> flip ? Operation.GREATER : Operation.LESS;
          case "<=" -> flip ? Operation.GREATER_OR_EQUAL : Operation.LESS_OR_EQUAL;
          case ">" -> flip ? Operation.LESS : Operation.GREATER;
          case ">=" -> flip ? Operation.LESS_OR_EQUAL : Operation.GREATER_OR_EQUAL;
          default -> Operation.NOT_EQUAL;
        };
    Expression test = Calls.call(operation, BOOLEAN, flip ? List.copyOf(sides.reversed()) : sides);
    return sides.stream().allMatch(Operators::isCastToDouble)
        ? exactOnIntegers(operation, binder.bind(left), binder.bind(right), test)
        : test;
  }

  private static boolean isCastToDouble(Expression value) {
    return value instanceof Expression.Call call
        && call.operation() == Operation.CAST
        && call.type() == ValueType.DOUBLE;
  }

  /** Signed and unsigned integers meet as doubles, which is exact only if one is negative. */
  private static Expression exactOnIntegers(
      Operation operation, Expression left, Expression right, Expression asDoubles) {
    if (left.type() == ValueType.DOUBLE || right.type() == ValueType.DOUBLE) {
      return asDoubles;
    }
    Expression signed = left.type() == ValueType.BIGINT ? left : right;
    return Calls.test(
        Operation.CASE,
        Calls.test(Operation.LESS, signed, Calls.integer(0)),
        asDoubles,
        Calls.test(
            operation,
            Calls.convert(left, ValueType.UNSIGNED),
            Calls.convert(right, ValueType.UNSIGNED)));
  }

  /** People bound times by '9999-12-31' or 'infinity', which no stored time can reach. */
  private Syntax clamped(Syntax bound, Syntax other) {
    String text =
        binder.textOf(
            bound instanceof Syntax.Cast cast && cast.type().type() == ValueType.TIMESTAMP
                ? cast.value()
                : bound);
    if (text == null
        || !FAR_TIME.matcher(text).lookingAt()
        || binder.bind(other).type() != ValueType.TIMESTAMP) {
      return bound;
    }
    long nearest = text.compareTo("2") < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
    return new Syntax.Untyped(Timestamps.format(nearest, ZoneOffset.UTC));
  }

  Expression bind(Syntax.Quantified quantified) {
    String symbol = quantified.symbol();
    Syntax value = quantified.value();
    boolean all = quantified.all();
    ValueType type = binder.bind(value).type();
    List<Syntax> elements = ArrayValues.elements(binder, quantified.candidates(), type);
    if (elements.isEmpty()) {
      return all ? Constant.TRUE : Constant.FALSE;
    }
    if (all ? symbol.equals("<>") || symbol.equals("!=") : symbol.equals("=")) {
      Expression in = in(Stream.concat(Stream.of(value), elements.stream()).toList());
      return all ? not(in) : in;
    }
    return Calls.join(
        all ? Operation.AND : Operation.OR,
        elements.stream()
            .map(element -> binder.bind(quantified.against(element), BOOLEAN, "ANY or ALL"))
            .toList());
  }

  private Expression in(List<Syntax> operands) {
    List<Expression> values = binder.unify(operands, "IN");
    Expression wanted = values.getFirst();
    List<Expression> listed = new ArrayList<>(List.of(wanted));
    List<Expression> choices = new ArrayList<>();
    for (Expression candidate : values.subList(1, values.size())) {
      if (candidate instanceof Constant constant && constant.hasValue()) {
        listed.add(candidate);
      } else {
        choices.add(Calls.test(Operation.EQUAL, wanted, candidate));
      }
    }
    if (listed.size() > 1) {
      choices.add(Calls.call(listed.size() == 2 ? Operation.EQUAL : Operation.IN, BOOLEAN, listed));
    }
    return Calls.join(Operation.OR, choices);
  }

  private static Expression distinct(List<Expression> sides) {
    return orElse(
        Calls.call(Operation.NOT_EQUAL, BOOLEAN, sides),
        Calls.test(
            Operation.NOT_EQUAL,
            Calls.test(Operation.IS_NULL, sides.get(0)),
            Calls.test(Operation.IS_NULL, sides.get(1))));
  }

  private Expression choice(List<Syntax> operands) {
    int last = operands.size() - 1;
    List<Syntax> results =
        IntStream.rangeClosed(0, last)
            .filter(i -> i % 2 == 1 || i == last)
            .mapToObj(operands::get)
            .toList();
    List<Expression> values = binder.unify(results, "CASE");
    List<Expression> arguments = new ArrayList<>();
    for (int i = 0; i < last; i += 2) {
      arguments.add(binder.bind(operands.get(i), BOOLEAN, "CASE/WHEN"));
      arguments.add(values.get(i / 2));
    }
    arguments.add(values.getLast());
    return Calls.call(Operation.CASE, values.getLast().type(), arguments);
  }

  private Expression like(List<Syntax> operands, boolean ignoreCase) {
    UnaryOperator<Expression> fold =
        text -> ignoreCase ? Calls.call(Operation.LOWER, TEXT, text) : text;
    Constant escape = binder.constant(operands.get(2), Constant.of(""), "ESCAPE");
    if (escape.asText().codePoints().count() > 1) {
      throw Errors.invalid("an escape string must be empty or one character");
    }
    return Calls.test(
        Operation.LIKE,
        fold.apply(binder.bind(operands.get(0), TEXT, "LIKE")),
        fold.apply(binder.bind(operands.get(1), TEXT, "LIKE")),
        fold.apply(escape));
  }

  private Expression matches(List<Syntax> operands, String symbol) {
    Expression pattern = binder.bind(operands.get(1), TEXT, symbol);
    if (symbol.endsWith("*")) {
      pattern = Calls.call(Operation.CONCATENATE, TEXT, Constant.of("(?i)"), pattern);
    }
    Expression match =
        Calls.test(Operation.MATCHES, binder.bind(operands.get(0), TEXT, symbol), pattern);
    return symbol.startsWith("!") ? not(match) : match;
  }

  private Expression concatenate(Expression left, Expression right) {
    if (left.type() != TEXT && right.type() != TEXT) {
      throw ArithmeticOperators.noSuchOperator(left.type(), "||", right.type());
    }
    ZoneId zone = binder.context().zone();
    return Calls.call(
        Operation.CONCATENATE, TEXT, Calls.cast(left, TEXT, zone), Calls.cast(right, TEXT, zone));
  }

  static Expression not(Expression condition) {
    return Calls.test(Operation.NOT, condition);
  }

  static Expression orElse(Expression value, Expression fallback) {
    return Calls.call(Operation.COALESCE, value.type(), value, fallback);
  }
}
