package io.tallow.sql.parse;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.sql.syntax.Definition;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.TableName;
import io.tallow.sql.syntax.TypeName;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** CREATE, ALTER, TRUNCATE, DROP, UNDROP and PURGE. */
final class DefinitionParser {
  private static final Set<String> CONSTRAINTS =
      Keywords.words("default unique check references foreign constraint generated collate");

  private final Tokens tokens;

  DefinitionParser(Tokens tokens) {
    this.tokens = tokens;
  }

  Definition parse() {
    if (tokens.accept("create", "database")) {
      boolean ifNotExists = tokens.accept("if", "not", "exists");
      return new Definition.CreateDatabase(tokens.name(), withOptions(), ifNotExists);
    }
    if (tokens.accept("alter", "database")) {
      Name name = tokens.name();
      refuseUnless("set", "ALTER DATABASE ... ");
      return new Definition.AlterDatabase(name, options());
    }
    if (tokens.accept("drop", "database")) {
      boolean ifExists = tokens.accept("if", "exists");
      return new Definition.DropDatabase(tokens.name(), ifExists);
    }
    if (tokens.accept("create", "table")) {
      return createTable();
    }
    if (tokens.accept("comment", "on")) {
      return comment();
    }
    if (tokens.accept("alter", "table")) {
      boolean ifExists = tokens.accept("if", "exists");
      tokens.accept("only");
      return new Definition.AlterTable(
          tokens.tableName(), tokens.separatedBy(",", this::action), ifExists);
    }
    if (tokens.accept("drop", "table")) {
      boolean ifExists = tokens.accept("if", "exists");
      return new Definition.DropTable(
          onlyTable("DROP TABLE"), ifExists, cascade(), tokens.accept("purge"));
    }
    boolean orReplace = tokens.accept("create", "or", "replace", "view");
    if (orReplace || tokens.accept("create", "view")) {
      TableName name = tokens.tableName();
      List<Name> columns = tokens.namesInParentheses();
      refuseUnless("as", "CREATE VIEW ... ");
      String text = tokens.rest();
      return new Definition.CreateView(name, columns, Parser.query(tokens), text, orReplace);
    }
    if (tokens.accept("drop", "view")) {
      boolean ifExists = tokens.accept("if", "exists");
      return new Definition.DropView(onlyTable("DROP VIEW"), ifExists, cascade());
    }
    if (tokens.accept("truncate", "table") || tokens.accept("truncate")) {
      TableName table = onlyTable("TRUNCATE");
      // No table refers to another's rows, so both rules mean the same.
      var _ = cascade();
      return new Definition.TruncateTable(table, tokens.accept("purge"));
    }
    if (tokens.accept("undrop", "table")) {
      return new Definition.UndropTable(
          tokens.tableName(), tokens.accept("as") ? tokens.name() : null);
    }
    if (tokens.accept("purge", "table")) {
      return new Definition.PurgeTable(tokens.tableName());
    }
    if (!tokens.peek(1).isName()) {
      throw tokens.peek(1).unexpected();
    }
    throw Errors.unsupported(tokens.peek(0).inCapitals() + " " + tokens.peek(1).inCapitals());
  }

  private Definition comment() {
    refuseUnless("column", "COMMENT ON ");
    TableName table =
        tokens.peek(3).is(".") ? qualifiedTable() : new TableName(null, tokens.name());
    tokens.expect(".");
    Name column = tokens.name();
    tokens.expect("is");
    Token text = tokens.take();
    if (text.kind() != Token.Kind.STRING && !text.is("null")) {
      throw text.unexpected();
    }
    String comment =
        text.kind() == Token.Kind.STRING && !text.text().isEmpty() ? text.text() : null;
    return new Definition.AlterTable(
        table, List.of(new Definition.SetComment(column, comment)), false);
  }

  private TableName qualifiedTable() {
    Name qualifier = tokens.name();
    tokens.expect(".");
    return new TableName(qualifier.text().equals("public") ? null : qualifier, tokens.name());
  }

  private TableName onlyTable(String command) {
    TableName table = tokens.tableName();
    if (tokens.peek(0).is(",")) {
      throw Errors.unsupported(command + " of several tables at once");
    }
    return table;
  }

  private boolean cascade() {
    return !tokens.accept("restrict") && tokens.accept("cascade");
  }

