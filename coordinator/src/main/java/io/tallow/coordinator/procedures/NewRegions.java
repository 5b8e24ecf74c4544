package io.tallow.coordinator.procedures;

import io.tallow.coordinator.placement.DiskChooser;
import io.tallow.coordinator.placement.OwnerChooser;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Node;
import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.state.Tenure;
import io.tallow.model.KeyRange;
import io.tallow.model.TableSchema;
import io.tallow.procedure.Outcome;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** Places a table's new, hidden regions on storage nodes and disk nodes. */
final class NewRegions {
  private static final int SMALLEST_SAMPLE = 64;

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
    DiskChooser disks =
        DiskChooser.forRegions(
            state, candidates(context, ranges.size()), context.config().copies(), context.random());
    List<Change> changes = new ArrayList<>();
    for (KeyRange range : ranges) {
      List<String> names = disks.choose(List.of()).stream().map(NodeIdentity::name).toList();
      if (names.size() < context.config().fewestCopies()) {
        return context.waitForNodes("disk nodes on " + context.config().fewestCopies() + " hosts");
      }
      long owner = owners.applyAsLong(new Region.Group(table.databaseId(), range.first()));
      changes.add(
          new Change.RegionPrepared(firstId + changes.size(), table.id(), range, owner, names));
    }
    return then.apply(changes);
  }

  /**
   * In a large cluster, the emptiest of a random sample are nearly as good as the emptiest of all.
   */
  private static List<Node> candidates(Context context, int regions) {
    List<Node> disks = context.state().nodes(Role.DISK);
    int wanted = Math.max(SMALLEST_SAMPLE, 4 * context.config().copies() * regions);
    if (disks.size() > 2 * wanted) {
      List<Node> sample =
          context
              .random()
              .ints(wanted, 0, disks.size())
              .distinct()
              .mapToObj(disks::get)
              .filter(context.liveness()::isUsable)
              .toList();
      if (sample.stream().map(disk -> disk.identity().host()).distinct().count()
          > 2L * context.config().copies()) {
        return sample;
      }
    }
    return context.liveness().usable(Role.DISK);
  }
}
