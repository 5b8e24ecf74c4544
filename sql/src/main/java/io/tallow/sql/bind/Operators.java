package io.tallow.sql.bind;

import static io.tallow.model.expression.ValueType.BIGINT;
import static io.tallow.model.expression.ValueType.BOOLEAN;
import static io.tallow.model.expression.ValueType.INTEGER;
import static io.tallow.model.expression.ValueType.TEXT;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Syntax;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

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
      Expression right = binder.bindPreferring(operands.get(1), TEXT);
      return List.of(beside(right, operands.get(0)), right);
    }
    Expression left = binder.bind(operands.get(0));
    return List.of(left, beside(left, operands.get(1)));
  }

  private Expression beside(Expression other, Syntax syntax) {
    return binder.bindPreferring(syntax, other.type() == INTEGER ? BIGINT : other.type());
  }

  Expression compare(String symbol, List<Expression> sides) {
    return binder.microseconds().compare(symbol, sides.get(0), sides.get(1));
  }

  private Expression in(List<Syntax> operands) {
    Expression value =
        binder.isUntyped(operands.getFirst())
            ? binder.unify(operands, "IN").getFirst()
            : binder.bind(operands.getFirst());
    List<Syntax> listed = operands.stream().skip(1).map(binder::boundIfTyped).toList();
    ValueType shared = sharedNumberType(value, listed);
    List<Expression> candidates = new ArrayList<>();
    for (Syntax candidate : listed) {
      candidates.add(
          shared == null || !isConstant(candidate)
              ? beside(value, candidate)
              : binder.convert(binder.bindPreferring(candidate, shared), shared));
    }
    return binder.microseconds().in(value, candidates);
  }

  /** The type that several constants in a list share with the value, if that has fractions. */
  private static @Nullable ValueType sharedNumberType(Expression value, List<Syntax> listed) {
    List<Syntax> constants = listed.stream().filter(Operators::isConstant).toList();
    List<Expression> typed = new ArrayList<>(List.of(value));
    for (Syntax constant : constants) {
      if (constant instanceof Syntax.Bound bound) {
        typed.add(bound.value());
      }
    }
    if (constants.size() < 2 || !typed.stream().allMatch(each -> each.type().isNumber())) {
      return null;
    }
    ValueType type = Types.common(typed, "IN");
    return type.isInteger() ? null : type;
  }

  private static boolean isConstant(Syntax candidate) {
    return !(candidate instanceof Syntax.Bound bound) || bound.value().columnIds().isEmpty();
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
    List<Expression> conditions = new ArrayList<>();
    List<Syntax> results = new ArrayList<>();
    // In the order of the text, which decides the types of parameters.
    for (int i = 0; i <= last; i++) {
      Syntax operand = operands.get(i);
      if (i % 2 == 0 && i < last) {
        conditions.add(binder.bind(operand, BOOLEAN, "CASE/WHEN"));
      } else {
        results.add(binder.boundIfTyped(operand));
      }
    }
    // ELSE has the first say in the type.
    Collections.rotate(results, 1);
    List<Expression> values = new ArrayList<>(binder.unify(results, "CASE"));
    Collections.rotate(values, -1);
    List<Expression> arguments = new ArrayList<>();
    for (int i = 0; i < conditions.size(); i++) {
      arguments.add(conditions.get(i));
      arguments.add(values.get(i));
    }
    arguments.add(values.getLast());
    return Label.carry(values, Calls.call(Operation.CASE, values.getLast().type(), arguments));
  }

  private Expression like(List<Syntax> operands, boolean ignoreCase) {
    UnaryOperator<Expression> fold =
        text -> ignoreCase ? Calls.call(Operation.LOWER, TEXT, text) : text;
    Constant escape = binder.constant(operands.get(2), Constant.of(""), "ESCAPE");
    if (escape.asText().codePoints().count() > 1) {
      throw Errors.invalid("an escape string must be empty or one character");
    }
    Expression text = binder.bind(operands.get(0), TEXT, "LIKE");
    Expression pattern = binder.bind(operands.get(1), TEXT, "LIKE");
    if (ignoreCase && escape.asText().codePoints().anyMatch(Character::isAlphabetic)) {
      // Folding would make the letter's other case an escape too.
      pattern = withBackslashAsEscape(pattern, escape.asText());
      escape = Constant.of("\\");
    }
    return Calls.test(Operation.LIKE, fold.apply(text), fold.apply(pattern), escape);
  }

  private Expression withBackslashAsEscape(Expression pattern, String letter) {
    List<Syntax> arguments =
        List.of(
            new Syntax.Bound(pattern),
            new Syntax.Untyped(letter + "(.?)|(\\\\)"),
            new Syntax.Untyped("\\\\\\1\\2"),
            new Syntax.Untyped("g"));
    return binder.bind(Syntax.Call.of("regexp_replace", arguments));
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
    boolean isLeftUntyped = binder.isUntyped(operands.get(0));
    Expression left = binder.bind(operands.get(0));
    Expression right = besideInConcatenation(left, operands.get(1));
    if (isLeftUntyped) {
      left = besideInConcatenation(right, operands.get(0));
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

  private Expression besideInConcatenation(Expression other, Syntax syntax) {
    return other.type().isArray()
        ? binder.bindPreferring(syntax, other.type(), Label.ofNames(other))
        : binder.bindPreferring(syntax, TEXT);
  }

  static Expression not(Expression condition) {
    return Calls.test(Operation.NOT, condition);
  }

  static Expression orElse(Expression value, Expression fallback) {
    return Calls.call(Operation.COALESCE, value.type(), value, fallback);
  }
}
