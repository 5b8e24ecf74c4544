package io.tallow.coordinator.procedures;

import static java.util.Objects.requireNonNullElse;

import io.tallow.coordinator.state.Catalog;
import io.tallow.coordinator.state.Table;
import io.tallow.model.AlterAction;
import io.tallow.model.ErrorCode;
import io.tallow.model.SchemaChange;
import io.tallow.model.TallowException;
import io.tallow.procedure.Submission;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Says which procedure carries out each schema change, and under which locks. */
public final class SchemaChanges {
  /** The steps at which an operator can hold schema changes. */
  public static final List<String> STEPS =
      List.of("plan", "await_marks", "await_regions", "commit", "publish", "rollback");

  public static final String DROP_DATABASE = "drop_database";

  private SchemaChanges() {}

  public static Submission<Task> submission(SchemaChange change) {
    return switch (change) {
      case SchemaChange.CreateDatabase c ->
          onDatabase("create_database", c, new CreateDatabase.Plan(c));
      case SchemaChange.AlterDatabase c ->
          onDatabase("alter_database", c, new AlterDatabase.Plan(c));
      case SchemaChange.DropDatabase c -> onDatabase(DROP_DATABASE, c, new DropDatabase.Plan(c));
      case SchemaChange.CreateTable c ->
          onTables("create_table", c, List.of(c.table()), new CreateTable.Plan(c));
      case SchemaChange.EnsureTable c ->
          onTables("ensure_table", c, List.of(c.table()), new EnsureTable.Plan(c));
      case SchemaChange.AlterTable c ->
          onTables("alter_table", c, namesIn(c), new AlterTable.Plan(c));
      case SchemaChange.TruncateTable c ->
          onTables("truncate_table", c, List.of(c.table()), new TruncateTable.Plan(c));
      case SchemaChange.DropTable c ->
          onTables("drop_table", c, List.of(c.table()), new DropTable.Plan(c));
      case SchemaChange.UndropTable c ->
          onTables(
              "undrop_table",
              c,
              List.of(c.table(), requireNonNullElse(c.newName(), c.table())),
              new UndropTable.Plan(c));
      case SchemaChange.PurgeTable c ->
          onTables("purge_table", c, List.of(c.table()), new PurgeTable(c));
      case SchemaChange.CreateView c -> onDatabase("create_view", c, new ChangeView.Plan(c));
      case SchemaChange.RefuseView c ->
          new Submission<>(
              "create_view",
              c.database(),
              c.database(),
              null,
              Locks.tables(c.database(), List.of()),
              new ChangeView.Plan(c));
      case SchemaChange.DropView c -> onDatabase("drop_view", c, new ChangeView.Plan(c));
    };
  }

  /** Finds a table, or throws the error that a user should see unless it may be missing. */
  static @Nullable Table find(Catalog catalog, String database, String name, boolean ifExists) {
    Table table = catalog.findTable(catalog.database(database).id(), name);
    if (table == null && !ifExists) {
      throw unknownTable(name);
    }
    if (table != null) {
      table.schema().requireTable();
    }
    return table;
  }

  static TallowException unknownTable(String name) {
    return new TallowException(ErrorCode.UNKNOWN_TABLE, "table \"" + name + "\" does not exist");
  }

  static TallowException duplicateTable(String name) {
    return new TallowException(ErrorCode.DUPLICATE_TABLE, "table \"" + name + "\" already exists");
  }

  private static List<String> namesIn(SchemaChange.AlterTable alter) {
    List<String> names = new ArrayList<>(List.of(alter.table()));
    for (AlterAction action : alter.actions()) {
      if (action instanceof AlterAction.RenameTable(String newName)) {
        names.add(newName);
      }
    }
    return names;
  }

  private static Submission<Task> onDatabase(String type, SchemaChange change, Task first) {
    String database = change.database();
    return new Submission<>(type, database, database, null, Locks.database(database), first);
  }

  private static Submission<Task> onTables(
      String type, SchemaChange change, List<String> tables, Task first) {
    String database = change.database();
    String subject = database + "." + tables.getFirst();
    return new Submission<>(type, subject, database, null, Locks.tables(database, tables), first);
  }
}
