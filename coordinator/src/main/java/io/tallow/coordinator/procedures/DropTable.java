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
 * request until it is closed (S6). Disk nodes delete the data once they find that no region has it.
 */
sealed interface DropTable extends Task {
  record Plan(SchemaChange.DropTable request) implements DropTable, First {
    @Override
    public Outcome<Task, Change> run(Context context) {
      Table table =
          SchemaChanges.find(
              context.catalog(), request.database(), request.table(), request.ifExists());
      if (table == null) {
        return context.done();
      }
      if (!request.cascade()) {
        Views views = new Views(context.catalog(), table.schema().databaseId());
        Views.requireNone(views.reading(request.table()), "table \"" + request.table() + "\"");
      }
      return context.next(
          new AwaitMarks(table.id()), new Change.TableMarked(table.id(), RegionSpec.Mark.FULL));
    }
  }

  record AwaitMarks(long tableId) implements DropTable, Reversible {
    @Override
    public Outcome<Task, Change> run(Context context) {
      return context.whenConfirmed(
          context.regions().ofTable(tableId), () -> context.next(new Commit(tableId)));
    }

    @Override
    public Task rollback() {
      return new AlterTable.Rollback(tableId);
    }
  }

  record Commit(long tableId) implements DropTable, Reversible {
    @Override
    public Outcome<Task, Change> run(Context context) {
      TableSchema table = context.catalog().table(tableId).schema();
      return context.done(
          new Views(context.catalog(), table.databaseId()).removalOf(List.of(table)));
    }

    @Override
    public Task rollback() {
      return new AlterTable.Rollback(tableId);
    }
  }
}
