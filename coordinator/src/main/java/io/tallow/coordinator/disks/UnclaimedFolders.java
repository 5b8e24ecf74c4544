package io.tallow.coordinator.disks;

import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.state.Tenure;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The folders that a {@link Salvage} can give to no table. Any of them may hold the rows of an
 * earlier region that was split without a note, so they stay while such a region does.
 */
final class UnclaimedFolders {
  private static final Logger LOG = LoggerFactory.getLogger(UnclaimedFolders.class);

  private final ClusterState state;
  private final NavigableSet<Long> ids;

  UnclaimedFolders(ClusterState state, Set<Long> held, List<Change> salvaged) {
    this.state = state;
    ids = new TreeSet<>(held);
    // The older state may be from the middle of the split.
    ids.removeIf(id -> state.regions().find(id) != null && !isChildToBe(state.regions().get(id)));
    for (Change change : salvaged) {
      if (change instanceof Change.RegionPrepared child) {
        ids.remove(child.id());
      }
    }
  }

  /**
   * Makes them hidden regions of one table, which passes them on when it goes.
   *
   * @param gone the regions whose manifests no disk holds
   */
  List<Change> keepFor(List<Region> gone) {
    if (gone.isEmpty()) {
      return List.of();
    }
    List<Change> changes = new ArrayList<>();
    for (Region region : gone) {
      changes.add(new Change.LackFound(region.id(), Region.Lack.ROWS));
    }
    Region first = Collections.min(gone, Comparator.comparingLong(Region::id));
    NavigableSet<Long> later = ids.tailSet(first.id(), false);
    LOG.warn(
        "the folders of unknown regions {} stay until the tables {} are dropped or truncated",
        later,
        gone.stream().map(this::tableName).distinct().toList());
    for (long id : later) {
      if (state.regions().find(id) == null) {
        changes.add(
            new Change.RegionPrepared(
                id, first.tableId(), first.range(), Tenure.NO_OWNER, first.contents().disks()));
      }
      changes.add(new Change.LackFound(id, Region.Lack.TABLE));
    }
    return changes;
  }

  private boolean isChildToBe(Region region) {
    return region.lease() == Tenure.NO_OWNER && state.catalog().table(region.tableId()).visible();
  }

  private String tableName(Region region) {
    return state.catalog().table(region.tableId()).schema().name();
  }
}
