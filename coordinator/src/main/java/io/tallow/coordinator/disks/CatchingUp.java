package io.tallow.coordinator.disks;

import io.tallow.coordinator.procedures.Context;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Node;
import io.tallow.wire.DiskHealth;
import io.tallow.wire.Placement;
import io.tallow.wire.Role;
import org.jspecify.annotations.Nullable;

/** Decides whether a disk node holds all that it should, from its report and its misses (S14). */
public final class CatchingUp {
  private CatchingUp() {}

  public static boolean isDone(Context context, String disk, @Nullable DiskHealth health) {
    return health != null
        && health.caughtUp()
        && health.repairedMiss() >= missToRepair(context, context.state(), disk);
  }

  /**
   * A node cannot finish checking a miss while a peer is down, which may last for long. The status
   * shows no healthy cluster meanwhile anyway, so it then goes by the node's own report.
   */
  public static boolean isShownAsDone(Context context, Node disk, @Nullable DiskHealth health) {
    return isDone(context, disk.name(), health)
        || (health != null
            && health.caughtUp()
            && context.state().sites().inCell(disk.cell(), Role.DISK).stream()
                .anyMatch(peer -> !context.liveness().isUp(peer.name())));
  }

  /** The copies that everything has in a healthy cluster. Two lost hosts must leave one. */
  public static int copiesWhenHealthy(Context context) {
    return survivesTwoHosts(context) ? Placement.MOST_REGULAR : context.config().fewestCopies();
  }

  /** Three hosts need only the two copies that every commit has, so their misses can wait. */
  static long missToRepair(Context context, ClusterState state, String disk) {
    long latest = state.missedCopies().latestOf(disk);
    return latest != 0 && survivesTwoHosts(context) ? latest : 0;
  }

  private static boolean survivesTwoHosts(Context context) {
    return LogQuorums.inForce(context).replicas >= 4 && context.domains().countWithDisks() >= 4;
  }
}
