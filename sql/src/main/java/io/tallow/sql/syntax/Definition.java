package io.tallow.sql.syntax;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A statement that changes the catalog. Options are kept as text, by their lower-case names. */
public sealed interface Definition extends Statement {
  /** A change to one table or view, which can wait for the commit of a block. */
  sealed interface InBlock extends Definition {
    TableName name();
  }

  record CreateDatabase(Name name, Map<String, String> options, boolean ifNotExists)
      implements Definition {}

  record AlterDatabase(Name name, Map<String, String> options) implements Definition {}

  record DropDatabase(Name name, boolean ifExists) implements Definition {}

  record CreateTable(
      TableName name,
      List<NewColumn> columns,
      List<Name> key,
      Map<String, String> options,
      boolean ifNotExists)
      implements InBlock {}

  record AlterTable(TableName name, List<Action> actions, boolean ifExists) implements InBlock {}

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

  /** ALTER MATERIALIZED VIEW, or REFRESH if it has no actions. */
  record AlterRollup(AlterTable alter) implements InBlock {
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

  record NewColumn(Name name, TypeName type, boolean isTag, boolean notNull) {}

  /** One part of ALTER TABLE. */
  sealed interface Action {}

  record AddColumn(NewColumn column, boolean ifNotExists) implements Action {}

  record DropColumn(Name column, boolean ifExists, boolean cascade) implements Action {}

  record RenameColumn(Name column, Name newName) implements Action {}

  record SetType(Name column, TypeName type) implements Action {}

  record SetComment(Name column, @Nullable String comment) implements Action {}

  record RenameTable(Name newName) implements Action {}

  record SetOptions(Map<String, String> options) implements Action {}
}
