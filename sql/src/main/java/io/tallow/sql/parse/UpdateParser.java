package io.tallow.sql.parse;

import io.tallow.sql.syntax.Body;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.From;
import io.tallow.sql.syntax.Modification;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.Query;
import io.tallow.sql.syntax.Statement;
import io.tallow.sql.syntax.Syntax;
import io.tallow.sql.syntax.TableName;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Parses UPDATE and DELETE, and the clauses that INSERT shares with them. */
record UpdateParser(Tokens tokens, QueryParser queries) {

  /** Whether a statement that begins with WITH goes on as one of these. */
  static boolean followsWith(Tokens tokens) {
    int depth = 0;
    for (int ahead = 0; ahead < tokens.remaining(); ahead++) {
      Token token = tokens.peek(ahead);
      depth += token.is("(") ? 1 : token.is(")") ? -1 : 0;
      if (depth == 0 && token.is("select")) {
        return false;
      }
      if (depth == 0
          && token.is(")")
          && (tokens.peek(ahead + 1).is("update") || tokens.peek(ahead + 1).is("delete"))) {
        return true;
      }
    }
    return false;
  }

  Statement parse() {
    List<Query.With> with = tokens.accept("with") ? queries.with() : List.of();
    boolean deletes = !tokens.accept("update");
    if (deletes) {
      tokens.expect("delete", "from");
    }
    tokens.accept("only");
    TableName table = tokens.tableName();
    boolean isAliased =
        tokens.accept("as")
            || (!tokens.peek(0).is("set") && Keywords.canBeBareAlias(tokens.peek(0)));
    Name alias = isAliased ? tokens.name() : null;
    List<Modification.Assignment> assignments = deletes ? List.of() : assignments();
    From others =
        tokens.accept(deletes ? "using" : "from") ? new FromParser(tokens, queries).parse() : null;
    Syntax where = where();
    List<Body.Item> returning = returning();
    return new Modification.Update(
        with.stream().map(queries::counted).toList(),
        table,
        alias,
        assignments,
        others,
        where,
        returning);
  }

  /** Takes SET and its list. */
  List<Modification.Assignment> assignments() {
    tokens.expect("set");
    return tokens.separatedBy(",", this::assignment).stream().flatMap(List::stream).toList();
  }

  private List<Modification.Assignment> assignment() {
    boolean isRow = tokens.peek(0).is("(");
    List<Name> columns = isRow ? tokens.namesInParentheses() : List.of(tokens.name());
    tokens.expect("=");
    if (isRow && !tokens.accept("row") && queries.isQueryAt(1)) {
      throw Errors.unsupported("SET of several columns from one subquery");
    }
    List<Syntax> values = isRow ? tokens.inParentheses(this::value) : List.of(value());
    if (values.size() != columns.size()) {
      throw Errors.syntax("number of columns does not match number of values");
    }
    return IntStream.range(0, columns.size())
        .mapToObj(i -> new Modification.Assignment(columns.get(i), values.get(i)))
        .toList();
  }

  private Syntax value() {
    return tokens.accept("default") ? Syntax.useDefault() : queries.expressions().parse();
  }

  @Nullable Syntax where() {
    if (tokens.accept("where", "current", "of")) {
      throw Errors.unsupported("WHERE CURRENT OF");
    }
    return tokens.accept("where") ? queries.expressions().parse() : null;
  }

  List<Body.Item> returning() {
    if (!tokens.accept("returning")) {
      return List.of();
    }
    if (IntStream.range(0, tokens.remaining()).anyMatch(ahead -> tokens.peek(ahead).is("select"))) {
      throw Errors.unsupported("a subquery in RETURNING");
    }
    return tokens.separatedBy(",", queries::item);
  }
}
