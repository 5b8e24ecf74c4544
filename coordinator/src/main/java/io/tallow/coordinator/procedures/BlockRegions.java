package io.tallow.coordinator.procedures;

import io.tallow.coordinator.procedures.ChangeTables.Prepared;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.Region;
import io.tallow.model.KeyRange;
import io.tallow.model.TableSchema;
import io.tallow.model.draft.CatalogDraft;
import io.tallow.model.draft.DraftTable;
import io.tallow.model.draft.SchemaEditor;
import io.tallow.procedure.Outcome;
import io.tallow.wire.CatalogBytes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;

/**
 * Checks that the cluster has room for a block, and prepares its new tables and regions, hidden.
 */
record BlockRegions(Context context, CatalogDraft draft) {
  /** Yields {@code then} with the changes that prepare them, or waits for nodes to put them on. */
  Outcome<Task, Change> prepare(
      BiFunction<List<Prepared>, List<Change>, Outcome<Task, Change>> then) {
    List<DraftTable> tables = draft.touched().stream().filter(BlockRegions::needsRegions).toList();
    List<List<KeyRange>> ranges = tables.stream().map(this::rangesOf).toList();
    requireRoom(ranges.stream().mapToInt(List::size).sum());
    List<Prepared> prepared = new ArrayList<>();
    List<Change> changes = new ArrayList<>();
    long nextId = context.state().nextId();
    for (int i = 0; i < tables.size(); i++) {
      TableSchema drafted = tables.get(i).schema();
      TableSchema table = drafted;
      if (tables.get(i).origin() == null) {
        table = SchemaEditor.transplant(drafted, nextId++, draft.databaseId());
        changes.add(new Change.TablePrepared(table));
      }
      Outcome<Task, Change> placed =
          NewRegions.prepare(context, table, ranges.get(i), nextId, context::done);
      if (!(placed instanceof Outcome.Done<Task, Change>(List<Change> regions, _, _))) {
        return placed;
      }
      changes.addAll(regions);
      prepared.add(new Prepared(drafted.id(), table.id(), nextId, ranges.get(i).size()));
      nextId += ranges.get(i).size();
    }
    return then.apply(prepared, changes);
  }

  private static boolean needsRegions(DraftTable table) {
    return table.startsEmpty()
        && !table.isDropped()
        && !table.schema().isView()
        && table.staged() == null;
  }

  private List<KeyRange> rangesOf(DraftTable table) {
    return table.origin() == null
        ? NewRegions.rangesOfNewTable(context, draft.databaseId(), table.regions())
        : DroppedTables.visibleRegions(context, table.schema().id()).stream()
            .map(Region::range)
            .toList();
  }

  /**
   * A staged table was charged when it was made, and a dropped one stays charged while it is kept.
   */
  private void requireRoom(int newRegions) {
    long databaseId = draft.databaseId();
    var dropped = new DroppedTables(context, databaseId);
    long newTables = 0;
    long growth = 0;
    long kept = 0;
    for (DraftTable table : draft.touched()) {
      TableSchema origin = table.origin();
      if (origin != null && !origin.isView() && (table.isDropped() || table.isTruncated())) {
        dropped.requireRoom(table.isPurged());
      }
      if (table.isDropped() || table.staged() != null) {
        newTables -= origin == null ? 0 : 1;
        continue;
      }
      long ofRegions =
          needsRegions(table) ? (long) rangesOf(table).size() * CatalogBytes.REGION : 0;
      if (origin == null) {
        newTables++;
        growth += CatalogBytes.of(table.schema()) + ofRegions;
      } else {
        growth += CatalogBytes.growth(origin, table.schema());
        kept +=
            table.isTruncated() && dropped.keeps(table.isPurged())
                ? CatalogBytes.of(origin) + ofRegions
                : 0;
      }
    }
    if (newTables > 0) {
      CatalogLimits.checkCount(
          "tables in a database",
          context.catalog().countTablesOf(databaseId) + newTables,
          CatalogLimits.TABLES);
    }
    context.room().require(databaseId, growth + kept);
    if (kept > 0) {
      context.room().requireToKeep(databaseId, kept);
    }
    if (newRegions > 0) {
      CatalogLimits.checkShareOfRoom(context.state(), databaseId, newRegions);
    }
  }
}
