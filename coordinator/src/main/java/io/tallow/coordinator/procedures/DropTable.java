package io.tallow.coordinator.procedures;

import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.Table;
import io.tallow.model.SchemaChange;
import io.tallow.model.TableSchema;
import io.tallow.procedure.Outcome;
import io.tallow.wire.RegionSpec;
import java.util.List;

/**
 * Drops a table. There is nothing to publish: a marked region asks the coordinator before each
 * request until it is closed (S6). Its regions are kept for a while, for {@link UndropTable}.
 */
sealed interface DropTable extends Task {
  record Plan(SchemaChange.DropTable request) implements DropTable, First {
    @Override
    public Outcome<Task, Change> run(Context context) {
      Table table =
          SchemaChanges.find(
              context.catalog(), request.database(), request.table(), request.ifExists());
      if (table == null) {
        long databaseId = context.catalog().database(request.database()).id();
        return request.purge()
            ? context.done(new DroppedTables(context, databaseId).purgeDropped(request.table()))
            : context.done();
      }
      if (!request.cascade()) {
        Views views = new Views(context.catalog(), table.schema().databaseId());
        Views.requireNone(views.reading(request.table()), "table \"" + request.table() + "\"");
      }
      new DroppedTables(context, table.schema().databaseId()).requireRoom(request.purge());
      return context.next(
          new AwaitMarks(table.id(), request.purge()),
          new Change.TableMarked(table.id(), RegionSpec.Mark.FULL));
    }
  }

  record AwaitMarks(long tableId, boolean purge) implements DropTable, Reversible {
    @Override
    public Outcome<Task, Change> run(Context context) {
      return context.whenInformed(
          context.regions().ofTable(tableId), () -> context.next(new Commit(tableId, purge)));
    }

    @Override
    public Task rollback() {
      return new AlterTable.Rollback(tableId);
    }
  }

  record Commit(long tableId, boolean purge) implements DropTable, Reversible {
    @Override
    public Outcome<Task, Change> run(Context context) {
      return context.cuts().beforeChanging(List.of(tableId), () -> commit(context));
    }

    private Outcome<Task, Change> commit(Context context) {
      TableSchema table = context.catalog().table(tableId).schema();
      List<Change> changes =
          new DroppedTables(context, table.databaseId()).takeRegions(table, false, purge);
      changes.addAll(new Views(context.catalog(), table.databaseId()).removalOf(List.of(table)));
      return context.done(changes);
    }

    @Override
    public Task rollback() {
      return new AlterTable.Rollback(tableId);
    }
  }
}
