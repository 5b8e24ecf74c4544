package io.tallow.sql.parse;

import io.tallow.sql.syntax.Body;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Into;
import io.tallow.sql.syntax.Modification;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.Query;
import io.tallow.sql.syntax.Statement;
import io.tallow.sql.syntax.Syntax;
import io.tallow.sql.syntax.TableName;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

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
    if (tokens.accept("default", "values")) {
      rows = List.of(List.of());
    } else if (tokens.accept("values")) {
      int start = tokens.position();
      rows = tokens.separatedBy(",", () -> tokens.inParentheses(this::cell));
      if (rows.size() == 1 && tookQuery(start)) {
        List<Syntax> row = new ArrayList<>(rows.getFirst());
        columns = new ArrayList<>(columns);
        for (int at; (at = row.lastIndexOf(Syntax.useDefault())) >= 0; row.remove(at)) {
          if (columns.size() == row.size()) {
            columns.remove(at);
          } else if (at < row.size() - 1) {
            throw Errors.unsupported("DEFAULT before a subquery, unless the columns are named,");
          }
        }
        query = Query.of(Body.Select.ofAll(row, null));
      } else if (rows.size() > 1 && tookQuery(start)) {
        query = Query.of(new Body.Values(rows));
      }
    } else if (queries.atQuery()) {
      query = Parser.query(tokens);
    } else {
      throw Errors.unsupported("INSERT without VALUES or a query");
    }
    Modification.Conflict conflict = tokens.accept("on", "conflict") ? conflict() : null;
    List<Body.Item> returning = new UpdateParser(tokens, queries).returning();
    int given =
        !columns.isEmpty()
            ? columns.size()
            : query == null || rows.size() > 1 ? rows.getFirst().size() : widthOf(query);
    Into.OnConflict merge =
        conflict == null || !returning.isEmpty() ? null : asMerge(conflict, alias, columns, given);
    Into into = new Into(table, columns, merge);
    Statement insert =
        query == null ? new Statement.Insert(into, rows) : new Statement.InsertQuery(into, query);
    return merge != null || (conflict == null && returning.isEmpty())
        ? insert
        : new Modification.Upsert(table, alias, insert, conflict, returning);
  }

  /** Returns 0 if the text does not show it. */
  private static int widthOf(Query query) {
    return query.body() instanceof Body.Select select
            && select.items().stream().noneMatch(item -> item.value() instanceof Syntax.Star)
        ? select.items().size()
        : 0;
  }

  private boolean tookQuery(int since) {
    return IntStream.range(since - tokens.position(), 0)
        .anyMatch(back -> tokens.peek(back).is("select"));
  }

  private Modification.Conflict conflict() {
    Name constraint = tokens.accept("on", "constraint") ? tokens.name() : null;
    List<Name> key = tokens.namesInParentheses();
    tokens.expect("do");
    if (tokens.accept("nothing")) {
      return new Modification.Conflict(key, constraint, List.of(), null);
    }
    tokens.expect("update");
    if (constraint == null && key.isEmpty()) {
      throw Errors.syntax(
          "ON CONFLICT DO UPDATE requires the key's columns or its constraint's name");
    }
    var clauses = new UpdateParser(tokens, queries);
    return new Modification.Conflict(key, constraint, clauses.assignments(), clauses.where());
  }

  /**
   * Returns the clause as one that a plain write honours, or null. That is so if it sets just the
   * inserted fields to their new values.
   *
   * @param given how many columns are inserted, or 0 if that is not known
   */
  private static Into.@Nullable OnConflict asMerge(
      Modification.Conflict conflict, Name table, List<Name> columns, int given) {
    Set<String> named = new HashSet<>();
    conflict.key().forEach(name -> named.add(name.text()));
    List<Into.Update> updates = new ArrayList<>();
    for (Modification.Assignment each : conflict.assignments()) {
      Name column = each.column();
      boolean unlessNull =
          each.value() instanceof Syntax.Call call
              && call.name().equals("coalesce")
              && call.arguments().size() == 2
              && names(call.argument(0), "excluded", column)
              && names(call.argument(1), table.text(), column);
      if (!unlessNull && !names(each.value(), "excluded", column)) {
        return null;
      }
      named.add(column.text());
      updates.add(new Into.Update(column, unlessNull));
    }
    boolean isUnclear = given == 0 || conflict.key().isEmpty();
    // DO NOTHING must read, if only to count the rows that it skips.
    boolean isMerge =
        isUnclear
            || (named.size() == given
                && columns.stream().allMatch(name -> named.contains(name.text())));
    return isMerge && !updates.isEmpty() && conflict.where() == null
        ? new Into.OnConflict(conflict.key(), conflict.constraint(), updates)
        : null;
  }

  private static boolean names(Syntax value, String table, Name column) {
    return value instanceof Syntax.ColumnName(TableName range, Name name)
        && range != null
        && range.name().text().equals(table)
        && name.text().equals(column.text());
  }

  private Syntax cell() {
    return tokens.accept("default") ? Syntax.useDefault() : queries.expressions().parse();
  }
}
