package io.tallow.sql.parse;

import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.RowComparisons;
import io.tallow.sql.syntax.Syntax;
import io.tallow.sql.syntax.TableName;
import java.util.ArrayList;
import java.util.List;

/** Parses literals, names, CASE, arrays and whatever is in parentheses. */
final class OperandParser {
  private final Tokens tokens;
  private final ExpressionParser expressions;
  private final QueryParser queries;

  OperandParser(Tokens tokens, ExpressionParser expressions, QueryParser queries) {
    this.tokens = tokens;
    this.expressions = expressions;
    this.queries = queries;
  }

  Syntax parse() {
    Token first = tokens.peek(0);
    Syntax literal = first.toLiteral();
    if (literal != null) {
      tokens.take();
      return literal instanceof Syntax.Parameter ? withSubscripts(literal) : literal;
    }
    if (first.is("(")) {
      return withSubscripts(parenthesized());
    }
    if (tokens.accept("case")) {
      return choice();
    }
    if (tokens.accept("array")) {
      return tokens.peek(0).is("(") ? new Syntax.ArrayOfQuery(queries.subquery()) : array();
    }
    if (first.is("exists") && tokens.peek(1).is("(")) {
      tokens.take();
      return new Syntax.Exists(queries.subquery());
    }
    if (tokens.accept("row", "(")) {
      List<Syntax> values = tokens.peek(0).is(")") ? List.of() : expressions.list();
      tokens.expect(")");
      return new Syntax.Row(values);
    }
    return named(first);
  }

  private Syntax named(Token first) {
    boolean called = tokens.peek(1).is("(");
    if (!Keywords.canBeName(first) && !(called && (first.is("left") || first.is("right")))) {
      throw first.unexpected();
    }
    Syntax literal = TypeNames.acceptLiteral(tokens);
    if (literal != null) {
      return literal;
    }
    if (!called && Keywords.isBareFunction(first)) {
      return Syntax.Call.of(tokens.take().text(), List.of());
    }
    List<Name> parts = new ArrayList<>(2);
    do {
      if (tokens.accept("*")) {
        return new Syntax.Star(TableName.of(parts));
      }
      parts.add(tokens.name());
    } while (tokens.accept("."));
    if (tokens.peek(0).is("(")) {
      return new CallParser(tokens, expressions, queries).parse(parts);
    }
    Name column = parts.removeLast();
    return withSubscripts(
        new Syntax.ColumnName(parts.isEmpty() ? null : TableName.of(parts), column));
  }

  private Syntax parenthesized() {
    tokens.expect("(");
    List<Syntax> values =
        queries.atQuery() ? List.of(new Syntax.Subquery(queries.query())) : expressions.list();
    tokens.expect(")");
    return values.size() == 1 ? values.getFirst() : new Syntax.Row(values);
  }

  private Syntax withSubscripts(Syntax operand) {
    Syntax value = operand;
    while (tokens.peek(0).is("[") || tokens.peek(0).is(".")) {
      value = tokens.take().is("[") ? subscript(value) : new Syntax.Field(value, tokens.name());
      expressions.grow();
    }
    return value;
  }

  private Syntax subscript(Syntax array) {
    Syntax first = tokens.peek(0).is(":") ? null : expressions.parse();
    if (first != null && tokens.accept("]")) {
      return new Syntax.Subscript(array, first);
    }
    tokens.expect(":");
    Syntax last = tokens.peek(0).is("]") ? null : expressions.parse();
    tokens.expect("]");
    return new Syntax.Slice(array, first, last);
  }

  private Syntax array() {
    tokens.expect("[");
    List<Syntax> elements =
        tokens.peek(0).is("]")
            ? List.of()
            : tokens.peek(0).is("[") ? tokens.separatedBy(",", this::array) : expressions.list();
    tokens.expect("]");
    return new Syntax.Array(elements);
  }

  /** Gives conditions and results in turn, and then the result of ELSE. */
  private Syntax choice() {
    Syntax subject = tokens.peek(0).is("when") ? null : expressions.parse();
    List<Syntax> operands = new ArrayList<>();
    do {
      tokens.expect("when");
      Syntax when = expressions.parse();
      operands.add(subject == null ? when : RowComparisons.compare("=", subject, when));
      tokens.expect("then");
      operands.add(expressions.parse());
    } while (tokens.peek(0).is("when"));
    operands.add(tokens.accept("else") ? expressions.parse() : Syntax.Untyped.NULL);
    tokens.expect("end");
    return new Syntax.Operator("case", operands);
  }
}
