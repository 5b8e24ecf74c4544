package io.tallow.sql.parse;

import io.tallow.sql.syntax.Definition;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.TableName;
import java.util.List;
import java.util.function.Function;

/** CREATE, ALTER, TRUNCATE, DROP, UNDROP and PURGE. */
final class DefinitionParser {
  private final Tokens tokens;

  DefinitionParser(Tokens tokens) {
    this.tokens = tokens;
  }

  Definition parse() {
    if (tokens.accept("create", "database")) {
      boolean ifNotExists = tokens.accept("if", "not", "exists");
      return new Definition.CreateDatabase(
          tokens.name(), new OptionParser(tokens).withOptions(), ifNotExists);
    }
    if (tokens.accept("alter", "database")) {
      Name name = tokens.name();
      tokens.refuseUnless("set", "ALTER DATABASE ... ");
      return new Definition.AlterDatabase(name, new OptionParser(tokens).options());
    }
    if (tokens.accept("drop", "database")) {
      boolean ifExists = tokens.accept("if", "exists");
      return new Definition.DropDatabase(tokens.name(), ifExists);
    }
    if (tokens.accept("create", "table")) {
      return new TableParser(tokens).createTable();
    }
    boolean unique = tokens.accept("create", "unique", "index");
    if (unique || tokens.accept("create", "index")) {
      return createIndex(unique);
    }
    if (tokens.accept("drop", "index")) {
      tokens.accept("concurrently");
      boolean ifExists = tokens.accept("if", "exists");
      TableName index = onlyTable("DROP INDEX");
      var _ = tokens.cascade();
      return new Definition.DropIndex(index, ifExists);
    }
    if (tokens.accept("create", "schema")) {
      if (!tokens.accept("if", "not", "exists") || !tokens.peek(0).text().equals("public")) {
        throw Errors.unsupported("CREATE SCHEMA, since a database has only the schema public,");
      }
      return new Definition.EnsureSchema(new TableName(null, tokens.name()));
    }
    if (tokens.accept("comment", "on")) {
      return comment();
    }
    if (tokens.accept("alter", "table")) {
      boolean ifExists = tokens.accept("if", "exists");
      tokens.accept("only");
      return new Definition.AlterTable(
          tokens.tableName(), new TableParser(tokens).actions(), ifExists);
    }
    if (tokens.accept("drop", "table")) {
      boolean ifExists = tokens.accept("if", "exists");
      List<TableName> tables = tokens.separatedBy(",", tokens::tableName);
      boolean cascade = tokens.cascade();
      boolean purge = tokens.accept("purge");
      return forEach(tables, table -> new Definition.DropTable(table, ifExists, cascade, purge));
    }
    boolean orReplace = tokens.accept("create", "or", "replace", "view");
    if (orReplace || tokens.accept("create", "view")) {
      TableName name = tokens.tableName();
      List<Name> columns = tokens.namesInParentheses();
      tokens.refuseUnless("as", "CREATE VIEW ... ");
      String text = tokens.rest();
      return new Definition.CreateView(name, columns, Parser.query(tokens), text, orReplace);
    }
    if (tokens.accept("alter", "view")) {
      boolean ifExists = tokens.accept("if", "exists");
      TableName view = tokens.tableName();
      tokens.refuseUnless("rename", "ALTER VIEW ... ");
      tokens.refuseUnless("to", "ALTER VIEW ... RENAME ");
      var rename = new Definition.RenameTable(tokens.name());
      return new Definition.AlterView(
          new Definition.AlterTable(view, List.of(rename), ifExists, "ALTER VIEW"), false);
    }
    if (tokens.accept("drop", "view")) {
      boolean ifExists = tokens.accept("if", "exists");
      return new Definition.DropView(onlyTable("DROP VIEW"), ifExists, tokens.cascade());
    }
    if (tokens.accept("truncate", "table") || tokens.accept("truncate")) {
      List<TableName> tables = tokens.separatedBy(",", tokens::tableName);
      // No table refers to another's rows, so both rules mean the same.
      var _ = tokens.cascade();
      boolean purge = tokens.accept("purge");
      return forEach(tables, table -> new Definition.TruncateTable(table, purge));
    }
    if (tokens.accept("undrop", "table")) {
      return new Definition.UndropTable(
          tokens.tableName(), tokens.accept("as") ? tokens.name() : null);
    }
    if (tokens.accept("purge", "table")) {
      return new Definition.PurgeTable(tokens.tableName());
    }
    Definition ofAlert = new AlertParser(tokens).parse();
    if (ofAlert != null) {
      return ofAlert;
    }
    if (!tokens.peek(1).isName()) {
      throw tokens.peek(1).unexpected();
    }
    throw Errors.unsupported(tokens.peek(0).inCapitals() + " " + tokens.peek(1).inCapitals());
  }

  private Definition comment() {
    TableName table;
    Name column = null;
    if (tokens.accept("table")) {
      table = tokens.tableName();
    } else {
      tokens.refuseUnless("column", "COMMENT ON ");
      List<Name> parts = tokens.separatedBy(".", tokens::name);
      if (parts.size() < 2) {
        throw Errors.syntax("column name must be qualified");
      }
      table = TableName.of(parts.subList(0, parts.size() - 1));
      column = parts.getLast();
    }
    tokens.expect("is");
    Token text = tokens.take();
    if (text.kind() != Token.Kind.STRING && !text.is("null")) {
      throw text.unexpected();
    }
    String comment =
        text.kind() == Token.Kind.STRING && !text.text().isEmpty() ? text.text() : null;
    return new Definition.AlterTable(
        table, List.of(new Definition.SetComment(column, comment)), false, "COMMENT");
  }

  /** An index stores nothing, so its method and its order make no difference. */
  private Definition createIndex(boolean unique) {
    tokens.accept("concurrently");
    boolean ifNotExists = tokens.accept("if", "not", "exists");
    Name name = tokens.peek(0).is("on") ? null : tokens.name();
    tokens.expect("on");
    tokens.accept("only");
    TableName table = tokens.tableName();
    if (tokens.accept("using")) {
      tokens.name();
    }
    List<Name> columns = tokens.inParentheses(this::indexedColumn);
    if (tokens.peek(0).kind() == Token.Kind.WORD) {
      throw Errors.unsupported("CREATE INDEX ... " + tokens.peek(0).inCapitals());
    }
    return new Definition.AlterTable(
        table,
        List.of(new Definition.AddIndex(name, columns, unique, false, ifNotExists)),
        false,
        "CREATE INDEX");
  }

  private Name indexedColumn() {
    if (tokens.peek(0).is("(") || tokens.peek(1).is("(")) {
      throw Errors.unsupported("an index on an expression");
    }
    Name column = tokens.name();
    var _ = tokens.accept("asc") || tokens.accept("desc");
    var _ = tokens.accept("nulls", "first") || tokens.accept("nulls", "last");
    return column;
  }

  private static Definition forEach(
      List<TableName> tables, Function<TableName, Definition.InBlock> statement) {
    List<Definition.InBlock> parts = tables.stream().distinct().map(statement).toList();
    return parts.size() == 1 ? parts.getFirst() : new Definition.Several(parts);
  }

  private TableName onlyTable(String command) {
    TableName table = tokens.tableName();
    if (tokens.peek(0).is(",")) {
      throw Errors.unsupported(command + " of several tables at once");
    }
    return table;
  }
}
