package io.tallow.coordinator.procedures;

import io.tallow.coordinator.procedures.ChangeTables.Job;
import io.tallow.coordinator.procedures.ChangeTables.Prepared;
import io.tallow.coordinator.state.Catalog;
import io.tallow.coordinator.state.Change;
import io.tallow.model.AlterAction;
import io.tallow.model.SchemaChange;
import io.tallow.model.TableSchema;
import io.tallow.procedure.Outcome;
import java.util.List;
import java.util.function.BiFunction;

/**
 * The forms in which the steps of {@link ChangeTables} were stored before cluster version 5, where
 * each kind of statement had its own. They hold no logic: each turns back into a block of one.
 */
final class Version4Steps {
  private Version4Steps() {}

  interface Planning extends Task.First {
    SchemaChange request();

    @Override
    default Outcome<Task, Change> run(Context context) {
      return ChangeTables.plan(context, request());
    }
  }

  interface Awaiting extends Task.Reversible {
    Job job(Catalog catalog);

    @Override
    default Outcome<Task, Change> run(Context context) {
      return new ChangeTables.AwaitMarks(job(context.catalog())).run(context);
    }
  }

  interface Committing extends Task.Reversible {
    Job job(Catalog catalog);

    @Override
    default Outcome<Task, Change> run(Context context) {
      return new ChangeTables.Commit(job(context.catalog())).run(context);
    }
  }

  /** It goes on as {@link CreateTable}. */
  interface NewTable {
    record Plan(SchemaChange.CreateTable request) implements Planning {}
  }

  interface AlterTable {
    record Plan(SchemaChange.AlterTable request) implements Planning {}

    record AwaitMarks(long tableId, List<AlterAction> actions) implements Awaiting {
      @Override
      public Job job(Catalog catalog) {
        return jobOf(catalog, tableId, actions);
      }

      @Override
      public Task rollback() {
        return new AlterTable.Rollback(tableId);
      }
    }

    record Commit(long tableId, List<AlterAction> actions) implements Committing {
      @Override
      public Job job(Catalog catalog) {
        return jobOf(catalog, tableId, actions);
      }

      @Override
      public Task rollback() {
        return new AlterTable.Rollback(tableId);
      }
    }

    record Publish(long tableId) implements Task.Final {
      @Override
      public Outcome<Task, Change> run(Context context) {
        return new ChangeTables.Publish(List.of(tableId)).run(context);
      }
    }

    record Rollback(long tableId) implements Task.Final {
      @Override
      public Outcome<Task, Change> run(Context context) {
        return new ChangeTables.Rollback(List.of(tableId), List.of(), List.of()).run(context);
      }
    }

    private static Job jobOf(Catalog catalog, long tableId, List<AlterAction> actions) {
      return onTable(
          catalog,
          tableId,
          List.of(),
          (database, table) -> new SchemaChange.AlterTable(database, table, actions, false));
    }
  }

  interface TruncateTable {
    record Plan(SchemaChange.TruncateTable request) implements Planning {}

    record AwaitMarks(Swap swap) implements Awaiting {
      @Override
      public Job job(Catalog catalog) {
        return jobOf(catalog, swap);
      }

      @Override
      public Task rollback() {
        return new TruncateTable.Rollback(swap);
      }
    }

    record Commit(Swap swap) implements Committing {
      @Override
      public Job job(Catalog catalog) {
        return jobOf(catalog, swap);
      }

      @Override
      public Task rollback() {
        return new TruncateTable.Rollback(swap);
      }
    }

    record Rollback(Swap swap) implements Task.Final {
      @Override
      public Outcome<Task, Change> run(Context context) {
        return new ChangeTables.Rollback(List.of(swap.tableId()), swap.prepared(), List.of())
            .run(context);
      }
    }

    /** The table, and the ids of its new regions. */
    record Swap(long tableId, long firstId, int count, boolean purge) {
      List<Prepared> prepared() {
        return List.of(new Prepared(tableId, tableId, firstId, count));
      }
    }

    private static Job jobOf(Catalog catalog, Swap swap) {
      return onTable(
          catalog,
          swap.tableId(),
          swap.prepared(),
          (database, table) -> new SchemaChange.TruncateTable(database, table, swap.purge()));
    }
  }

  /** Its plan has refused it if a view stood in the way, so it can cascade from then on. */
  interface DropTable {
    record Plan(SchemaChange.DropTable request) implements Planning {}

    record AwaitMarks(long tableId, boolean purge) implements Awaiting {
      @Override
      public Job job(Catalog catalog) {
        return jobOf(catalog, tableId, purge);
      }

      @Override
      public Task rollback() {
        return new AlterTable.Rollback(tableId);
      }
    }

    record Commit(long tableId, boolean purge) implements Committing {
      @Override
      public Job job(Catalog catalog) {
        return jobOf(catalog, tableId, purge);
      }

      @Override
      public Task rollback() {
        return new AlterTable.Rollback(tableId);
      }
    }

    private static Job jobOf(Catalog catalog, long tableId, boolean purge) {
      return onTable(
          catalog,
          tableId,
          List.of(),
          (database, table) -> new SchemaChange.DropTable(database, table, false, true, purge));
    }
  }

  interface ChangeView {
    record Plan(SchemaChange request) implements Planning {}

    record AwaitMarks(long witnessId, SchemaChange request) implements Awaiting {
      @Override
      public Job job(Catalog catalog) {
        return jobOf(witnessId, request);
      }

      @Override
      public Task rollback() {
        return new AlterTable.Rollback(witnessId);
      }
    }

    record Commit(long witnessId, SchemaChange request) implements Committing {
      @Override
      public Job job(Catalog catalog) {
        return jobOf(witnessId, request);
      }

      @Override
      public Task rollback() {
        return new AlterTable.Rollback(witnessId);
      }
    }

    private static Job jobOf(long witnessId, SchemaChange request) {
      return new Job(SchemaChange.Block.of(request), List.of(witnessId), List.of(), List.of());
    }
  }

  private static Job onTable(
      Catalog catalog,
      long tableId,
      List<Prepared> prepared,
      BiFunction<String, String, SchemaChange> byNames) {
    TableSchema table = catalog.table(tableId).schema();
    SchemaChange change = byNames.apply(catalog.database(table.databaseId()).name(), table.name());
    return new Job(SchemaChange.Block.of(change), List.of(tableId), prepared, List.of());
  }
}
