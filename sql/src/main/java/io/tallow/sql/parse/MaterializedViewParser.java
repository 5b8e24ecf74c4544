package io.tallow.sql.parse;

import io.tallow.sql.syntax.Definition;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.Query;
import io.tallow.sql.syntax.TableName;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** CREATE, ALTER, DROP and REFRESH MATERIALIZED VIEW. */
record MaterializedViewParser(Tokens tokens) {
  /** Returns null if the statement is none of these. */
  @Nullable Definition parse() {
    if (tokens.accept("create", "materialized", "view")) {
      return create();
    }
    if (tokens.accept("drop", "materialized", "view")) {
      boolean ifExists = tokens.accept("if", "exists");
      return new Definition.DropView(
          tokens.tableName(),
          ifExists,
          !tokens.accept("restrict") && tokens.accept("cascade"),
          true);
    }
    if (tokens.accept("alter", "materialized", "view")) {
      boolean ifExists = tokens.accept("if", "exists");
      return new Definition.AlterView(
          new Definition.AlterTable(
              tokens.tableName(), List.of(action()), ifExists, "ALTER MATERIALIZED VIEW"),
          true);
    }
    if (tokens.accept("refresh", "materialized", "view")) {
      tokens.accept("concurrently");
      TableName name = tokens.tableName();
      acceptData();
      return new Definition.AlterView(
          new Definition.AlterTable(name, List.of(), false, "REFRESH MATERIALIZED VIEW"), true);
    }
    return null;
  }

  private Definition create() {
    boolean ifNotExists = tokens.accept("if", "not", "exists");
    TableName name = tokens.tableName();
    List<Name> columns = tokens.namesInParentheses();
    Map<String, String> options = tokens.accept("with") ? options() : Map.of();
    tokens.expect("as");
    int start = tokens.position();
    Query query = Parser.query(tokens);
    String text = tokens.text(start, tokens.position()).strip();
    acceptData();
    return new Definition.CreateView(
        name, columns, query, text, false, new Definition.Materialized(options, ifNotExists));
  }

  /** A rollup has its data either way. */
  private void acceptData() {
    var _ = tokens.accept("with", "data") || tokens.accept("with", "no", "data");
  }

  private Definition.Action action() {
    if (tokens.accept("rename", "to")) {
      return new Definition.RenameTable(tokens.name());
    }
    if (tokens.accept("reset", "(", "ttl", ")")) {
      return new Definition.SetOptions(Map.of("ttl", "none"));
    }
    if (!tokens.accept("set")) {
      throw Errors.unsupported(
          "ALTER MATERIALIZED VIEW other than with RENAME TO or SET (ttl = ...)");
    }
    return new Definition.SetOptions(options());
  }

  private Map<String, String> options() {
    return new OptionParser(tokens).options();
  }
}
