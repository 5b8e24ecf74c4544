package io.tallow.sql.parse;

import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.ValueText;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.syntax.Definition;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.Query;
import io.tallow.sql.syntax.Syntax;
import io.tallow.sql.syntax.TableName;
import io.tallow.sql.syntax.TypeName;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The columns and constraints of CREATE TABLE, and the actions of ALTER TABLE. */
final class TableParser {
  private static final Set<String> REFUSED =
      Keywords.words("check references foreign generated collate deferrable");

  private final Tokens tokens;

  /** A constraint that follows a column comes here, as if it had been written by itself. */
  private final List<Definition.Action> actions = new ArrayList<>();

  TableParser(Tokens tokens) {
    this.tokens = tokens;
  }

  Definition createTable() {
    boolean ifNotExists = tokens.accept("if", "not", "exists");
    TableName name = tokens.tableName();
    if (!tokens.peek(0).is("(") || tokens.peek(2).is(",") || tokens.peek(2).is(")")) {
      return createTableAs(name, ifNotExists);
    }
    tokens.expect("(");
    List<Definition.Element> elements = new ArrayList<>();
    do {
      if (tokens.accept("like")) {
        elements.add(like());
      } else if (!acceptConstraint(null)) {
        elements.add(column());
      }
    } while (tokens.accept(","));
    tokens.expect(")");
    return new Definition.CreateTable(
        name, elements, actions, new OptionParser(tokens).withOptions(), ifNotExists);
  }

  private Definition createTableAs(TableName name, boolean ifNotExists) {
    List<Name> columns = tokens.namesInParentheses();
    Map<String, String> options = new OptionParser(tokens).withOptions();
    tokens.refuseUnless("as", "CREATE TABLE ... ");
    Query query = Parser.query(tokens);
    boolean withData = tokens.accept("with", "data") || !tokens.accept("with", "no", "data");
    return new Definition.CreateTableAs(name, columns, options, query, withData, ifNotExists);
  }

  private Definition.Like like() {
    TableName source = tokens.tableName();
    Set<String> all =
        Keywords.words(
            "comments compression constraints defaults generated identity indexes statistics storage");
    Set<String> including = new HashSet<>();
    while (tokens.peek(0).is("including") || tokens.peek(0).is("excluding")) {
      boolean includes = tokens.take().is("including");
      Token what = tokens.take();
      if (!what.is("all") && !what.isWordIn(all)) {
        throw what.unexpected();
      }
      Set<String> words = what.is("all") ? all : Set.of(what.text());
      var _ = includes ? including.addAll(words) : including.removeAll(words);
    }
    return new Definition.Like(source, including);
  }

  /** Takes PRIMARY KEY or UNIQUE: for a column if one is given, and else with its own list. */
  private boolean acceptConstraint(@Nullable Name column) {
    Name name = tokens.accept("constraint") ? tokens.name() : null;
    Supplier<List<Name>> columns =
        () -> column == null ? tokens.inParentheses(tokens::name) : List.of(column);
    if (tokens.accept("primary", "key")) {
      return actions.add(new Definition.AddPrimaryKey(name, columns.get()));
    }
    if (tokens.accept("unique")) {
      return actions.add(new Definition.AddIndex(name, columns.get(), true, true, false));
    }
    if (tokens.peek(0).isWordIn(REFUSED)) {
      throw Errors.unsupported(tokens.peek(0).inCapitals() + " in a table definition");
    }
    if (name != null && column == null) {
      throw tokens.peek(0).unexpected();
    }
    // PostgreSQL ignores the name of a NOT NULL or a default too.
    return name != null;
  }

  private Definition.NewColumn column() {
    Name name = tokens.name();
    TypeName written = TypeNames.expect(tokens);
    if (written.array()) {
      throw Errors.unsupported("an array column");
    }
    TypeName type =
        switch (written.name()) {
          case "smallserial", "serial2" -> TypeName.of("int2");
          case "serial", "serial4" -> TypeName.of("int4");
          case "bigserial", "serial8" -> TypeName.of("int8");
          default -> written;
        };
    boolean isSerial = !type.equals(written);
    boolean isTag = false;
    boolean notNull = false;
    Syntax byDefault = null;
    while (true) {
      if (tokens.accept("tag")) {
        isTag = true;
      } else if (tokens.accept("not", "null")) {
        notNull = true;
      } else if (tokens.accept("generated", "by", "default", "as", "identity")) {
        isSerial = true;
      } else if (byDefault == null && tokens.accept("default")) {

        byDefault = new QueryParser(tokens).expressions().parse();
      } else if (!tokens.accept("null") && !acceptConstraint(name)) {
        break;
      }
    }
    if (isSerial && byDefault != null) {
      throw Errors.syntax("multiple default values specified for column " + name);
    }
    return new Definition.NewColumn(name, type, isTag, notNull || isSerial, byDefault, isSerial);
  }

  List<Definition.Action> actions() {
    do {
      int position = actions.size();
      if (!tokens.accept("add")) {
        actions.add(action());
      } else if (tokens.accept("column") || !acceptConstraint(null)) {
        boolean ifNotExists = tokens.accept("if", "not", "exists");
        var added = new Definition.AddColumn(column(), ifNotExists);
        if (ifNotExists && actions.size() > position) {
          throw Errors.unsupported("UNIQUE or PRIMARY KEY in ADD COLUMN IF NOT EXISTS");
        }
        actions.add(position, added);
      }
    } while (tokens.accept(","));
    return actions;
  }

  private Definition.Action action() {
    if (tokens.accept("drop")) {
      boolean isConstraint = !tokens.accept("column") && tokens.accept("constraint");
      boolean ifExists = tokens.accept("if", "exists");
      Name name = tokens.name();
      boolean cascade = tokens.cascade();
      return isConstraint
          ? new Definition.DropConstraint(name, ifExists)
          : new Definition.DropColumn(name, ifExists, cascade);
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
      return alterColumn(tokens.name());
    }
    tokens.refuseUnless("set", "ALTER TABLE ... ");
    return new Definition.SetOptions(new OptionParser(tokens).options());
  }

  private Definition.Action alterColumn(Name column) {
    if (tokens.accept("set", "default")) {
      return new Definition.SetDefault(column, new QueryParser(tokens).expressions().parse());
    }
    if (tokens.accept("drop", "default")) {
      return new Definition.SetDefault(column, null);
    }
    boolean notNull = tokens.accept("set", "not", "null");
    if (notNull || tokens.accept("drop", "not", "null")) {
      return new Definition.SetNotNull(column, notNull);
    }
    if (tokens.accept("restart")) {
      tokens.accept("with");
      Constant next = ValueText.parse(ValueType.BIGINT, tokens.value(), ZoneOffset.UTC);
      return new Definition.RestartSerial(column, next.asLong());
    }
    tokens.accept("set", "data");
    tokens.refuseUnless("type", "ALTER COLUMN ... ");
    TypeName type = TypeNames.expect(tokens);
    Syntax itself = new Syntax.ColumnName(null, column);
    if (tokens.accept("using")
        && !List.of(itself, new Syntax.Cast(itself, type))
            .contains(new QueryParser(tokens).expressions().parse())) {
      throw Errors.unsupported("USING with anything but a cast of the column to its new type");
    }
    return new Definition.SetType(column, type);
  }
}
