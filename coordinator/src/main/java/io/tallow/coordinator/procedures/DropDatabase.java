package io.tallow.coordinator.procedures;

import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.Region;
import io.tallow.model.SchemaChange;
import io.tallow.procedure.Outcome;
import io.tallow.wire.RegionSpec;
import java.util.List;

/** Drops a database and all its tables at once, in the way that {@link DropTable} drops one. */
sealed interface DropDatabase extends Task {
  record Plan(SchemaChange.DropDatabase request) implements DropDatabase, First {
    @Override
    public boolean purges() {
      return true;
    }

    @Override
    public Outcome<Task, Change> run(Context context) {
      if (request.ifExists() && context.catalog().findDatabase(request.database()) == null) {
        return context.done();
      }
      long id = context.catalog().database(request.database()).id();
      return context.next(new AwaitMarks(id), markAll(context, id, RegionSpec.Mark.FULL));
    }
  }

  record AwaitMarks(long databaseId) implements DropDatabase, Reversible {
    @Override
    public Outcome<Task, Change> run(Context context) {
      List<Region> regions = context.state().regionsOf(databaseId);
      return context.whenInformed(regions, () -> context.next(new Commit(databaseId)));
    }

    @Override
    public Task rollback() {
      return new Rollback(databaseId);
    }
  }

  record Commit(long databaseId) implements DropDatabase, Reversible {
    @Override
    public Outcome<Task, Change> run(Context context) {
      return context
          .cuts()
          .beforeChangingAll(
              databaseId, () -> context.done(new Change.DatabaseRemoved(databaseId)));
    }

    @Override
    public Task rollback() {
      return new Rollback(databaseId);
    }
  }

  record Rollback(long databaseId) implements DropDatabase, Final {
    @Override
    public Outcome<Task, Change> run(Context context) {
      return context.done(markAll(context, databaseId, RegionSpec.Mark.NONE));
    }
  }

  private static List<Change> markAll(Context context, long databaseId, RegionSpec.Mark mark) {
    return context.catalog().tablesOf(databaseId).stream()
        .<Change>map(table -> new Change.TableMarked(table.id(), mark))
        .toList();
  }
}
