package io.tallow.coordinator.disks;

import io.tallow.coordinator.LogQuorum;
import io.tallow.coordinator.procedures.Context;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.wire.DiskHealth;
import io.tallow.wire.Placement;
import org.jspecify.annotations.Nullable;

/** Decides whether a disk node holds all that it should, from its report and its misses (S14). */
public final class CatchingUp {
  private CatchingUp() {}

  public static boolean isDone(Context context, String disk, @Nullable DiskHealth health) {
    return health != null
        && health.caughtUp()
        && health.repairedMiss() >= missToRepair(context, context.state(), disk);
  }

  /** The copies that everything has in a healthy cluster. Two lost hosts must leave one. */
  public static int copiesWhenHealthy(Context context) {
    return survivesTwoHosts(context) ? Placement.MOST_REGULAR : context.config().fewestCopies();
  }

  /** Misses can wait in a cluster that promises only the two copies that every commit has. */
  static long missToRepair(Context context, ClusterState state, String disk) {
    long latest = state.missedCopies().latestOf(disk);
    return latest != 0 && survivesTwoHosts(context) ? latest : 0;
  }

  /** Whether the settings and the hosts promise that two lost hosts lose nothing. */
  static boolean survivesTwoHosts(Context context) {
    LogQuorum rule = LogQuorums.inForce(context);
    return rule.syncs >= 3 && context.domains().countWithDisks() >= rule.replicas;
  }
}
