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
import io.tallow.wire.runtime.Environment;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Has a follower pass on the first request of a node that the leader cannot probe, since only
 * probes tell a node where the leader is and who may relay its calls. Either the node's address was
 * forgotten (S17), or the leader lacks the address and the node keeps coming back, as when it is
 * cut from the leader.
 */
final class Introductions {
  private static final Duration LIMIT = Duration.ofSeconds(2);

  /** A node that reaches the leader has joined by then. */
  private static final long PATIENCE_NANOS = Duration.ofMillis(500).toNanos();

  private static final long MEMORY_NANOS = Duration.ofSeconds(30).toNanos();

  private final Environment environment;
  private final Consensus consensus;
  private final SequencedMap<NodeIdentity, Long> firstRefusedAt = new LinkedHashMap<>();

  Introductions(Environment environment, Consensus consensus) {
    this.environment = environment;
    this.consensus = consensus;
  }

  /**
   * Refuses any other request. The leader's address is not taken from the state, where a copy of a
   * cluster finds its original's.
   */
  CompletableFuture<?> pass(Request<?> request, ClusterState state, @Nullable String leaderName) {
    NodeIdentity caller = CoordinatorRequest.joinerOf(request);
    Optional<Address> leader = Optional.ofNullable(leaderName).flatMap(consensus::addressOf);
    if (caller == null || leader.isEmpty() || !needsHelp(caller, state)) {
      return CompletableFuture.failedFuture(Leader.notLeader());
    }
    return environment
        .network()
        .call(leader.get(), request, LIMIT)
        .exceptionally(failure -> {
          throw TallowException.unwrap(failure) instanceof CallFailure
              ? Leader.notLeader()
              : TallowException.of(failure);
        });
  }

  private boolean needsHelp(NodeIdentity node, ClusterState state) {
    NodeIdentity known = state.findIdentity(node.name());
    if (known != null && known.address().port() == 0) {
      return true;
    }
    if (known != null && known.address().equals(node.address())) {
      return false;
    }
    long now = environment.loop().nanoTime();
    while (!firstRefusedAt.isEmpty()
        && now - firstRefusedAt.firstEntry().getValue() > MEMORY_NANOS) {
      firstRefusedAt.pollFirstEntry();
    }
    return now - firstRefusedAt.computeIfAbsent(node, _ -> now) > PATIENCE_NANOS;
  }
}
