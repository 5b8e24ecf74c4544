package io.tallow.influxql.syntax;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toUnmodifiableMap;

import io.tallow.influxql.syntax.Token.Kind;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.syntax.Errors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** Parses expressions and names. */
final class ExpressionParser {
  /** Far fewer than InfluxDB reserves, since the others are keywords only in their places. */
  private static final Set<String> RESERVED =
      Set.of(
          "select", "from", "where", "group", "order", "by", "limit", "offset", "slimit", "soffset",
          "as", "and", "or", "into", "on", "with");

  private static final Map<String, Operator> OPERATORS =
      Arrays.stream(Operator.values()).collect(toUnmodifiableMap(Operator::symbol, each -> each));

  /** It keeps recursion over the tree within bounds. */
  private static final int HIGHEST = 100;

  private final Lexer tokens;
  private final int mostNesting;
  private int nesting;

  ExpressionParser(Lexer tokens, int mostNesting) {
    this.tokens = tokens;
    this.mostNesting = mostNesting;
  }

  /** Parses what stands between parentheses, of which the first has been taken. */
  <T> T nested(Supplier<T> inside) {
    if (++nesting > mostNesting) {
      throw Errors.pastLimit("the statement is nested more than " + mostNesting + " deep");
    }
    T parsed = inside.get();
    tokens.expect(")");
    nesting--;
    return parsed;
  }

  <T> List<T> list(Supplier<T> item) {
    List<T> items = new ArrayList<>();
    do {
      items.add(item.get());
    } while (tokens.accept(","));
    return items;
  }

  Expr expression() {
    return junction(false);
  }

  private Expr junction(boolean all) {
    List<Expr> parts = new ArrayList<>(1);
    do {
      parts.add(all ? binary(0) : junction(true));
    } while (tokens.accept(all ? "AND" : "OR"));
    return parts.size() == 1 ? parts.getFirst() : new Expr.Junction(all, parts);
  }

  private Expr binary(int weakerPrecedence) {
    Expr left = signed();
    while (true) {
      Token token = tokens.peek();
      Operator operator = token.kind() == Kind.SYMBOL ? OPERATORS.get(token.text()) : null;
      if (operator == null || operator.precedence() <= weakerPrecedence) {
        return left;
      }
      tokens.next();
      boolean matches = operator == Operator.MATCHES || operator == Operator.NOT_MATCHES;
      left = joined(operator, left, matches ? regex() : binary(operator.precedence()));
    }
  }

  private static Expr joined(Operator operator, Expr left, Expr right) {
    int height = 1 + Math.max(left.height(), right.height());
    if (height > HIGHEST) {
      throw Errors.pastLimit("an expression is more than " + HIGHEST + " operators deep");
    }
    return new Expr.Binary(operator, left, right, height);
  }

  Expr.Regex regex() {
    Expr.Regex regex = tokens.regex();
    if (regex == null) {
      throw tokens.unexpected("regex");
    }
    return regex;
  }

  private Expr signed() {
    if (!tokens.accept("-")) {
      tokens.accept("+");
      return operand();
    }
    return switch (operand()) {
      case Expr.Duration(long nanos) -> new Expr.Duration(-nanos);
      case Expr.Literal(Constant number) when number.type() == ValueType.DOUBLE ->
          new Expr.Literal(Constant.of(-number.asDouble()));
      case Expr.Literal(Constant number)
          when number.type() == ValueType.BIGINT
              || (number.type() == ValueType.UNSIGNED && number.asLong() == Long.MIN_VALUE) ->
          integer(-number.asLong());
      case Expr other -> joined(Operator.MULTIPLY, integer(-1), other);
    };
  }

  private static Expr integer(long value) {
    return new Expr.Literal(Constant.of(ValueType.BIGINT, value));
  }

  private Expr operand() {
    Expr regex = tokens.regex();
    if (regex != null) {
      return regex;
    }
    Token token = tokens.peek();
    if (token.kind() == Kind.VALUE) {
      return requireNonNull(tokens.next().value());
    }
    if (tokens.accept("(")) {
      return nested(this::expression);
    }
    if (tokens.accept("*")) {
      return new Expr.Wildcard(cast(List.of(Type.FIELD, Type.TAG)));
    }
    if (tokens.accept("true") || tokens.accept("false")) {
      return new Expr.Literal(token.is("true") ? Constant.TRUE : Constant.FALSE);
    }
    if (!isAtName()) {
      throw tokens.unexpected("identifier, string, number, bool");
    }
    String name = name();
    if (tokens.accept("(")) {
      return new Expr.Call(
          name.toLowerCase(Locale.ROOT),
          tokens.accept(")") ? List.of() : nested(() -> list(this::expression)));
    }
    return token.is("distinct") ? new Expr.Call("distinct", List.of(ref(name()))) : ref(name);
  }

  private Expr ref(String start) {
    String name = start;
    for (int parts = 1; parts < 3 && tokens.accept("."); parts++) {
      name += "." + name();
    }
    return new Expr.Ref(name, cast(Type.CASTS));
  }

  private Type cast(List<Type> allowed) {
    if (!tokens.accept("::")) {
      return Type.ANY;
    }
    for (Type type : allowed) {
      if (tokens.accept(type.name())) {
        return type;
      }
    }
    throw tokens.unexpected(allowed.toString().toLowerCase(Locale.ROOT).replaceAll("[\\[\\]]", ""));
  }

  private boolean isAtName() {
    Token token = tokens.peek();
    return token.kind() == Kind.NAME
        || (token.kind() == Kind.WORD && !RESERVED.contains(token.text().toLowerCase(Locale.ROOT)));
  }

  String name() {
    if (!isAtName()) {
      throw tokens.unexpected("identifier");
    }
    return tokens.next().text();
  }

  Expr nameOrRegex() {
    Expr regex = tokens.regex();
    return regex != null ? regex : new Expr.Ref(name(), Type.ANY);
  }
}
