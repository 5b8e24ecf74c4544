package io.tallow.sql.bind;

import static io.tallow.model.expression.ValueType.BIGINT;
import static io.tallow.model.expression.ValueType.BOOLEAN;
import static io.tallow.model.expression.ValueType.INTEGER;
import static io.tallow.model.expression.ValueType.TEXT;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Syntax;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Binds comparisons, logic and pattern matching. */
final class Operators {
  private final Binder binder;

  Operators(Binder binder) {
    this.binder = binder;
  }

  Expression bind(Syntax.Operator operator) {
    String symbol = operator.symbol();
    List<Syntax> operands = operator.operands();
    if (ArithmeticOperators.isOne(symbol) || (symbol.equals("~") && operands.size() == 1)) {
      return new ArithmeticOperators(binder).bind(symbol, operands);
    }
    if (Overloads.exists(symbol)) {
      return Overloads.bind(binder, symbol, operands);
    }
    if (operands.size() == 1 && !Character.isLetter(symbol.charAt(0))) {
      throw Errors.unsupported("the prefix operator " + symbol);
    }
    return switch (symbol) {
      case "and" -> Calls.join(Operation.AND, conditions(operands, "AND"));
      case "or" -> Calls.join(Operation.OR, conditions(operands, "OR"));
      case "not" -> not(conditions(operands, "NOT").getFirst());
      case "is null" -> Calls.test(Operation.IS_NULL, binder.bind(operands.getFirst()));
      case "is true" -> orElse(conditions(operands, "IS TRUE").getFirst(), Constant.FALSE);
      case "is distinct from" -> distinct(sides(operands));
      case "in" -> in(operands);
      case "case" -> choice(operands);
      case "like", "ilike" -> like(operands, symbol.equals("ilike"));
      case "~~", "~~*", "!~~", "!~~*" -> {
        Expression like =
            like(
                List.of(operands.get(0), operands.get(1), new Syntax.Untyped("\\")),
                symbol.endsWith("*"));
        yield symbol.startsWith("!") ? not(like) : like;
      }
      case "~", "~*", "!~", "!~*" -> matches(operands, symbol);
      case "similar to" -> similar(operands);
      case "||" -> concatenate(operands);
      case "@>", "<@", "&&" -> new ArrayFunctions(binder).compare(symbol, operands);
      case "=", "<>", "!=", "<", "<=", ">", ">=" -> compare(symbol, sides(operands));
      default -> throw Errors.unsupported("the operator " + symbol);
    };
  }

  private List<Expression> conditions(List<Syntax> operands, String place) {
    return operands.stream().map(operand -> binder.bind(operand, BOOLEAN, place)).toList();
  }

  /** Binds two operands, of which one without a type takes the other's. */
  List<Expression> sides(List<Syntax> operands) {
    if (binder.isUntyped(operands.get(0))) {
      Expression right = binder.bind(operands.get(1));
      return List.of(beside(right, operands.get(0)), right);
    }
    Expression left = binder.bind(operands.get(0));
    return List.of(left, beside(left, operands.get(1)));
  }

  private Expression beside(Expression other, Syntax syntax) {
    return binder.bindPreferring(syntax, other.type() == INTEGER ? BIGINT : other.type());
  }

  Expression compare(String symbol, List<Expression> sides) {
    return Comparisons.of(symbol, sides.get(0), sides.get(1), binder.context().zone());
  }

  private Expression in(List<Syntax> operands) {
    Expression value =
        binder.isUntyped(operands.getFirst())
            ? binder.unify(operands, "IN").getFirst()
            : binder.bind(operands.getFirst());
    List<Expression> candidates =
        operands.stream().skip(1).map(candidate -> beside(value, candidate)).toList();
    return Comparisons.in(value, candidates, binder.context().zone());
  }

  private Expression distinct(List<Expression> sides) {
    return orElse(
        compare("<>", sides),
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

  private Expression similar(List<Syntax> operands) {
    List<Expression> texts =
        operands.stream().map(each -> binder.bind(each, TEXT, "SIMILAR TO")).toList();
    Expression pattern = Calls.call(Operation.SIMILAR_TO_ESCAPE, TEXT, texts.get(1), texts.get(2));
    return Calls.test(Operation.MATCHES, texts.get(0), pattern);
  }

  private Expression concatenate(List<Syntax> operands) {
    Expression left = binder.bind(operands.get(0));
    Expression right =
        binder.bindPreferring(operands.get(1), left.type().isArray() ? left.type() : TEXT);
    if (right.type().isArray() && binder.isUntyped(operands.get(0))) {
      left = binder.bindPreferring(operands.get(0), right.type());
    }
    if (left.type().isArray() || right.type().isArray()) {
      return new ArrayFunctions(binder).concatenate(left, right);
    }
    if (left.type() != TEXT && right.type() != TEXT) {
      throw Overloads.noSuchOperator("||", List.of(left.type().sqlName(), right.type().sqlName()));
    }
    return Calls.call(
        Operation.CONCATENATE, TEXT, binder.convert(left, TEXT), binder.convert(right, TEXT));
  }

  static Expression not(Expression condition) {
    return Calls.test(Operation.NOT, condition);
  }

  static Expression orElse(Expression value, Expression fallback) {
    return Calls.call(Operation.COALESCE, value.type(), value, fallback);
  }
}
