package io.tallow.coordinator.procedures;

import io.tallow.coordinator.state.Change;
import io.tallow.model.Database;
import io.tallow.model.ErrorCode;
import io.tallow.model.SchemaChange;
import io.tallow.model.TallowException;
import io.tallow.procedure.Outcome;
import io.tallow.wire.CatalogBytes;

/** Creates a database. No region is involved, so one step does it. */
sealed interface CreateDatabase extends Task {
  record Plan(SchemaChange.CreateDatabase request) implements CreateDatabase, First {
    @Override
    public Outcome<Task, Change> run(Context context) {
      if (request.ifNotExists() && context.catalog().findDatabase(request.database()) != null) {
        return context.done();
      }
      return context.done(
          new Change.DatabaseSet(define(context, request.database(), request.options())));
    }
  }

  static TallowException taken(String name) {
    return new TallowException(
        ErrorCode.DUPLICATE_DATABASE, "database \"" + name + "\" already exists");
  }

  static Database define(Context context, String name, Database.Options options) {
    if (context.catalog().findDatabase(name) != null) {
      throw taken(name);
    }
    if (name.equals("system")) {
      throw new TallowException(ErrorCode.INVALID_DEFINITION, "the name \"system\" is reserved");
    }
    CatalogLimits.checkName("database", name);
    CatalogLimits.check(options);
    CatalogLimits.checkCount(
        "databases", context.catalog().databases().size() + 1L, CatalogLimits.DATABASES);
    var database = new Database(context.state().nextId(), name, options);
    context.room().requireInAll(CatalogBytes.of(database));
    return database;
  }
}
