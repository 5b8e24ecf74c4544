package io.tallow.coordinator.procedures;

import io.tallow.coordinator.health.Fitness;
import io.tallow.coordinator.health.Liveness;
import io.tallow.coordinator.placement.DiskChooser;
import io.tallow.coordinator.placement.OwnerChooser;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.state.Tenure;
import io.tallow.model.Database;
import io.tallow.model.KeyRange;
import io.tallow.model.TableSchema;
import io.tallow.procedure.Outcome;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** Places a table's new, hidden regions on storage nodes and disk nodes. */
final class NewRegions {
  /** A larger table splits as it grows, or states its own count. */
  private static final int MOST_BY_DEFAULT = 4;

  /**
   * So many tables spread their database over the nodes, and further ones start with one region.
   * Each region is flushed every few minutes however little it takes, which is most of their cost.
   */
  private static final int MANY_TABLES = 64;

  private NewRegions() {}

  /** The count is 0 for the database's default. */
  static List<KeyRange> rangesOfNewTable(Context context, long databaseId, int count) {
    CatalogLimits.checkCount("regions in a table", count, CatalogLimits.REGIONS);
    return KeyRange.evenly(
        count > 0 ? count : defaultCount(context, context.catalog().database(databaseId)));
  }

  private static int defaultCount(Context context, Database database) {
    if (database.options().regions() > 0) {
      return database.options().regions();
    }
    if (context.config().defaultRegions() > 0) {
      return context.config().defaultRegions();
    }
    if (context.catalog().countTablesOf(database.id()) >= MANY_TABLES) {
      return 1;
    }
    // A power of two, so that the ranges of tables made at different cluster sizes still nest.
    int nodes = context.state().nodes(Role.STORAGE).size();
    return Integer.highestOneBit(Math.clamp(nodes, 1, MOST_BY_DEFAULT));
  }

  /**
   * Yields {@code then} with the changes that prepare one region for each range, numbered from
   * {@code firstId}, or waits until there are nodes to put them on.
   */
  static Outcome<Task, Change> prepare(
      Context context,
      TableSchema table,
      List<KeyRange> ranges,
      long firstId,
      Function<List<Change>, Outcome<Task, Change>> then) {
    CatalogLimits.checkShareOfRoom(context.state(), table.databaseId(), ranges.size());
    OwnerChooser owners = context.owners(ranges.size());
    if (owners == null) {
      return context.waitForNodes("a storage node");
    }
    return place(context, table, ranges, firstId, owners::choose, then);
  }

  /** The same, for regions whose folders must be filled before anyone opens them. */
  static Outcome<Task, Change> prepareUnowned(
      Context context,
      TableSchema table,
      List<KeyRange> ranges,
      long firstId,
      Function<List<Change>, Outcome<Task, Change>> then) {
    CatalogLimits.checkRoom(context.state(), ranges.size());
    return place(context, table, ranges, firstId, _ -> Tenure.NO_OWNER, then);
  }

  private static Outcome<Task, Change> place(
      Context context,
      TableSchema table,
      List<KeyRange> ranges,
      long firstId,
      ToLongFunction<Region.Group> owners,
      Function<List<Change>, Outcome<Task, Change>> then) {
    ClusterState state = context.state();
    Liveness liveness = context.liveness();
    Fitness fitness = context.fitness();
    DiskChooser trusted =
        context.disks(disk -> fitness.isUsable(disk) && fitness.isTrusted(disk.name()));
    DiskChooser usable = context.disks(fitness::isUsable);
    DiskChooser fullOrNot = context.disks(disk -> !disk.draining() && liveness.isUp(disk.name()));
    List<Change> changes = new ArrayList<>();
    for (KeyRange range : ranges) {
      var group = new Region.Group(table.databaseId(), range.first());
      long owner = owners.applyAsLong(group);
      int cell =
          owner == Tenure.NO_OWNER
              ? cellWithoutOwner(state, group)
              : state.cellOf(state.leases().get(owner).node().name());
      List<NodeIdentity> chosen = usable.choose(cell, trusted.choose(cell, List.of()));
      if (chosen.size() < context.config().fewestCopies()) {
        // A new region takes no space. Waiting for some would hold up the drops that free it.
        chosen = fullOrNot.choose(cell, chosen);
      }
      List<String> names = chosen.stream().map(NodeIdentity::name).toList();
      if (names.size() < context.config().fewestCopies()) {
        return context.waitForNodes(
            "disk nodes on " + context.config().fewestCopies() + " " + context.domains().plural());
      }
      changes.add(
          new Change.RegionPrepared(firstId + changes.size(), table.id(), range, owner, names));
    }
    return then.apply(changes);
  }

  /** It is the same for all regions of a group, so that they can later share an owner. */
  private static int cellWithoutOwner(ClusterState state, Region.Group group) {
    return new SplittableRandom(group.databaseId() ^ group.firstKey())
        .nextInt(state.sites().countCells());
  }
}
