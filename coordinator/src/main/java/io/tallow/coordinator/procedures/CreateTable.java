package io.tallow.coordinator.procedures;

import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.Table;
import io.tallow.model.KeyRange;
import io.tallow.model.SchemaChange;
import io.tallow.model.SeenTable;
import io.tallow.model.TableSchema;
import io.tallow.model.draft.SchemaEditor;
import io.tallow.model.version.Since;
import io.tallow.procedure.Outcome;
import io.tallow.wire.CatalogBytes;
import io.tallow.wire.Probe;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Creates one table by itself: its regions open while it is hidden, and one entry then shows it.
 */
sealed interface CreateTable extends Task {
  /**
   * Makes a staged table, or gives it the columns that its block has come to. Only that block uses
   * it, and waits meanwhile, so it needs no mark.
   */
  @Since(5)
  record Stage(SchemaChange.StageTable request) implements CreateTable, First {
    @Override
    public String name() {
      return "plan";
    }

    @Override
    public Outcome<Task, Change> run(Context context) {
      long databaseId = context.catalog().database(request.database()).id();
      // A staged table gets its rollups when the block commits.
      TableSchema wanted = request.definition().withRollups(List.of());
      Table present = context.catalog().findTable(databaseId, wanted.name());
      if (present == null && request.hasRows()) {
        throw SeenTable.conflict(
            "the transaction's rows were discarded while their gateway was out of reach");
      }
      if (present == null) {
        return prepare(
            context, SchemaEditor.transplant(wanted, context.state().nextId(), databaseId));
      }
      TableSchema old = present.schema();
      long now = context.expiryTime();
      if (now == Probe.UNKNOWN_TIME && wanted.ttlNanos() != old.ttlNanos()) {
        return context.waitForTime();
      }
      TableSchema next =
          SchemaEditor.successor(
              old,
              wanted.withExpiry(wanted.ttlNanos(), old.expiredBefore()),
              TtlChange.of(context, old, context.expiryIn(databaseId)),
              Set.of());
      context.room().require(databaseId, CatalogBytes.of(next) - CatalogBytes.of(old));
      return next.version() == old.version()
          ? context.done()
          : context.next(
              new ChangeTables.Publish(List.of(old.id())), new Change.TableAltered(next));
    }

    private Outcome<Task, Change> prepare(Context context, TableSchema table) {
      long databaseId = table.databaseId();
      CatalogLimits.checkCount(
          "tables in a database",
          context.catalog().countTablesOf(databaseId) + 1L,
          CatalogLimits.TABLES);
      List<KeyRange> ranges = NewRegions.rangesOfNewTable(context, databaseId, request.regions());
      List<Change> removals =
          new KeptCopies(context, databaseId)
              .makeRoom(CatalogBytes.of(table) + (long) ranges.size() * CatalogBytes.REGION);
      if (!removals.isEmpty()) {
        return context.next(this, removals);
      }
      return NewRegions.prepare(
          context,
          table,
          ranges,
          table.id() + 1,
          regions -> {
            List<Change> changes = new ArrayList<>(List.of(new Change.TablePrepared(table)));
            changes.addAll(regions);
            return context.next(new AwaitRegions(table.id()), changes);
          });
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

  /** The changes that make a hidden table and its regions visible. */
  static List<Change> show(Context context, long tableId) {
    List<Change> changes = new ArrayList<>(List.of(new Change.TableShown(tableId)));
    context.regions().ofTable(tableId).forEach(r -> changes.add(new Change.RegionShown(r.id())));
    return changes;
  }
}
