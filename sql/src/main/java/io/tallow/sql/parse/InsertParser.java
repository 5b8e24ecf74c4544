package io.tallow.sql.parse;

import io.tallow.sql.syntax.Body;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Into;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.Query;
import io.tallow.sql.syntax.Statement;
import io.tallow.sql.syntax.Syntax;
import io.tallow.sql.syntax.TableName;
import java.util.List;
import java.util.stream.IntStream;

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
    Name alias = tokens.accept("as") ? tokens.name() : table.name();
    List<Name> columns = queries.atQuery() ? List.of() : tokens.namesInParentheses();
    List<List<Syntax>> rows = List.of();
    Query query = null;
    if (tokens.accept("values")) {
      int start = tokens.position();
      rows = tokens.separatedBy(",", () -> tokens.inParentheses(this::cell));
      if (rows.size() == 1 && tookQuery(start)) {
        query = Query.of(Body.Select.ofAll(rows.getFirst(), null));
      }
    } else if (queries.atQuery()) {
      query = Parser.query(tokens);
    } else {
      throw Errors.unsupported("INSERT without VALUES or a query");
    }
    Into into =
        new Into(table, columns, tokens.accept("on", "conflict") ? onConflict(alias) : null);
    if (tokens.accept("returning")) {
      throw Errors.unsupported("RETURNING");
    }
    return query == null
        ? new Statement.Insert(into, rows)
        : new Statement.InsertQuery(into, query);
  }

  private boolean tookQuery(int since) {
    return IntStream.range(since - tokens.position(), 0)
        .anyMatch(back -> tokens.peek(back).is("select"));
  }

  private Into.OnConflict onConflict(Name table) {
    Name constraint = tokens.accept("on", "constraint") ? tokens.name() : null;
    List<Name> key = tokens.namesInParentheses();
    tokens.expect("do");
    if (tokens.accept("nothing")) {
      return new Into.OnConflict(key, constraint, List.of());
    }
    tokens.expect("update", "set");
    if (constraint == null && key.isEmpty()) {
      throw Errors.syntax(
          "ON CONFLICT DO UPDATE requires the key's columns or its constraint's name");
    }
    List<Into.Update> updates = tokens.separatedBy(",", () -> update(table));
    if (tokens.accept("where")) {
      throw Errors.unsupported("ON CONFLICT with WHERE");
    }
    return new Into.OnConflict(key, constraint, updates);
  }

  private Into.Update update(Name table) {
    Name column = tokens.name();
    tokens.expect("=");
    Syntax value = queries.expressions().parse();
    if (names(value, "excluded", column)) {
      return new Into.Update(column, false);
    }
    if (value instanceof Syntax.Call call
        && call.name().equals("coalesce")
        && call.arguments().size() == 2
        && names(call.argument(0), "excluded", column)
        && names(call.argument(1), table.text(), column)) {
      return new Into.Update(column, true);
    }
    throw Errors.unsupported(
        "ON CONFLICT that sets a column x to anything but EXCLUDED.x or coalesce(EXCLUDED.x, table.x)");
  }

  private static boolean names(Syntax value, String table, Name column) {
    return value instanceof Syntax.ColumnName(TableName range, Name name)
        && range != null
        && range.name().text().equals(table)
        && name.text().equals(column.text());
  }

  /** No column has a default but NULL. */
  private Syntax cell() {
    return tokens.accept("default") ? Syntax.Untyped.NULL : queries.expressions().parse();
  }
}
