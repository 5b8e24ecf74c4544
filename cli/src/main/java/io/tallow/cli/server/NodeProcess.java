package io.tallow.cli.server;

import io.tallow.client.Pause;
import io.tallow.model.TallowException;
import io.tallow.wire.Address;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Role;
import io.tallow.wire.netty.NettyLoop;
import io.tallow.wire.netty.NettyNetwork;
import io.tallow.wire.netty.Transport;
import io.tallow.wire.node.CoordinatorClient;
import java.io.IOException;
import java.lang.ref.Reference;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings up the nodes of one process. There is no orderly shutdown: whatever was acknowledged is
 * already synced, so stopping and crashing are the same well-tested path.
 */
final class NodeProcess {
  private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);

  private final ServerCommand options;
  private final String name;
  private final NodeFolder folder;
  private final Transport transport;
  private final Monitoring monitoring;
  private volatile @Nullable NettyLoop ownLoop;
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private final CompletableFuture<@Nullable Void> stopped = new CompletableFuture<>();

  NodeProcess(ServerCommand options) throws IOException {
    this.options = options;
    this.name = options.nodeName();
    this.folder = new NodeFolder(options.folder, options.role, name);
    if (options.role.isVoter() || options.role == NodeKind.ALL) {
      new SpareRoom(options.folder).manage();
    }
    NativeLibraries.load(
        options.role,
        options.shared.credentials != null || options.shared.clientsUseTls(),
        options.folder);
    this.transport = new Transport(options.shared.nodeCredentials());
    this.monitoring = new Monitoring(transport, options.folder);
  }

  void start() throws IOException {
    boolean whole = options.role == NodeKind.ALL;
    List<Address> coordinators =
        whole ? List.of(inProcess(Role.COORDINATOR)) : options.network.coordinators();
    var loop = new NettyLoop(whole ? "monitoring" : options.role.toString());
    ownLoop = loop;
    NettyNetwork network = transport.network(loop, options.address());

    var ids = new ClusterIds(loop, network, coordinators);
    Optional<String> stored = folder.clusterId();
    if (!whole && stored.isPresent() && ids.isAnsweredBy(options.address(), stored.get())) {
      throw OwnAddress.taken(options.address());
    }
    // Thousands of nodes may be calling a coordinator, and each would cost it a handshake to
    // refuse.
    boolean listensLast = options.role == NodeKind.COORDINATOR && stored.isPresent();
    if (!listensLast) {
      network.listen(options.network.listen());
    }

    String clusterId =
        stored.isPresent() ? stored.get() : whole ? ClusterIds.random() : learnClusterId(ids, loop);
    // It can take seconds, so a folder has it done only until it has passed on this release.
    boolean isChecked =
        whole || folder.hasJoinedAtThisVersion() || checkUpgrade(ids, clusterId, coordinators);
    if (stored.isEmpty()) {
      folder.label(clusterId);
    }
    transport.join(clusterId);
    HeapTrimmer.start(options.role, stopped);
    if (options.role != NodeKind.STORAGE && options.role != NodeKind.GATEWAY) {
      Thread.ofPlatform().name("folder").daemon().start(() -> failure.complete(folder.awaitLoss()));
    }

    var roles = new Roles(options, clusterId, transport, coordinators, failure::complete, stopped);
    if (whole) {
      List<RunningNode> nodes = new ArrayList<>();
      for (Role role : List.of(Role.COORDINATOR, Role.STORAGE, Role.DISK, Role.GATEWAY)) {
        nodes.add(startInProcess(roles, role));
      }
      monitoring.watch(nodes);
      var leader = new CoordinatorClient(loop, network, coordinators);
      new VersionMailbox(options.folder)
          .serve(to ->
              CompletableFuture.completedFuture(new AdminRequest.RaiseVersion(to))
                  .thenComposeAsync(raise -> leader.call(raise, Duration.ofSeconds(20)), loop));
    } else {
      NodeIdentity self = identity(name, Role.valueOf(options.role.name()), options.address());
      monitoring.watch(List.of(roles.start(self, loop, network, options.folder)));
      if (listensLast) {
        network.listen(options.network.listen());
      }
      OwnAddress.leadsElsewhere(
              loop.newLoop("own-address"), self, clusterId, options.shared.nodeCredentials())
          .thenAccept(taken -> {
            if (taken) {
              failure.complete(OwnAddress.taken(self.address()));
            }
          });
      Thread.startVirtualThread(
          isChecked
              ? () -> checkAgainOnceReady(coordinators)
              : () -> checkUpgradeOnceReady(ids, clusterId, coordinators));
      refuseIfForeign(clusterId, ids.ask().orElse(clusterId));
    }
    LOG.info(
        "{} of cluster {} is listening on {}:{}",
        name,
        clusterId,
        options.network.listen(),
        options.network.port());
  }

  /** Gives false if no coordinator of an earlier release answers, which proves nothing yet. */
  private boolean checkUpgrade(ClusterIds ids, String clusterId, List<Address> coordinators)
      throws IOException {
    if (!ids.hasOlderCoordinator(clusterId)) {
      return false;
    }
    try (var client = new NodeClient(coordinators, options.shared.nodeCredentials())) {
      UpgradeCheck.run(client, coordinators);
    }
    folder.noteJoining();
    return true;
  }

  /** Older coordinators may start after this node, or come back after a refused full stop. */
  private void checkUpgradeOnceReady(ClusterIds ids, String clusterId, List<Address> coordinators) {
    try {
      monitoring.awaitReady();
      if (options.role.isVoter() && transport.olderPeer().isEmpty()) {
        // A follower is ready while its leader still listens for older nodes.
        Pause.sleep(Duration.ofSeconds(5));
      }
      if (transport.olderPeer().isEmpty()) {
        folder.noteJoining();
      } else {
        var _ = checkUpgrade(ids, clusterId, coordinators);
      }
    } catch (IOException refused) {
      failure.complete(refused);
    }
  }

  /** Earlier releases leave the folder's note in place, so the cluster may have gone back since. */
  private void checkAgainOnceReady(List<Address> coordinators) {
    try {
      monitoring.awaitReady();
      if (transport.olderPeer().isPresent()) {
        try (var client = new NodeClient(coordinators, options.shared.nodeCredentials())) {
          UpgradeCheck.runAgain(client, coordinators);
        }
      }
    } catch (IOException refused) {
      failure.complete(refused);
    }
  }

  private String learnClusterId(ClusterIds ids, NettyLoop loop) throws IOException {
    var trial = new Transport(options.shared.nodeCredentials());
    NettyNetwork network = trial.network(loop, new Address(Transport.IN_PROCESS, 0));
    Optional<String> learned =
        ids.learn(
            options.address(),
            options.folder.toAbsolutePath().resolve("../..").normalize(),
            id -> {
              trial.join(id);
              return network;
            });
    if (learned.isPresent() && options.role == NodeKind.COORDINATOR) {
      new AwaitedLog(options.folder).note();
    }
    return learned.orElseGet(ClusterIds::random);
  }

  /**
   * Ends a storage node, disk node or gateway as a kill would, and lets go of all that it holds.
   */
  void stop() throws IOException {
    Objects.requireNonNull(ownLoop).close();
    stopped.complete(null);
    failure.complete(new IOException(name + " was stopped"));
    folder.unlock();
  }

  /** Blocks for as long as the nodes can go on. */
  IOException awaitFailure() {
    Throwable cause;
    try {
      cause = TallowException.unwrap(failure.join());
    } finally {
      // Collecting the folder would release its lock.
      Reference.reachabilityFence(folder);
    }

    if (cause instanceof IOException expected) {
      return withFirstCause(expected);
    }
    LOG.error("{} cannot go on", name, cause);
    return new IOException(name + " stopped: " + cause, cause);
  }

  /** The Raft library keeps the system's own words, such as those for a full disk, in a cause. */
  private static IOException withFirstCause(IOException failure) {
    Throwable first = failure;
    while (first.getCause() != null) {
      first = first.getCause();
    }
    String reason = first.getMessage();
    return reason == null || String.valueOf(failure.getMessage()).contains(reason)
        ? failure
        : new IOException(failure.getMessage() + ": " + reason, failure);
  }

  /** Connections refuse a foreign node anyway. This tells whoever started it. */
  private void refuseIfForeign(String own, String theirs) throws IOException {
    if (!own.equals(theirs)) {
      throw new IOException(
          "%s belongs to cluster %s, but the coordinators run cluster %s; check --coordinators"
              .formatted(options.folder, own, theirs));
    }
  }

  private RunningNode startInProcess(Roles roles, Role role) throws IOException {
    String word = role.name().toLowerCase(Locale.ROOT);
    var loop = new NettyLoop(word);
    NodeIdentity self = identity(word + "-1", role, inProcess(role));
    return roles.start(
        self, loop, transport.network(loop, self.address()), options.folder.resolve(word));
  }

  private NodeIdentity identity(String nodeName, Role role, Address address) {
    return new NodeIdentity(
        nodeName,
        role,
        options.network.host(),
        address,
        new SecureRandom().nextLong(),
        options.network.rack());
  }

  /** These are stored with the data, and leave room for the coordinator's second address. */
  private static Address inProcess(Role role) {
    int port =
        switch (role) {
          case COORDINATOR -> 1;
          case STORAGE -> 3;
          case DISK -> 4;
          case GATEWAY -> 5;
          case ARBITER -> throw new IllegalArgumentException("one process has no arbiter");
        };
    return new Address(Transport.IN_PROCESS, port);
  }
}
