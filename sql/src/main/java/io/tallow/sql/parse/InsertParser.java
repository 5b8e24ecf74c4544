package io.tallow.sql.parse;

import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.Statement;
import io.tallow.sql.syntax.Syntax;
import io.tallow.sql.syntax.TableName;
import java.util.List;

/** Parses INSERT. */
final class InsertParser {
  private final Tokens tokens;
  private final QueryParser queries;

  InsertParser(Tokens tokens) {
    this.tokens = tokens;
    this.queries = new QueryParser(tokens);
  }

  Statement parse() {
    tokens.expect("insert", "into");
    TableName table = tokens.tableName();
    List<Name> columns = queries.atQuery() ? List.of() : tokens.namesInParentheses();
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

  /** No column has a default but NULL. */
  private Syntax cell() {
    return tokens.accept("default") ? Syntax.Untyped.NULL : queries.expressions().parse();
  }
}
