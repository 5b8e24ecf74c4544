package io.tallow.coordinator.procedures;

import static java.util.Objects.requireNonNull;

import io.tallow.coordinator.state.Dropped;
import io.tallow.coordinator.state.Table;
import io.tallow.model.TableSchema;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides which copies of deleted rows a database keeps for UNDROP, when a block brings new ones.
 *
 * <p>A job that reloads a table makes a copy at each commit, without asking for one. So copies give
 * way, and no commit is refused for them. Each table's latest copy may use all the room that drops
 * and truncations leave. Earlier ones stay only within a quarter of the room for kept tables, and a
 * table that has many loses its oldest before another loses any.
 */
record KeptCopies(Context context, long databaseId) {
  private static final int PARTS_OF_THE_ROOM = 4;

  /** {@code later} counts the later copies of the same table. */
  private record Copy(long id, int later, long bytes, long regions) {}

  /**
   * Takes the new copies' staged tables, by the ids of the tables that they were copied from. Gives
   * the ids of the copies, staged or kept, that have no room.
   */
  List<Long> surplus(Map<Long, TableSchema> staged) {
    List<Copy> copies = new ArrayList<>();
    Map<Long, Integer> counts = new HashMap<>();
    staged.forEach((origin, table) -> copies.add(copyOf(table, origin, counts)));
    long keptBytes = 0;
    long otherBytes = 0;
    long otherRegions = 0;
    for (Table kept : context.catalog().droppedOf(databaseId).reversed()) {
      Dropped dropped = requireNonNull(kept.dropped());
      long bytes = context.room().bytesOf(kept.schema());
      keptBytes += bytes;
      if (dropped.isCopy() && !dropped.mayBeUndone()) {
        copies.add(copyOf(kept.schema(), dropped.truncatedFrom(), counts));
      } else {
        otherBytes += bytes;
        otherRegions += regionsOf(kept.schema());
      }
    }

    var bytes = new Room(context.room().toKeep(databaseId, keptBytes), otherBytes);
    var regions = new Room(CatalogLimits.KEPT_REGIONS, otherRegions);
    List<Long> surplus = new ArrayList<>();
    long usedBytes = 0;
    long usedRegions = 0;
    copies.sort(Comparator.comparingInt(Copy::later));
    for (Copy copy : copies) {
      if (usedBytes + copy.bytes <= bytes.mostWith(copy)
          && usedRegions + copy.regions <= regions.mostWith(copy)) {
        usedBytes += copy.bytes;
        usedRegions += copy.regions;
      } else {
        surplus.add(copy.id);
      }
    }
    return surplus;
  }

  /** A limit on all kept tables, and what drops and truncations take of it. */
  private record Room(long limit, long taken) {
    long mostWith(Copy copy) {
      return Math.min(limit - taken, copy.later == 0 ? limit : limit / PARTS_OF_THE_ROOM);
    }
  }

  private Copy copyOf(TableSchema table, long origin, Map<Long, Integer> counts) {
    int later = counts.merge(origin, 1, Integer::sum) - 1;
    return new Copy(table.id(), later, context.room().bytesOf(table), regionsOf(table));
  }

  private int regionsOf(TableSchema table) {
    return context.regions().ofTable(table.id()).size();
  }
}
