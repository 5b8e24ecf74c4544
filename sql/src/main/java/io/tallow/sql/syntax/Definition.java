package io.tallow.sql.syntax;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A statement that changes the catalog. Options are kept as text, by their lower-case names. */
public sealed interface Definition extends Statement {
  /**
   * Whether it is drafted as a block even by itself. That is so if it makes several changes, or if
   * the gateway must read other definitions or stored rows for it.
   */
  default boolean needsBlock() {
    return switch (this) {
      case CreateTableAs _, DropIndex _, Several _ -> true;
      case CreateTable create -> create.elements().stream().anyMatch(Like.class::isInstance);
      case AlterTable alter ->
          alter.actions().stream()
              .anyMatch(action ->
                  switch (action) {
                    case AddColumn add ->
                        add.column().notNull() || add.column().byDefault() != null;
                    case SetDefault _, SetNotNull _, SetType _, RestartSerial _, AddIndex _ -> true;
                    default -> false;
                  });
      default -> false;
    };
  }

  /** A change to one table or view, which can wait for the commit of a block. */
  sealed interface InBlock extends Definition {
    TableName name();
  }

  record CreateDatabase(Name name, Map<String, String> options, boolean ifNotExists)
      implements Definition {}

  record AlterDatabase(Name name, Map<String, String> options) implements Definition {}

  record DropDatabase(Name name, boolean ifExists) implements Definition {}

  /** The constraints include those that were written after a column. */
  record CreateTable(
      TableName name,
      List<Element> elements,
      List<Action> constraints,
      Map<String, String> options,
      boolean ifNotExists)
      implements InBlock {}

  record CreateTableAs(
      TableName name,
      List<Name> columns,
      Map<String, String> options,
      Query query,
      boolean withData,
      boolean ifNotExists)
      implements InBlock {}

  /** CREATE INDEX and COMMENT are spelled otherwise, and have another {@code command}. */
  record AlterTable(TableName name, List<Action> actions, boolean ifExists, String command)
      implements InBlock {
    public AlterTable(TableName name, List<Action> actions, boolean ifExists) {
      this(name, actions, ifExists, "ALTER TABLE");
    }
  }

  /** A DROP or a TRUNCATE that names several tables. */
  record Several(List<InBlock> parts) implements InBlock {
    @Override
    public TableName name() {
      return parts.getFirst().name();
    }
  }

  record DropIndex(TableName name, boolean ifExists) implements InBlock {}

  /** CREATE SCHEMA IF NOT EXISTS public, which has nothing to do. */
  record EnsureSchema(TableName name) implements InBlock {}

  record TruncateTable(TableName name, boolean purge) implements InBlock {}

  record UndropTable(TableName name, @Nullable Name newName) implements Definition {}

  record PurgeTable(TableName name) implements Definition {}

  record DropTable(TableName name, boolean ifExists, boolean cascade, boolean purge)
      implements InBlock {}

  /** The text is that of the query. */
  record CreateView(
      TableName name,
      List<Name> columns,
      Query query,
      String text,
      boolean orReplace,
      @Nullable Materialized materialized)
      implements InBlock {
    public CreateView(
        TableName name, List<Name> columns, Query query, String text, boolean orReplace) {
      this(name, columns, query, text, orReplace, null);
    }
  }

  record Materialized(Map<String, String> options, boolean ifNotExists) {}

  /** ALTER VIEW or ALTER MATERIALIZED VIEW, or REFRESH if it has no actions. */
  record AlterView(AlterTable alter, boolean materialized) implements InBlock {
    @Override
    public TableName name() {
      return alter.name();
    }
  }

  record DropView(TableName name, boolean ifExists, boolean cascade, boolean materialized)
      implements InBlock {
    public DropView(TableName name, boolean ifExists, boolean cascade) {
      this(name, ifExists, cascade, false);
    }
  }

  /**
   * The text is that of the query.
   *
   * @param key null if the statement names none
   */
  record CreateAlert(
      TableName name,
      String every,
      @Nullable String lasting,
      @Nullable List<Name> key,
      Query query,
      String text,
      boolean orReplace)
      implements Definition {}

  record AlterAlert(TableName name, boolean paused) implements Definition {}

  record DropAlert(TableName name, boolean ifExists) implements Definition {}

  /** What gives a new table columns. */
  sealed interface Element {}

  record NewColumn(
      Name name,
      TypeName type,
      boolean isTag,
      boolean notNull,
      @Nullable Syntax byDefault,
      boolean isSerial)
      implements Element {}

  /** The words are those after INCLUDING, with ALL spelled out. */
  record Like(TableName source, Set<String> including) implements Element {}

  /** One part of ALTER TABLE. */
  sealed interface Action {}

  record AddColumn(NewColumn column, boolean ifNotExists) implements Action {}

  record DropColumn(Name column, boolean ifExists, boolean cascade) implements Action {}

  record RenameColumn(Name column, Name newName) implements Action {}

  record SetType(Name column, TypeName type) implements Action {}

  /** A null value drops the default. */
  record SetDefault(Name column, @Nullable Syntax value) implements Action {}

  record SetNotNull(Name column, boolean notNull) implements Action {}

  record RestartSerial(Name column, long next) implements Action {}

  record AddPrimaryKey(@Nullable Name constraint, List<Name> columns) implements Action {}

  record AddIndex(
      @Nullable Name index,
      List<Name> columns,
      boolean unique,
      boolean constraint,
      boolean ifNotExists)
      implements Action {}

  record DropConstraint(Name constraint, boolean ifExists) implements Action {}

  /** Without a column, it is the table's comment. */
  record SetComment(@Nullable Name column, @Nullable String comment) implements Action {}

  record RenameTable(Name newName) implements Action {}

  record SetOptions(Map<String, String> options) implements Action {}
}
