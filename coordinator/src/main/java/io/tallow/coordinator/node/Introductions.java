package io.tallow.coordinator.node;

import io.tallow.coordinator.consensus.Consensus;
import io.tallow.coordinator.leader.Leader;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.model.TallowException;
import io.tallow.wire.Address;
import io.tallow.wire.CallFailure;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Request;
import io.tallow.wire.runtime.Network;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Has a follower pass on the first request of a node whose address was forgotten (S17). That node
 * may not know where the leader has moved to, and would learn it only from the leader's probes.
 */
record Introductions(Network network, Consensus consensus) {
  private static final Duration LIMIT = Duration.ofSeconds(2);

  /**
   * Refuses any other request. The leader's address is not taken from the state, where a copy of a
   * cluster finds its original's.
   */
  CompletableFuture<?> pass(Request<?> request, ClusterState state, @Nullable String leaderName) {
    NodeIdentity caller = CoordinatorRequest.joinerOf(request);
    Optional<Address> leader = Optional.ofNullable(leaderName).flatMap(consensus::addressOf);
    if (caller == null || leader.isEmpty() || !isForgotten(caller, state)) {
      return CompletableFuture.failedFuture(Leader.notLeader());
    }
    return network
        .call(leader.get(), request, LIMIT)
        .exceptionally(failure -> {
          throw TallowException.unwrap(failure) instanceof CallFailure
              ? Leader.notLeader()
              : TallowException.of(failure);
        });
  }

  private static boolean isForgotten(NodeIdentity node, ClusterState state) {
    NodeIdentity known = state.findIdentity(node.name());
    return known != null && known.address().port() == 0;
  }
}
