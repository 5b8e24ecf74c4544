package io.tallow.coordinator.procedures;

import io.tallow.coordinator.state.Change;
import io.tallow.model.Database;
import io.tallow.model.KeyRange;
import io.tallow.model.SchemaChange;
import io.tallow.model.TableSchema;
import io.tallow.procedure.Outcome;
import io.tallow.wire.CatalogBytes;
import io.tallow.wire.Role;
import java.util.ArrayList;
import java.util.List;

/** Creates a table: its regions open while it is hidden, and one entry then shows it. */
sealed interface CreateTable extends Task {
  /** A larger table splits as it grows, or states its own count. */
  int MOST_DEFAULT_REGIONS = 4;

  record Plan(SchemaChange.CreateTable request) implements CreateTable, First {
    @Override
    public Outcome<Task, Change> run(Context context) {
      Database database = context.catalog().database(request.database());
      if (context.catalog().findTable(database.id(), request.table()) == null) {
        return prepare(context, database, request);
      }
      if (request.ifNotExists()) {
        return context.done();
      }
      throw SchemaChanges.duplicateTable(request.table());
    }
  }

  record AwaitRegions(long tableId) implements CreateTable, Reversible {
    @Override
    public Outcome<Task, Change> run(Context context) {
      return context.whenConfirmed(
          context.regions().ofTable(tableId), () -> context.next(new Commit(tableId)));
    }

    @Override
    public Task rollback() {
      return new Rollback(tableId);
    }
  }

  record Commit(long tableId) implements CreateTable, Reversible {
    @Override
    public Outcome<Task, Change> run(Context context) {
      return context.done(show(context, tableId));
    }

    @Override
    public Task rollback() {
      return new Rollback(tableId);
    }
  }

  record Rollback(long tableId) implements CreateTable, Final {
    @Override
    public Outcome<Task, Change> run(Context context) {
      return context.done(new Change.TableRemoved(tableId));
    }
  }

  static Outcome<Task, Change> prepare(
      Context context, Database database, SchemaChange.CreateTable request) {
    int tables = context.catalog().countTablesOf(database.id());
    CatalogLimits.checkCount("tables in a database", tables + 1L, CatalogLimits.TABLES);
    CatalogLimits.checkNotNegative("regions", request.regions());
    CatalogLimits.checkCount("regions in a table", request.regions(), CatalogLimits.REGIONS);
    TableSchema schema = SchemaEditor.create(context.state().nextId(), database.id(), request);
    int count = request.regions() > 0 ? request.regions() : defaultRegions(context, database);
    context
        .room()
        .require(database.id(), CatalogBytes.of(schema) + (long) count * CatalogBytes.REGION);
    return NewRegions.prepare(
        context,
        schema,
        KeyRange.evenly(count),
        schema.id() + 1,
        regions -> {
          List<Change> changes = new ArrayList<>(List.of(new Change.TablePrepared(schema)));
          changes.addAll(regions);
          return context.next(new AwaitRegions(schema.id()), changes);
        });
  }

  /** The changes that make a hidden table and its regions visible. */
  static List<Change> show(Context context, long tableId) {
    List<Change> changes = new ArrayList<>(List.of(new Change.TableShown(tableId)));
    context.regions().ofTable(tableId).forEach(r -> changes.add(new Change.RegionShown(r.id())));
    return changes;
  }

  private static int defaultRegions(Context context, Database database) {
    if (database.options().regions() > 0) {
      return database.options().regions();
    }
    if (context.config().defaultRegions() > 0) {
      return context.config().defaultRegions();
    }
    // A power of two, so that the ranges of tables made at different cluster sizes still nest.
    int nodes = context.state().nodes(Role.STORAGE).size();
    return Integer.highestOneBit(Math.clamp(nodes, 1, MOST_DEFAULT_REGIONS));
  }
}
