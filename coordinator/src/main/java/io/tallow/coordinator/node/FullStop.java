package io.tallow.coordinator.node;

import io.tallow.coordinator.state.Build;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.model.version.VersionRange;
import io.tallow.wire.runtime.Loop;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Lets a coordinator take over the state of a cluster that cannot roll to this release, but only if
 * all its older nodes have stopped. Until the first entry, the operator can still go back.
 *
 * <p>A running node that gets no probes calls the coordinators, and its greeting shows its
 * versions. So the new leader first listens. It calls nobody, since it may be a copy of the cluster
 * (S17). An older node that is paused or cut off meanwhile is refused when it returns.
 */
final class FullStop {
  /** A node calls after at most 4 s without a probe. */
  private static final Duration LISTENING = Duration.ofSeconds(5);

  private final CompletableFuture<IOException> failure = new CompletableFuture<>();
  private final Loop loop;
  private Supplier<Optional<String>> olderPeer = Optional::empty;

  FullStop(Loop loop) {
    this.loop = loop;
  }

  void hearFrom(Supplier<Optional<String>> transport) {
    olderPeer = transport;
  }

  /** Whether its version is too low, or its last leader was of a release before 0.5.1. */
  static boolean isNeededBy(ClusterState state, VersionRange own) {
    List<Build> builds =
        state.nodes().stream()
            .map(node -> state.findBuild(node.name()))
            .filter(Objects::nonNull)
            .toList();
    return state.index() > 0
        && (state.version() < own.oldest()
            || (!builds.isEmpty() && builds.stream().noneMatch(Build::isUpgraded)));
  }

  /** Runs the action if no older node is heard, and otherwise completes {@link #failure}. */
  void await(Runnable action) {
    loop.schedule(
        LISTENING,
        () -> olderPeer.get().ifPresentOrElse(peer -> failure.complete(refusal(peer)), action));
  }

  CompletableFuture<IOException> failure() {
    return failure;
  }

  private static IOException refusal(String peer) {
    return new IOException(
        "a node of an earlier release still runs at "
            + peer
            + ", and this cluster rolls only from 0.5.1 with cluster version 5 on; nothing was"
            + " changed. Stop all nodes on all hosts, and then start them from this release");
  }
}
