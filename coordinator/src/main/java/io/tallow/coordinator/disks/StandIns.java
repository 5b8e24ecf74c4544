package io.tallow.coordinator.disks;

import io.tallow.coordinator.disks.DiskStandings.Standing;
import io.tallow.coordinator.placement.DiskChooser;
import io.tallow.coordinator.procedures.Context;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Region;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Placement;
import java.util.ArrayList;
import java.util.List;

/**
 * Gives a region a further disk while one of its own takes no objects, so that new objects still
 * get three copies (S14). Nothing is copied to a stand-in, so this needs no procedure and waits for
 * none. A stand-in that is let go hands its objects over before it deletes them.
 */
public final class StandIns {
  /** Each change sends an owner new orders, and a failover may be under way. */
  private static final int MOST_REGIONS = 512;

  private final ClusterState state;
  private final DiskStandings disks;
  private final DiskChooser chooser;
  private final boolean areUsed;

  private StandIns(Context context) {
    state = context.state();
    disks = new DiskStandings(context);
    chooser =
        context.disks(
            disk -> disks.of(disk.name()) == Standing.USABLE && disks.takesObjects(disk.name()));
    areUsed = areUsed(context);
  }

  static boolean areUsed(Context context) {
    return context.config().copies() == Placement.MOST_REGULAR;
  }

  public static List<Change> changes(Context context) {
    var standIns = new StandIns(context);
    List<Change> changes = new ArrayList<>();
    for (Region region : standIns.disks.regionsInDoubt()) {
      List<String> wanted = standIns.disksFor(region);
      if (!wanted.equals(region.contents().disks())) {
        changes.add(new Change.RegionPlaced(region.id(), List.copyOf(wanted)));
      }
      if (changes.size() == MOST_REGIONS) {
        break;
      }
    }
    return changes;
  }

  private List<String> disksFor(Region region) {
    List<String> regular = Placement.regular(region.contents().disks());
    if (regular.size() < Placement.MOST_REGULAR || regular.stream().allMatch(disks::isWhole)) {
      return regular;
    }
    List<String> wanted = new ArrayList<>(regular);
    Placement.standIns(region.contents().disks()).stream()
        .filter(disks::stays)
        .forEach(wanted::add);
    List<NodeIdentity> taking =
        wanted.stream()
            .filter(disks::takesObjects)
            .map(name -> state.node(name).identity())
            .toList();
    if (areUsed && taking.size() < Placement.MOST_REGULAR) {
      chooser.choose(state.cellOf(region), taking).stream()
          .skip(taking.size())
          .forEach(disk -> wanted.add(disk.name()));
    }
    return wanted;
  }
}
