package io.tallow.coordinator.disks;

import io.tallow.coordinator.CoordinatorConfig;
import io.tallow.coordinator.placement.DiskChooser;
import io.tallow.coordinator.procedures.Context;
import io.tallow.coordinator.state.Node;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.CoordinatorRequest.ChooseDisks;
import io.tallow.wire.CoordinatorRequest.Disks;
import io.tallow.wire.DiskHealth;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Role;
import java.util.List;

/** Offers a writer the disk nodes for its next segment. */
public final class SegmentDisks {
  private SegmentDisks() {}

  /**
   * A disk in doubt is offered only to make up the copies, and one whose syncs take over a second
   * only to make up a quorum.
   */
  public static Disks choose(Context context, ChooseDisks request) {
    CoordinatorConfig config = context.config();
    List<Node> candidates =
        context.liveness().usable(Role.DISK).stream()
            .filter(disk -> !request.avoid().contains(disk.name()))
            .toList();
    List<Node> quick = candidates.stream().filter(disk -> !isSlow(context, disk)).toList();
    List<Node> trusted =
        quick.stream().filter(disk -> context.liveness().isTrusted(disk.name())).toList();
    List<NodeIdentity> disks = extend(context, request.keep(), trusted);
    if (disks.size() < config.copies()) {
      disks = extend(context, disks, quick);
    }
    if (disks.size() < config.fewestCopies()) {
      disks = extend(context, disks, candidates);
    }
    if (disks.size() < config.fewestCopies()
        && request.keep().isEmpty()
        && request.avoid().isEmpty()) {
      // Full disks take no writes, but a log must be open on some before queries can be served.
      disks = extend(context, disks, context.liveness().disksFullOrNot());
    }
    if (disks.size() < config.fewestCopies()) {
      throw new TallowException(
          ErrorCode.UNAVAILABLE, "disk nodes on " + config.fewestCopies() + " hosts must be up");
    }
    return new Disks(disks, config.copies());
  }

  private static List<NodeIdentity> extend(
      Context context, List<NodeIdentity> keep, List<Node> candidates) {
    return DiskChooser.forLogs(
            context.state(), candidates, context.config().copies(), context.random())
        .choose(keep);
  }

  private static boolean isSlow(Context context, Node disk) {
    DiskHealth health = DiskStandings.health(context.liveness(), disk.name());
    return health != null && health.slow();
  }
}
