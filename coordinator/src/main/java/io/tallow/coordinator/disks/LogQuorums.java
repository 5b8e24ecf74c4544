package io.tallow.coordinator.disks;

import io.tallow.coordinator.LogQuorum;
import io.tallow.coordinator.procedures.Context;
import io.tallow.coordinator.state.Lease;
import io.tallow.wire.CoordinatorRequest.Disks;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Segment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decides how many replicas new segments should have, and how many of those acknowledge (S10). */
final class LogQuorums {
  /** A writer keeps asking for as many replicas as it was last told to want. */
  private record Told(long lease, int wanted, LogQuorum rule) {}

  private final Context context;
  private final Map<String, Told> toldByNode = new HashMap<>();

  LogQuorums(Context context) {
    this.context = context;
  }

  static LogQuorum inForce(Context context) {
    return context.config().copies() >= 3 ? context.config().logQuorum() : LogQuorum.TWO_OF_THREE;
  }

  /** A cluster of three hosts wants no fourth replica, or its writers would ask for ever. */
  int replicas() {
    int copies = context.config().copies();
    return copies < 3
        ? copies
        : Math.clamp(context.domains().countWithDisks(), copies, inForce(context).replicas);
  }

  Disks offer(@Nullable Lease writer, List<NodeIdentity> disks, int wanted) {
    if (writer != null) {
      toldByNode.put(writer.node().name(), new Told(writer.id(), wanted, inForce(context)));
    }
    return new Disks(disks, wanted, quorumOf(disks.size()), CatchingUp.survivesTwoHosts(context));
  }

  /** Whether the hosts, the version or the setting have changed since the writer last asked. */
  boolean shouldAskAgain(Lease writer) {
    Segment open = writer.segments().getLast();
    int wanted = replicas();
    return !isAsWanted(open)
        && !new Told(writer.id(), wanted, inForce(context))
            .equals(toldByNode.get(writer.node().name()));
  }

  boolean isAsWanted(Segment open) {
    return open.replicas().size() == replicas() && open.quorum() == quorumOf(replicas());
  }

  /** A log that is one replica short keeps three syncs, or its seal could need all three (S12). */
  private int quorumOf(int replicas) {
    LogQuorum rule = inForce(context);
    return replicas >= rule.syncs && CatchingUp.survivesTwoHosts(context) ? rule.syncs : 0;
  }
}
