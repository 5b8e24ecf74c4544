package io.tallow.coordinator.leader;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import io.tallow.coordinator.procedures.Failover;
import io.tallow.coordinator.procedures.Task;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Region;
import io.tallow.procedure.Procedure;
import io.tallow.procedure.Progress;
import java.util.HashMap;
import java.util.Map;

/** Tells an operator why a storage node's regions serve nothing, where that may last. */
final class ClosedRegions {
  private static final int MOST_NAMED = 10;

  private ClosedRegions() {}

  /** By the node's name. */
  static Map<String, String> reasons(Workspace workspace) {
    ClusterState state = workspace.state();
    Map<String, String> reasons = new HashMap<>();
    state.regions().opening().stream()
        .filter(Region::awaitsHeldFlush)
        .collect(groupingBy(Region::lease, mapping(Region::id, toList())))
        .forEach((lease, ids) ->
            reasons.put(
                state.leases().get(lease).node().name(),
                "regions %s need a flush that is held back, or a node with more memory"
                    .formatted(ids.subList(0, Math.min(ids.size(), MOST_NAMED)))));
    for (Procedure<Task> procedure : workspace.ledger().unfinished()) {
      if (procedure.step() instanceof Failover failover) {
        Lease lease = state.leases().find(failover.leaseId());
        Progress progress = workspace.executor().progress(procedure);
        if (lease != null && progress.waitingFor() != null) {
          String error = progress.error() == null ? "" : ": " + progress.error();
          reasons.put(
              lease.node().name(), "its failover waits for " + progress.waitingFor() + error);
        }
      }
    }
    return reasons;
  }
}
