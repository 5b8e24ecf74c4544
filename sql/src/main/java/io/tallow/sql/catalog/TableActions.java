package io.tallow.sql.catalog;

import static java.util.Objects.requireNonNullElse;

import io.tallow.model.AlterAction;
import io.tallow.model.Column;
import io.tallow.model.ColumnDefinition;
import io.tallow.model.ColumnRole;
import io.tallow.model.Declaration;
import io.tallow.model.ErrorCode;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.sql.syntax.Definition;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.Syntax;
import io.tallow.sql.syntax.TypeName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Resolves the names in the actions of one ALTER TABLE. */
final class TableActions {
  private final @Nullable TableSchema table;
  private final NewColumns binder;
  private final LongSupplier defaultTtl;
  private final Predicate<String> isNameTaken;

  /** The columns as the statement's next action will find them. */
  private final ColumnNames columns = new ColumnNames();

  /** Those that the statement has added, or given another name or type. */
  private final Map<String, @Nullable Column> changed = new HashMap<>();

  /** The table is null if it is not known. {@code isNameTaken} is asked about new indexes. */
  TableActions(
      @Nullable TableSchema table,
      NewColumns binder,
      LongSupplier defaultTtl,
      Predicate<String> isNameTaken) {
    this.table = table;
    this.binder = binder;
    this.defaultTtl = defaultTtl;
    this.isNameTaken = isNameTaken;
    if (table != null) {
      table.visibleColumns().forEach(column -> columns.add(column.name()));
    }
  }

  List<AlterAction> bind(List<Definition.Action> written) {
    List<AlterAction> actions = new ArrayList<>();
    written.forEach(action -> bind(action, actions::add));
    return actions;
  }

  private void bind(Definition.Action action, Consumer<AlterAction> out) {
    switch (action) {
      case Definition.AddColumn add -> addColumn(add, out);
      case Definition.DropColumn drop ->
          out.accept(
              new AlterAction.DropColumn(
                  remove(new Name(drop.column().text(), true)), drop.ifExists(), drop.cascade()));
      case Definition.RenameColumn(Name column, Name newName) -> {
        changed.put(newName.text(), known(column));
        out.accept(new AlterAction.RenameColumn(remove(column), newName.text()));
        columns.add(newName.text());
      }
      case Definition.RenameTable(Name newName) ->
          out.accept(new AlterAction.RenameTable(newName.text()));
      case Definition.SetComment(Name column, String comment) ->
          out.accept(new AlterAction.SetComment(column == null ? null : exact(column), comment));
      case Definition.SetType(Name column, TypeName type) -> {
        ColumnDefinition field = NewColumns.ofType(exact(column), type);
        Column known = known(column);
        ColumnDefinition wider =
            known == null || known.role() == ColumnRole.FIELD ? field : field.inKey();
        changed.put(wider.name(), wider.withId(0));
        out.accept(new AlterAction.WidenColumn(wider));
      }
      case Definition.SetDefault(Name column, Syntax value) -> {
        Column known = known(column);
        out.accept(
            new AlterAction.SetDefault(
                exact(column),
                value == null || known == null ? null : binder.defaults().bind(value, known)));
      }
      case Definition.SetNotNull(Name column, boolean notNull) ->
          out.accept(new AlterAction.SetNotNull(exact(column), notNull));
      case Definition.RestartSerial(Name column, long next) ->
          out.accept(new AlterAction.RestartSerial(exact(column), next));
      case Definition.AddPrimaryKey(Name name, List<Name> key) -> {
        out.accept(new AlterAction.AddPrimaryKey(key.stream().map(this::exact).toList()));
        if (name != null) {
          out.accept(new AlterAction.NameKey(name.text()));
        }
      }
      case Definition.AddIndex index -> addIndex(index, out);
      case Definition.DropConstraint(Name name, boolean ifExists) ->
          out.accept(new AlterAction.DropIndex(name.text(), ifExists));
      case Definition.SetOptions set -> {
        Options options = new Options(set.options());
        out.accept(options.ttl(defaultTtl));
        options.refuseOthers("ttl");
      }
    }
  }

  /** As in PostgreSQL, the rows that exist get the statement's time for a default of now(). */
  private void addColumn(Definition.AddColumn add, Consumer<AlterAction> out) {
    boolean exists = columns.find(add.column().name()) != null;
    String name = exact(add.column().name());
    columns.add(name);
    ColumnDefinition field = binder.field(name, add.column());
    ColumnDefinition column = add.column().isTag() ? field.inKey() : field;
    if (column.role() == ColumnRole.TIME) {
      throw NewTable.invalid("only a text or an integer column can be added as a tag");
    }
    Declaration declared = column.declaration();
    if (!exists) {
      changed.put(name, column.withId(0));
    }
    if (exists || !declared.hasDefault(Declaration.Default.Kind.NOW)) {
      out.accept(new AlterAction.AddColumn(column, add.ifNotExists()));
    } else {
      out.accept(
          new AlterAction.AddColumn(
              column.withDeclaration(
                  declared.withDefault(binder.defaults().present(column.withId(0)))),
              false));
      out.accept(new AlterAction.SetDefault(name, declared.byDefault()));
    }
  }

  private void addIndex(Definition.AddIndex index, Consumer<AlterAction> out) {
    String name = index.index() == null ? null : index.index().text();
    if (name == null || !isNameTaken.test(name)) {
      out.accept(
          new AlterAction.AddIndex(
              name,
              index.columns().stream().map(this::exact).toList(),
              index.unique(),
              index.constraint()));
    } else if (!index.ifNotExists()) {
      throw new TallowException(
          ErrorCode.DUPLICATE_TABLE, "relation \"" + name + "\" already exists");
    }
  }

  private @Nullable Column known(Name written) {
    String name = exact(written);
    return changed.getOrDefault(name, table == null ? null : table.column(name));
  }

  private String remove(Name written) {
    String name = exact(written);
    columns.remove(name);
    return name;
  }

  /** A new name that already means something must clash with it. In lower case it would hide it. */
  private String exact(Name written) {
    return requireNonNullElse(columns.find(written), written.text());
  }
}
