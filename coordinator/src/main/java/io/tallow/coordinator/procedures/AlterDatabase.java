package io.tallow.coordinator.procedures;

import io.tallow.coordinator.state.Change;
import io.tallow.model.Database;
import io.tallow.model.SchemaChange;
import io.tallow.procedure.Outcome;

/** Changes some of a database's options. Only gateways and later schema changes read them. */
sealed interface AlterDatabase extends Task {
  record Plan(SchemaChange.AlterDatabase request) implements AlterDatabase, First {
    @Override
    public Outcome<Task, Change> run(Context context) {
      Database old = context.catalog().database(request.database());
      Database.Options options = request.changes().applyTo(old.options());
      CatalogLimits.check(options);
      return context.done(new Change.DatabaseSet(new Database(old.id(), old.name(), options)));
    }
  }
}
