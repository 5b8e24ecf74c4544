package io.tallow.coordinator.leader;

import io.tallow.coordinator.state.Build;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.version.Tagged;
import io.tallow.model.version.VersionRange;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Operation;
import io.tallow.wire.Role;
import io.tallow.wire.VersionReport;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a cluster within its version, so that any node can go back to the release before. The
 * version rises only when every node has the new one, and an operator asks or the cluster is new.
 */
final class ClusterVersion {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterVersion.class);

  private final Set<Long> refusedLives = new HashSet<>();
  private final Workspace workspace;
  private final VersionRange own;

  ClusterVersion(Workspace workspace, VersionRange own) {
    this.workspace = workspace;
    this.own = own;
  }

  /**
   * Raises a new or a fully stopped cluster as little as it can, since the other nodes' builds are
   * not yet known.
   */
  void start() {
    ClusterState state = workspace.state();
    if (state.version() < own.oldest()) {
      boolean founding = state.index() == 0 && own.oldest() < own.newest();
      workspace.change(new Change.VersionRaised(own.oldest(), founding));
    }
  }

  /** Refuses a node that lacks the cluster's version, and a request that needs a later one. */
  void admit(CoordinatorRequest<?> request) {
    switch (request) {
      case CoordinatorRequest.Register r -> admit(r.node(), r.versions(), r.heapBytes());
      case CoordinatorRequest.AcquireLease r -> admit(r.node(), r.versions(), r.heapBytes());
      case CoordinatorRequest.FetchCatalog r -> r.requireSpeaks(workspace.state().version());
      case CoordinatorRequest.ChangeSchema _, AdminRequest.CreateToken _ -> {
        requireFounded();
        check(request);
      }
      case AdminRequest.RaiseVersion r when r.to() != 0 -> requireFounded();
      case AdminRequest.StartOperation r
          when r.operation() instanceof Operation.Restore
              || r.operation() instanceof Operation.RestoreAll -> {
        requireFounded();
        check(request);
      }
      default -> check(request);
    }
  }

  /**
   * A new cluster takes no database before it knows its version, since statements would follow the
   * oldest version's rules until then.
   */
  private void requireFounded() {
    ClusterState state = workspace.state();
    if (state.isFounding()
        && state.catalog().databases().isEmpty()
        && !coordinatorsHave(state.version())) {
      throw new TallowException(
          ErrorCode.UNAVAILABLE, "the new cluster waits for all its coordinators to join");
    }
  }

  /** Throws if a request or a record uses something that the cluster has not turned on. */
  void check(Object value) {
    int version = workspace.state().version();
    int needed = version < own.newest() ? Tagged.versionNeededBy(value) : version;
    if (needed > version) {
      throw new TallowException(
          ErrorCode.NOT_SUPPORTED,
          "this needs cluster version %d, and the cluster runs at %d; see tallow cluster version"
              .formatted(needed, version));
    }
  }

  CompletableFuture<VersionReport> raise(int to) {
    ClusterState state = workspace.state();
    List<VersionReport.Node> nodes =
        state.nodes().stream()
            .map(node -> new VersionReport.Node(node.name(), state.versionsOf(node.identity())))
            .toList();
    if (to > state.version()) {
      List<String> lacking =
          nodes.stream().filter(node -> !node.speaks(to)).map(VersionReport.Node::name).toList();
      if (!lacking.isEmpty()) {
        throw refusal(to, "upgrade or remove " + String.join(", ", lacking) + " first");
      }
      if (!coordinatorsHave(to)) {
        throw refusal(to, "not every coordinator has reported that it has it");
      }
      workspace.change(new Change.VersionRaised(to));
    }
    var report = new VersionReport(state.version(), nodes);
    return workspace.answer(() -> report);
  }

  private void admit(NodeIdentity node, VersionRange versions, long heapBytes) {
    ClusterState state = workspace.state();
    if (!versions.contains(state.version())) {
      String reason =
          "%s speaks %s, and the cluster runs at version %d"
              .formatted(node.name(), versions, state.version());
      // The node itself asks again and again, in silence.
      if (refusedLives.add(node.bootId())) {
        LOG.warn("{}; restart it from a release that has that version", reason);
      }
      throw new TallowException(ErrorCode.NOT_SUPPORTED, reason);
    }

    if (state.versionsOf(node) == null) {
      workspace.change(
          new Change.BuildReported(
              new Build(node.name(), node.bootId(), versions, heapBytes, true)));
    }
  }

  /** Call it when a node has joined. */
  void finishFounding() {
    ClusterState state = workspace.state();
    for (int version = own.newest(); state.isFounding() && version > state.version(); version--) {
      if (coordinatorsHave(version)) {
        workspace.change(new Change.VersionRaised(version));
      }
    }
  }

  private boolean coordinatorsHave(int version) {
    ClusterState state = workspace.state();
    long able =
        state.nodes(Role.COORDINATOR).stream()
            .map(node -> state.versionsOf(node.identity()))
            .filter(versions -> versions != null && versions.contains(version))
            .count();
    return own.contains(version) && able >= workspace.config().coordinators().size();
  }

  private static TallowException refusal(int version, String reason) {
    return new TallowException(
        ErrorCode.INVALID_VALUE, "cannot turn on version " + version + ": " + reason);
  }
}
