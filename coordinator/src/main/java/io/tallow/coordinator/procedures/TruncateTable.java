package io.tallow.coordinator.procedures;

import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.state.Table;
import io.tallow.model.KeyRange;
import io.tallow.model.SchemaChange;
import io.tallow.model.TableChange;
import io.tallow.model.TableSchema;
import io.tallow.procedure.Outcome;
import io.tallow.wire.CatalogBytes;
import io.tallow.wire.RegionSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Empties a table by swapping in new regions, so that no replay of the old ones' log can bring rows
 * back. The old ones are marked first, and refuse requests once the version has moved on (S6).
 */
sealed interface TruncateTable extends Task {
  /** The table, and the ids of its new regions. */
  record Swap(long tableId, long firstId, int count, boolean purge) {
    boolean isNew(Region region) {
      return firstId <= region.id() && region.id() < firstId + count;
    }
  }

  record Plan(SchemaChange.TruncateTable request) implements TruncateTable, First {
    @Override
    public Outcome<Task, Change> run(Context context) {
      Table table =
          Objects.requireNonNull(
              SchemaChanges.find(context.catalog(), request.database(), request.table(), false));
      List<KeyRange> ranges =
          DroppedTables.visibleRegions(context, table.id()).stream().map(Region::range).toList();
      var dropped = new DroppedTables(context, table.schema().databaseId());
      dropped.requireRoom(request.purge());
      if (dropped.keeps(request.purge())) {
        context
            .room()
            .requireToKeep(
                dropped.databaseId(),
                CatalogBytes.of(table.schema()) + (long) ranges.size() * CatalogBytes.REGION);
      }
      Swap swap = new Swap(table.id(), context.state().nextId(), ranges.size(), request.purge());
      return NewRegions.prepare(
          context,
          table.schema(),
          ranges,
          swap.firstId(),
          regions -> {
            List<Change> changes = new ArrayList<>(regions);
            changes.add(new Change.TableMarked(table.id(), RegionSpec.Mark.FULL));
            return context.next(new AwaitMarks(swap), changes);
          });
    }
  }

  record AwaitMarks(Swap swap) implements TruncateTable, Reversible {
    @Override
    public Outcome<Task, Change> run(Context context) {
      return context.whenInformed(
          context.regions().ofTable(swap.tableId()), () -> context.next(new Commit(swap)));
    }

    @Override
    public Task rollback() {
      return new Rollback(swap);
    }
  }

  record Commit(Swap swap) implements TruncateTable, Reversible {
    @Override
    public Outcome<Task, Change> run(Context context) {
      return context.cuts().beforeChanging(List.of(swap.tableId()), () -> commit(context));
    }

    private Outcome<Task, Change> commit(Context context) {
      TableSchema old = context.catalog().table(swap.tableId()).schema();
      List<Change> changes =
          new DroppedTables(context, old.databaseId()).takeRegions(old, true, swap.purge());
      for (Region region : context.regions().ofTable(swap.tableId())) {
        if (region.hidden() && region.lack() != Region.Lack.TABLE) {
          changes.add(
              swap.isNew(region)
                  ? new Change.RegionShown(region.id())
                  : new Change.RegionRemoved(region.id()));
        }
      }
      changes.add(new Change.TableTruncated(swap.tableId()));
      changes.add(new Change.TableAltered(old.after(TableChange.Kind.ROWS_REPLACED)));
      return context.next(new AlterTable.Publish(swap.tableId()), changes);
    }

    @Override
    public Task rollback() {
      return new Rollback(swap);
    }
  }

  record Rollback(Swap swap) implements TruncateTable, Final {
    @Override
    public Outcome<Task, Change> run(Context context) {
      List<Change> changes = new ArrayList<>();
      for (Region region : context.regions().ofTable(swap.tableId())) {
        if (swap.isNew(region)) {
          changes.add(new Change.RegionRemoved(region.id()));
        }
      }
      changes.add(new Change.TableMarked(swap.tableId(), RegionSpec.Mark.NONE));
      return context.done(changes);
    }
  }
}
