package io.tallow.coordinator.procedures;

import io.tallow.coordinator.state.Change;
import io.tallow.model.SchemaChange;
import io.tallow.procedure.Outcome;
import java.util.List;

/**
 * Forgets what is kept under a name. Disk nodes delete the data once they find that no region has
 * it.
 */
record PurgeTable(SchemaChange.PurgeTable request) implements Task.First {
  @Override
  public String name() {
    return "plan";
  }

  @Override
  public Outcome<Task, Change> run(Context context) {
    List<Change> removals =
        new DroppedTables(context, context.catalog().database(request.database()).id())
            .purge(request.table());
    if (removals.isEmpty()) {
      throw DroppedTables.none(request.table());
    }
    return context.done(removals);
  }
}
