package io.tallow.coordinator.leader;

import io.tallow.coordinator.consensus.Term;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.PeerRequest;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a node whose address was forgotten a new one only when it has answered there (S17). In a
 * copy of a cluster, its name may still lead to its original, which may be down just now.
 */
final class Newcomers {
  private static final Logger LOG = LoggerFactory.getLogger(Newcomers.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final Term term;
  private final ClusterState state;
  private final Set<NodeIdentity> asked = new HashSet<>();
  private final Set<NodeIdentity> found = new HashSet<>();
  private final Set<NodeIdentity> missed = new HashSet<>();

  Newcomers(Term term, ClusterState state) {
    this.term = term;
    this.state = state;
  }

  void refuseUntilFound(CoordinatorRequest<?> request) {
    switch (request) {
      case CoordinatorRequest.Register r -> refuseUntilFound(r.node());
      case CoordinatorRequest.AcquireLease r -> refuseUntilFound(r.node());
      default -> {}
    }
  }

  private void refuseUntilFound(NodeIdentity node) {
    NodeIdentity known = state.findIdentity(node.name());
    if (known == null || known.address().port() != 0 || found.contains(node)) {

      return;
    }
    if (asked.add(node)) {
      term.call(
          node.address(),
          new PeerRequest.Identify(),
          TIMEOUT,
          (life, _) -> {
            asked.remove(node);
            if (life != null && life.bootId() == node.bootId()) {
              found.add(node);
            } else if (missed.add(node)) {
              LOG.warn("{} cannot join until it answers at {}", node.name(), node.address());
            }
          });
    }
    // This code is retried at once.
    throw new TallowException(
        ErrorCode.NOT_LEADER, node.name() + " has not answered at " + node.address());
  }
}
