package io.tallow.coordinator.procedures;

import io.tallow.coordinator.placement.DiskChooser;
import io.tallow.coordinator.placement.NearbyDisks;
import io.tallow.coordinator.placement.OwnerChooser;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.state.Tenure;
import io.tallow.model.KeyRange;
import io.tallow.model.TableSchema;
import io.tallow.procedure.Outcome;
import io.tallow.wire.NodeIdentity;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** Places a table's new, hidden regions on storage nodes and disk nodes. */
final class NewRegions {
  private NewRegions() {}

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
    CatalogLimits.checkRoom(context.state(), ranges.size());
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
    NearbyDisks disks =
        new NearbyDisks(
            context.state(), context.liveness(), context.config().copies(), context.random());
    List<Change> changes = new ArrayList<>();
    for (KeyRange range : ranges) {
      long owner = owners.applyAsLong(new Region.Group(table.databaseId(), range.first()));
      List<NodeIdentity> chosen = disks.choose(owner);
      if (chosen.size() < context.config().fewestCopies()) {
        // A new region takes no space. Waiting for some would hold up the drops that free it.
        chosen =
            DiskChooser.forRegions(
                    context.state(),
                    context.liveness().disksFullOrNot(),
                    context.config().copies(),
                    context.random())
                .choose(chosen);
      }
      List<String> names = chosen.stream().map(NodeIdentity::name).toList();
      if (names.size() < context.config().fewestCopies()) {
        return context.waitForNodes("disk nodes on " + context.config().fewestCopies() + " hosts");
      }
      changes.add(
          new Change.RegionPrepared(firstId + changes.size(), table.id(), range, owner, names));
    }
    return then.apply(changes);
  }
}
