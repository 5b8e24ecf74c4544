package io.tallow.sql.parse;

import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.Statement;
import io.tallow.sql.syntax.Syntax;
import io.tallow.sql.syntax.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * INSERT ... VALUES. Nearly all of its cells are plain literals, which need no expression parser.
 */
final class InsertParser {
  private final Tokens tokens;
  private final Function<List<Token>, Syntax> expressions;

  InsertParser(Tokens tokens, Function<List<Token>, Syntax> expressions) {
    this.tokens = tokens;
    this.expressions = expressions;
  }

  Statement parse() {
    tokens.expect("insert", "into");
    TableName table = tokens.tableName();
    List<Name> columns =
        tokens.peek(0).is("(") && !tokens.peek(1).is("select")
            ? tokens.inParentheses(tokens::name)
            : List.of();
    if (!tokens.accept("values")) {
      throw Errors.unsupported("INSERT without VALUES");
    }
    List<List<Syntax>> rows = tokens.separatedBy(",", () -> tokens.inParentheses(this::cell));
    if (tokens.accept("on", "conflict")) {
      throw Errors.unsupported("ON CONFLICT (INSERT always merges fields)");
    }
    if (tokens.accept("returning")) {
      throw Errors.unsupported("RETURNING");
    }
    return new Statement.Insert(table, columns, rows);
  }

  private Syntax cell() {
    List<Token> cell = new ArrayList<>(1);
    for (int depth = 0; depth > 0 || !(tokens.peek(0).is(",") || tokens.peek(0).is(")")); ) {
      if (tokens.atEnd()) {
        throw tokens.peek(0).unexpected();
      }
      Token token = tokens.take();
      depth += token.is("(") ? 1 : token.is(")") ? -1 : 0;
      cell.add(token);
    }
    if (cell.isEmpty()) {
      throw tokens.peek(0).unexpected();
    }
    Token last = cell.getLast();
    if (cell.size() == 2 && cell.getFirst().is("-") && last.kind() == Token.Kind.NUMBER) {
      return new Syntax.Numeral("-" + last.text());
    }
    Syntax literal =
        cell.size() > 1 ? null : last.is("default") ? Syntax.Untyped.NULL : last.toLiteral();
    return literal == null ? expressions.apply(cell) : literal;
  }
}
