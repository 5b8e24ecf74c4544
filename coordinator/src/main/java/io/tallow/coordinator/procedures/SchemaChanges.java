package io.tallow.coordinator.procedures;

import static java.util.Objects.requireNonNullElse;

import io.tallow.coordinator.state.ClusterState;
import io.tallow.model.AlterAction;
import io.tallow.model.Database;
import io.tallow.model.SchemaChange;
import io.tallow.procedure.Submission;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Says which procedure carries out each schema change, and under which locks. */
public final class SchemaChanges {
  /** The steps at which an operator can hold schema changes. */
  public static final List<String> STEPS =
      List.of("plan", "await_marks", "await_regions", "commit", "publish", "rollback");

  public static final String CREATE_TABLE = "create_table";
  public static final String DROP_DATABASE = "drop_database";

  private SchemaChanges() {}

  /**
   * For a client's change. Only the catalog tells that an ALTER names a materialized view, and so
   * changes that view's table.
   */
  public static Submission<Task> submission(SchemaChange change, ClusterState state) {
    Submission<Task> byNames = submission(change);
    Database database = state.catalog().findDatabase(change.database());
    boolean altersView =
        database != null
            && SchemaChange.Block.of(change).changes().stream()
                .filter(SchemaChange.AlterTable.class::isInstance)
                .flatMap(SchemaChanges::namesIn)
                .map(name -> state.catalog().findTable(database.id(), name))
                .anyMatch(table -> table != null && table.schema().isMaterialized());
    return altersView
        ? new Submission<>(
            byNames.type(),
            byNames.subject(),
            byNames.tenant(),
            null,
            Locks.database(change.database()),
            byNames.firstStep())
        : byNames;
  }

  public static Submission<Task> submission(SchemaChange change) {
    return switch (change) {
      case SchemaChange.CreateDatabase c ->
          onDatabase("create_database", c, new CreateDatabase.Plan(c));
      case SchemaChange.AlterDatabase c ->
          onDatabase("alter_database", c, new AlterDatabase.Plan(c));
      case SchemaChange.DropDatabase c -> onDatabase(DROP_DATABASE, c, new DropDatabase.Plan(c));
      case SchemaChange.EnsureTable c ->
          new Submission<>(
              "ensure_table",
              c.database() + "." + c.table(),
              c.database(),
              null,
              Locks.partOfTable(c.database(), c.table(), "columns"),
              new EnsureTable.Plan(c));
      case SchemaChange.StageTable c ->
          onTables("stage_table", c, List.of(c.definition().name()), new CreateTable.Stage(c));
      case SchemaChange.UndropTable c ->
          onTables(
              "undrop_table",
              c,
              List.of(c.table(), requireNonNullElse(c.newName(), c.table())),
              new UndropTable.Plan(c));
      case SchemaChange.PurgeTable c ->
          onTables("purge_table", c, List.of(c.table()), new PurgeTable(c));
      case SchemaChange.OfAlert c ->
          new Submission<>(
              switch (c) {
                case SchemaChange.CreateAlert _ -> "create_alert";
                case SchemaChange.AlterAlert _ -> "alter_alert";
                case SchemaChange.DropAlert _ -> "drop_alert";
              },
              c.database() + "." + c.name(),
              c.database(),
              null,
              Locks.alert(c.database(), c.name()),
              new ChangeAlert(c));
      default -> ofBlock(SchemaChange.Block.of(change));
    };
  }

  /** A view can depend on any table, so a block that changes one locks the whole database. */
  private static Submission<Task> ofBlock(SchemaChange.Block block) {
    List<SchemaChange> changes = block.changes();
    Task first = new ChangeTables.Plan(block);
    String type = typeOf(changes.size() == 1 ? changes.getFirst() : block);
    Stream<String> names =
        Stream.concat(
            changes.stream().flatMap(SchemaChanges::namesIn),
            block.allCopies().stream()
                .map(SchemaChange.Block.Copy::staged)
                .filter(Objects::nonNull));
    return changes.stream().anyMatch(SchemaChanges::changesView)
        ? onDatabase(type, block, first)
        : onTables(type, block, names.toList(), first);
  }

  private static boolean changesView(SchemaChange change) {
    return change instanceof SchemaChange.CreateView
        || change instanceof SchemaChange.DropView
        || change instanceof SchemaChange.RenameView;
  }

  private static String typeOf(SchemaChange change) {
    return switch (change) {
      case SchemaChange.CreateTable _ -> CREATE_TABLE;
      case SchemaChange.AlterTable _ -> "alter_table";
      case SchemaChange.TruncateTable _ -> "truncate_table";
      case SchemaChange.DropTable _ -> "drop_table";
      case SchemaChange.CreateView _ -> "create_view";
      case SchemaChange.RenameView _ -> "rename_view";
      case SchemaChange.DropView _ -> "drop_view";
      default -> "block";
    };
  }

  private static Stream<String> namesIn(SchemaChange change) {
    return switch (change) {
      case SchemaChange.CreateTable c -> Stream.of(c.table());
      case SchemaChange.TruncateTable c -> Stream.of(c.table());
      case SchemaChange.DropTable c -> Stream.of(c.table());
      case SchemaChange.PutRows c -> Stream.of(c.table());
      case SchemaChange.AdvanceSerial c -> Stream.of(c.table());
      case SchemaChange.RequireUnwritten c -> Stream.of(c.table());
      case SchemaChange.AttachRows c -> Stream.of(c.table(), c.staged());
      case SchemaChange.AlterTable c ->
          Stream.concat(
              Stream.of(c.table()),
              c.actions().stream()
                  .filter(AlterAction.RenameTable.class::isInstance)
                  .map(action -> ((AlterAction.RenameTable) action).newName()));
      default -> Stream.empty();
    };
  }

  private static Submission<Task> onDatabase(String type, SchemaChange change, Task first) {
    String database = change.database();
    return new Submission<>(type, database, database, null, Locks.database(database), first);
  }

  private static Submission<Task> onTables(
      String type, SchemaChange change, List<String> tables, Task first) {
    String database = change.database();
    String subject = tables.isEmpty() ? database : database + "." + tables.getFirst();
    return new Submission<>(type, subject, database, null, Locks.tables(database, tables), first);
  }
}
