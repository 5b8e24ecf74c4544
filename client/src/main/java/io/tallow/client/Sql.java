package io.tallow.client;

import io.tallow.model.TallowException;
import io.tallow.sql.api.SqlLimits;
import io.tallow.sql.parse.Parser;
import io.tallow.sql.syntax.StatementKind;

/** Quoting, so that names and values stay text inside a statement, and telling its kind. */
public final class Sql {
  /** The gateway's own, so that both agree on what a statement does. */
  private static final Parser PARSER = new Parser(SqlLimits.DEFAULT);

  private Sql() {}

  /** Only what is surely a query or a schema change is repeated through any failure. */
  static Retries.Kind retriesOf(String statement) {
    try {
      return switch (StatementKind.of(PARSER.parse(statement))) {
        case QUERY -> Retries.Kind.REPEATABLE;
        case DEFINITION -> Retries.Kind.KEYED;
        case OTHER -> Retries.Kind.ONLY_IF_SAFE;
      };
    } catch (TallowException _) {
      // A gateway of a later release may understand it.
      return Retries.Kind.ONLY_IF_SAFE;
    }
  }

  /** Throws a {@link TallowException} if the statement cannot be parsed. */
  public static boolean onlyReads(String statement) {
    return StatementKind.of(PARSER.parse(statement)) == StatementKind.QUERY;
  }

  public static String name(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  public static String literal(Object value) {
    return "'" + value.toString().replace("'", "''") + "'";
  }
}
