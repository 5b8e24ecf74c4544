package io.tallow.coordinator.procedures;

import static java.util.Objects.requireNonNull;

import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.Dropped;
import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.state.Table;
import io.tallow.model.ErrorCode;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.draft.SchemaEditor;
import io.tallow.wire.Probe;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The dropped and truncated tables that one database keeps for UNDROP. */
record DroppedTables(Context context, long databaseId) {
  List<Table> all() {
    return context.catalog().droppedOf(databaseId);
  }

  /**
   * Those that had this name, or were truncated from a table that has or had it. The oldest first.
   */
  List<Table> under(String name) {
    Table live = context.catalog().findTable(databaseId, name);
    Set<Long> named = new HashSet<>();
    if (live != null) {
      named.add(live.id());
    }
    all().stream()
        .filter(kept -> kept.schema().name().equals(name))
        .forEach(kept -> named.add(kept.id()));
    return all().stream()
        .filter(kept -> named.contains(kept.id()) || named.contains(origin(kept)))
        .toList();
  }

  /** Frees all that is kept under a name. */
  List<Change> purge(String name) {
    return under(name).stream().<Change>map(kept -> new Change.TableRemoved(kept.id())).toList();
  }

  /** The same for a name that no table has now. One that was renamed keeps its truncations. */
  List<Change> purgeDropped(String name) {
    return under(name).stream()
        .filter(kept -> {
          Table origin = context.catalog().findTable(origin(kept));
          return origin == null || origin.dropped() != null;
        })
        .<Change>map(kept -> new Change.TableRemoved(kept.id()))
        .toList();
  }

  /** Refuses a change that would keep one table too many. */
  void requireRoom(boolean purge) {
    if (keeps(purge)) {
      long regions =
          all().stream().mapToLong(kept -> context.regions().ofTable(kept.id()).size()).sum();
      CatalogLimits.checkCount(
          "regions of dropped tables (free some with PURGE)", regions, CatalogLimits.KEPT_REGIONS);
    }
  }

  /**
   * Takes a table's visible regions from it, to be kept or removed. They must be marked (S6). A
   * purge also frees what its truncations left, but spares an earlier table of its name.
   *
   * @param successorId the table that goes on without them after a truncation, or 0 after a drop
   * @param keptId an unused id
   */
  List<Change> takeRegions(TableSchema table, long successorId, boolean purge, long keptId) {
    List<Change> changes = new ArrayList<>();

    if (keeps(purge)) {
      changes.add(keep(table, successorId, keptId, false));
      if (successorId != table.id()) {
        changes.addAll(follow(table.id(), successorId == 0 ? keptId : successorId));
      }
    }
    for (Table kept : all()) {
      if (purge && origin(kept) == table.id()) {
        changes.add(new Change.TableRemoved(kept.id()));
      }
    }
    for (Region region : visibleRegions(context, table.id())) {
      changes.add(
          keeps(purge)
              ? new Change.RegionTransferred(region.id(), keptId)
              : new Change.RegionRemoved(region.id()));
    }
    return changes;
  }

  Change keep(TableSchema table, long successorId, long keptId, boolean isCopy) {
    // If the hosts' time is not known yet, DroppedTableKeeper corrects this once it is.
    long now = context.clock().latestNanos();
    now = now == Probe.UNKNOWN_TIME ? context.wallNanos() : now;
    return new Change.TableKept(
        SchemaEditor.heirOf(table, keptId, table.name()),
        new Dropped(now, successorId, false, null, false, isCopy));
  }

  /** A table's truncations can still be undone when it has come back under another id. */
  List<Change> follow(long oldId, long newId) {
    List<Change> changes = new ArrayList<>();
    for (Table kept : all()) {
      Dropped dropped = requireNonNull(kept.dropped());
      if (dropped.truncatedFrom() == oldId) {
        changes.add(new Change.TableKept(kept.schema(), dropped.from(newId)));
      }
    }
    return changes;
  }

  static long origin(Table kept) {
    return requireNonNull(kept.dropped()).truncatedFrom();
  }

  static List<Region> visibleRegions(Context context, long tableId) {
    return context.regions().ofTable(tableId).stream().filter(region -> !region.hidden()).toList();
  }

  static TallowException none(String name) {
    return new TallowException(
        ErrorCode.UNKNOWN_TABLE,
        "nothing is kept of a table \"" + name + "\"; see system.dropped_tables");
  }

  boolean keeps(boolean purge) {
    return !purge && !context.catalog().database(databaseId).options().undropWindow().isZero();
  }
}
