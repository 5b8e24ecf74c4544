package io.tallow.coordinator.procedures;

import static java.util.Objects.requireNonNull;

import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.Dropped;
import io.tallow.coordinator.state.Table;
import io.tallow.model.TableSchema;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Decides which copies of deleted rows a database keeps for UNDROP.
 *
 * <p>A job that reloads a table makes a copy at each commit, without asking for one. So a table's
 * earlier copies give way, the oldest first, and stay only within a quarter of the room for kept
 * tables. Its latest copy gives way only to its next. Its first needs room beside all of those.
 */
record KeptCopies(Context context, long databaseId) {
  private static final int PARTS_OF_THE_ROOM = 4;

  /** {@code later} counts the later copies of the same table, which is {@code origin}. */
  private record Copy(long id, long origin, int later, long bytes, long regions) {}

  /**
   * Takes the new copies' staged tables, by the ids of the tables that they were copied from. Gives
   * the ids of the copies, staged or kept, that have no room.
   */
  List<Long> surplus(Map<Long, TableSchema> staged) {
    Map<Long, Integer> counts = new HashMap<>();
    List<Copy> copies = new ArrayList<>();
    staged.forEach((origin, table) -> copies.add(copyOf(table, origin, counts)));
    List<Copy> kept = kept(counts);
    copies.addAll(kept);
    Set<Long> haveACopy = new HashSet<>();
    kept.forEach(copy -> haveACopy.add(copy.origin));

    long keptBytes = 0;
    long otherBytes = 0;
    long otherRegions = 0;
    for (Table table : context.catalog().droppedOf(databaseId)) {
      long bytes = context.room().bytesOf(table.schema());
      keptBytes += bytes;
      if (!givesWay(table)) {
        otherBytes += bytes;
        otherRegions += regionsOf(table.schema());
      }
    }

    var bytes = new Room(context.room().toKeep(databaseId, keptBytes), otherBytes);
    var regions = new Room(CatalogLimits.KEPT_REGIONS, otherRegions);
    List<Long> surplus = new ArrayList<>();
    // UNDROP goes back one copy at a time, and must skip none.
    Set<Long> cutOff = new HashSet<>();
    long usedBytes = 0;
    long usedRegions = 0;
    copies.sort(
        Comparator.comparingInt(Copy::later)
            .thenComparing(copy -> !haveACopy.contains(copy.origin)));
    for (Copy copy : copies) {
      boolean mustStay = copy.later == 0 && haveACopy.contains(copy.origin);
      boolean fits =
          usedBytes + copy.bytes <= bytes.mostWith(copy)
              && usedRegions + copy.regions <= regions.mostWith(copy);
      if (mustStay || (fits && !cutOff.contains(copy.origin))) {
        usedBytes += copy.bytes;
        usedRegions += copy.regions;
      } else {
        surplus.add(copy.id);
        cutOff.add(copy.origin);
      }
    }
    return surplus;
  }

  /** Removes the earlier copies that must go for this growth, or refuses it if that is no help. */
  List<Change> makeRoom(long growth) {
    List<Copy> copies = kept(new HashMap<>());
    copies.sort(Comparator.comparingInt(Copy::later).reversed());
    long left = context.room().left(databaseId);
    long freed = 0;
    List<Change> removals = new ArrayList<>();
    for (Copy copy : copies) {
      if (copy.later > 0 && growth - freed > left) {
        freed += copy.bytes;
        removals.add(new Change.TableRemoved(copy.id));
      }
    }
    context.room().require(databaseId, growth - freed);
    return removals;
  }

  /** A limit on all kept tables, and what drops and truncations take of it. */
  private record Room(long limit, long taken) {
    long mostWith(Copy copy) {
      return Math.min(limit - taken, copy.later == 0 ? limit : limit / PARTS_OF_THE_ROOM);
    }
  }

  private List<Copy> kept(Map<Long, Integer> counts) {
    List<Copy> copies = new ArrayList<>();
    for (Table table : context.catalog().droppedOf(databaseId).reversed()) {
      if (givesWay(table)) {
        copies.add(copyOf(table.schema(), DroppedTables.origin(table), counts));
      }
    }
    return copies;
  }

  private static boolean givesWay(Table kept) {
    Dropped dropped = requireNonNull(kept.dropped());
    return dropped.isCopy() && !dropped.mayBeUndone();
  }

  private Copy copyOf(TableSchema table, long origin, Map<Long, Integer> counts) {
    int later = counts.merge(origin, 1, Integer::sum) - 1;
    return new Copy(table.id(), origin, later, context.room().bytesOf(table), regionsOf(table));
  }

  private int regionsOf(TableSchema table) {
    return context.regions().ofTable(table.id()).size();
  }
}