  private Definition createTable() {
    boolean ifNotExists = tokens.accept("if", "not", "exists");
    TableName name = tokens.tableName();
    refuseUnless("(", "CREATE TABLE ... ");
    List<Definition.NewColumn> columns = new ArrayList<>();
    List<Name> key = new ArrayList<>();
    do {
      if (tokens.accept("constraint")) {
        tokens.name();
        if (!tokens.peek(0).is("primary")) {
          refuseConstraint();
          throw tokens.peek(0).unexpected();
        }
      }
      if (tokens.accept("primary", "key")) {
        declare(key, tokens.inParentheses(tokens::name));
      } else {
        columns.add(column(only -> declare(key, List.of(only))));
      }
    } while (tokens.accept(","));
    tokens.expect(")");
    return new Definition.CreateTable(name, columns, key, withOptions(), ifNotExists);
  }

  private static void declare(List<Name> key, List<Name> columns) {
    if (!key.isEmpty()) {
      throw secondKey();
    }
    key.addAll(columns);
  }

  private static TallowException secondKey() {
    return new TallowException(
        ErrorCode.INVALID_DEFINITION, "multiple primary keys are not allowed");
  }

  /** {@code asKey} hears of PRIMARY KEY after the type. */
  private Definition.NewColumn column(Consumer<Name> asKey) {
    refuseConstraint();
    Name name = tokens.name();
    TypeName type = TypeNames.expect(tokens);
    if (type.array()) {
      throw Errors.unsupported("an array column");
    }
    boolean isTag = false;
    boolean notNull = false;
    while (true) {
      if (tokens.accept("tag")) {
        isTag = true;
      } else if (tokens.accept("primary", "key")) {
        asKey.accept(name);
      } else if (tokens.accept("not", "null")) {
        notNull = true;
      } else if (!tokens.accept("null")) {
        refuseConstraint();
        return new Definition.NewColumn(name, type, isTag, notNull);
      }
    }
  }

  private void refuseConstraint() {
    Token next = tokens.peek(0);
    if (next.kind() == Token.Kind.WORD && CONSTRAINTS.contains(next.text())) {
      throw Errors.unsupported(next.inCapitals() + " in a table definition");
    }
  }

  private Definition.Action action() {
    if (tokens.accept("add")) {
      tokens.accept("column");
      boolean ifNotExists = tokens.accept("if", "not", "exists");
      return new Definition.AddColumn(
          column(_ -> {
            throw secondKey();
          }),
          ifNotExists);
    }
    if (tokens.accept("drop")) {
      tokens.accept("column");
      boolean ifExists = tokens.accept("if", "exists");
      return new Definition.DropColumn(tokens.name(), ifExists, cascade());
    }
    if (tokens.accept("rename", "to")) {
      return new Definition.RenameTable(tokens.name());
    }
    if (tokens.accept("rename")) {
      tokens.accept("column");
      Name column = tokens.name();
      tokens.expect("to");
      return new Definition.RenameColumn(column, tokens.name());
    }
    if (tokens.accept("reset")) {
      Map<String, String> defaults = new LinkedHashMap<>();
      tokens.inParentheses(tokens::name).forEach(option -> defaults.put(option.text(), "none"));
      return new Definition.SetOptions(defaults);
    }
    if (tokens.accept("alter")) {
      tokens.accept("column");
      Name column = tokens.name();
      tokens.accept("set", "data");
      refuseUnless("type", "ALTER COLUMN ... ");
      return new Definition.SetType(column, TypeNames.expect(tokens));
    }
    refuseUnless("set", "ALTER TABLE ... ");
    return new Definition.SetOptions(options());
  }

  private Map<String, String> withOptions() {
    return tokens.accept("with") ? options() : Map.of();
  }

  Map<String, String> options() {
    Map<String, String> options = new LinkedHashMap<>();
    for (Map.Entry<String, String> option : tokens.inParentheses(this::option)) {
      if (options.put(option.getKey(), option.getValue()) != null) {
        throw Errors.invalid("option \"" + option.getKey() + "\" specified more than once");
      }
    }
    return options;
  }

  private Map.Entry<String, String> option() {
    String name = tokens.name().text();
    tokens.expect("=");
    tokens.accept("interval");
    return Map.entry(name, tokens.value());
  }

  private void refuseUnless(String wanted, String context) {
    Token next = tokens.peek(0);
    if (!tokens.accept(wanted)) {
      throw next.kind() == Token.Kind.WORD
          ? Errors.unsupported(context + next.inCapitals())
          : next.unexpected();
    }
  }
}
