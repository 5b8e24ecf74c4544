package io.tallow.coordinator.leader;

import io.tallow.coordinator.health.Liveness;
import io.tallow.coordinator.replica.CatalogPages;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Node;
import io.tallow.wire.CatalogDelta;
import io.tallow.wire.Role;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends gateways to the followers, in turn, for the whole of a large catalog. Many start together
 * after a blackout, which is when the leader has most to do.
 */
final class CatalogReferrals {

  private static final long LARGE_CATALOG_BYTES = 2 << 20;

  private final Workspace workspace;
  private int turn;

  /** A follower must have reached this. It stays for a while, so that gateways share an edition. */
  private long leastIndex;

  private long raisedAt;

  CatalogReferrals(Workspace workspace) {
    this.workspace = workspace;
  }

  /** Gives null if the leader should answer itself. */
  @Nullable CatalogDelta next() {
    ClusterState state = workspace.committed().cluster();
    Liveness liveness = workspace.liveness();
    List<Node> followers =
        state.nodes(Role.COORDINATOR).stream()
            .filter(node -> !node.name().equals(workspace.config().self().name()))
            .filter(node -> liveness.isUp(node.name()))
            .toList();
    if (followers.isEmpty() || state.catalogCharges().total() < LARGE_CATALOG_BYTES) {

      return null;
    }
    long now = workspace.term().nanoTime();
    if (leastIndex == 0 || now - raisedAt > CatalogPages.SHARED_FOR.toNanos()) {
      leastIndex = workspace.committed().history().latest();
      raisedAt = now;
    }
    turn = (turn + 1) % followers.size();
    return CatalogDelta.referralTo(followers.get(turn).identity().address(), leastIndex);
  }
}
