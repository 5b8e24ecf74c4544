package io.tallow.coordinator.procedures;

import static java.util.Objects.requireNonNull;

import io.tallow.coordinator.procedures.ChangeTables.Prepared;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.Region;
import io.tallow.model.ErrorCode;
import io.tallow.model.SchemaChange;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.draft.DraftTable;
import io.tallow.model.draft.SchemaEditor;
import io.tallow.wire.RegionSpec;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The changes of the one entry that commits a block. */
final class BlockCommit {
  private final Context context;
  private final BlockPlan plan;
  private final DroppedTables dropped;
  private final List<Change> changes = new ArrayList<>();
  private long nextId;

  BlockCommit(Context context, BlockPlan plan, List<Prepared> prepared) {
    this.context = context;
    this.plan = plan;
    plan.requireRowsStillLive();
    dropped = new DroppedTables(context, plan.draft().databaseId());
    nextId = context.state().nextId();
    plan.ended().forEach(this::end);
    List<Long> surplus = keepCopies();
    prepared.forEach(this::show);
    plan.nextVersions().forEach(next -> changes.add(new Change.TableAltered(next)));
    plan.tablesWithRows()
        .forEach(id -> changes.add(new Change.TableMarked(id, RegionSpec.Mark.HELD)));
    plan.draft().touched().stream()
        .filter(table -> table.schema().isView())
        .forEach(this::commitView);
    plan.draft().purgedNames().stream()
        .flatMap(name -> dropped.purgeDropped(name).stream())
        .distinct()
        .forEach(changes::add);
    surplus.stream()
        .map(Change.TableRemoved::new)
        .filter(removal -> !changes.contains(removal))
        .toList()
        .forEach(changes::add);
  }

  List<Change> changes() {
    return changes;
  }

  private void end(DraftTable table) {
    TableSchema staged = plan.stagedFor(table);
    takeRegions(table, staged == null ? 0 : staged.id());
    changes.add(new Change.TableRemoved(table.schema().id()));
  }

  /** Gives the ids of the copies that have no room. */
  private List<Long> keepCopies() {
    if (plan.copies().isEmpty()) {
      return List.of();
    }
    Map<Long, TableSchema> staged = new LinkedHashMap<>();
    for (SchemaChange.Block.Copy copy : plan.copies()) {
      DraftTable table = requireNonNull(plan.draft().touched(copy.tableId()));
      String name = copy.staged();
      if (name == null) {
        requireNothingKept(table);
      } else {
        staged.put(copy.tableId(), plan.staged(name, table));
      }
    }
    List<Long> surplus = new KeptCopies(context, plan.draft().databaseId()).surplus(staged);
    staged.forEach((tableId, copy) -> {
      DraftTable table = requireNonNull(plan.draft().touched(tableId));
      if (surplus.contains(copy.id())) {
        requireNothingKept(table);
      } else if (dropped.keeps(false)) {
        keep(table, copy);
      }
      changes.add(new Change.TableRemoved(copy.id()));
    });
    return surplus;
  }

  /** Without this copy, UNDROP would give older rows as if the block had deleted those. */
  private void requireNothingKept(DraftTable table) {
    for (String name : List.of(requireNonNull(table.origin()).name(), table.schema().name())) {
      if (dropped.keeps(false) && !dropped.under(name).isEmpty()) {
        throw new TallowException(
            ErrorCode.LIMIT_EXCEEDED,
            "there is no room to keep the deleted rows of \""
                + name
                + "\", and UNDROP would give older ones; free those with PURGE TABLE, or keep"
                + " nothing by writing DELETE ... WHERE true");
      }
    }
  }

  /** The copy's regions are kept as if a truncation had taken them from the table. */
  private void keep(DraftTable table, TableSchema copy) {
    TableSchema origin = requireNonNull(table.origin());
    TableSchema former = SchemaEditor.withFieldsOf(origin, copy.columns());
    long keptId = nextId++;
    changes.add(
        dropped.keep(
            SchemaEditor.heirOf(former, copy.id(), table.schema().name()),
            origin.id(),
            keptId,
            true));
    DroppedTables.visibleRegions(context, copy.id())
        .forEach(region -> changes.add(new Change.RegionTransferred(region.id(), keptId)));
  }

  /** The rows are kept under the name by which the block last knew them. */
  private void takeRegions(DraftTable table, long successorId) {
    TableSchema origin = requireNonNull(table.origin());
    TableSchema named =
        origin.redefined(table.schema().name(), origin.columns(), origin.nextColumnId());
    changes.addAll(dropped.takeRegions(named, successorId, table.isPurged(), nextId++));
  }

  /** A truncation swaps in new regions, so that no replay of the old ones' log brings rows back. */
  private void show(Prepared prepared) {
    long tableId = prepared.tableId();
    if (prepared.isOfNewTable()) {
      changes.addAll(CreateTable.show(context, tableId));
      return;
    }
    takeRegions(requireNonNull(plan.draft().touched(tableId)), tableId);
    for (Region region : context.regions().ofTable(tableId)) {
      if (region.hidden() && region.lack() != Region.Lack.TABLE) {
        changes.add(
            prepared.has(region)
                ? new Change.RegionShown(region.id())
                : new Change.RegionRemoved(region.id()));
      }
    }
    changes.add(new Change.TableTruncated(tableId));
  }

  private void commitView(DraftTable table) {
    TableSchema origin = table.origin();
    TableSchema view = table.schema();
    if (origin == null) {
      if (!table.isDropped()) {
        long id = nextId++;
        changes.add(new Change.TablePrepared(SchemaEditor.transplant(view, id, view.databaseId())));
        changes.add(new Change.TableShown(id));
      }
    } else if (table.isDropped()) {
      changes.add(new Change.TableRemoved(view.id()));
    } else {
      changes.add(
          new Change.TableAltered(
              TableSchema.ofView(
                  view.id(),
                  view.databaseId(),
                  view.name(),
                  origin.version() + 1,
                  requireNonNull(view.view()))));
    }
  }
}
