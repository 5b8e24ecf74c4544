package io.tallow.cli.server;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.tallow.coordinator.CoordinatorConfig;
import io.tallow.coordinator.node.ArbiterNode;
import io.tallow.coordinator.node.CoordinatorNode;
import io.tallow.coordinator.raft.RaftConfig;
import io.tallow.coordinator.raft.RaftConfig.Peer;
import io.tallow.coordinator.raft.RaftPort;
import io.tallow.coordinator.raft.RatisConsensus;
import io.tallow.disk.DiskSettings;
import io.tallow.disk.client.QuorumLog;
import io.tallow.disk.client.ReplicatedObjects;
import io.tallow.disk.node.DiskNode;
import io.tallow.engine.ColumnarEngine;
import io.tallow.gateway.Gateway;
import io.tallow.gateway.GatewayConfig;
import io.tallow.storage.StorageNode;
import io.tallow.storage.config.HeapShare;
import io.tallow.storage.config.StorageConfig;
import io.tallow.wire.Address;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Role;
import io.tallow.wire.fair.SharedWorkers;
import io.tallow.wire.netty.Credentials;
import io.tallow.wire.netty.FileVolume;
import io.tallow.wire.netty.NettyLoop;
import io.tallow.wire.netty.NettyNetwork;
import io.tallow.wire.netty.SpreadNetwork;
import io.tallow.wire.netty.Transport;
import io.tallow.wire.node.CoordinatorClient;
import io.tallow.wire.peers.PeerNetwork;
import io.tallow.wire.peers.Pulse;
import io.tallow.wire.runtime.Environment;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import io.tallow.wire.runtime.Volume;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds each role from its parts, on the real clock, network and disk, and starts it. */
final class Roles {
  private static final int MIN_TOKEN_LENGTH = 16;
  private static final int DRAIN_SECONDS = 4;

  private final ServerCommand options;
  private final SharedOptions shared;
  private final String clusterId;
  private final Transport transport;
  private final List<Address> coordinators;
  private final Consumer<Throwable> onFailure;
  private final CompletableFuture<?> stopped;
  private final boolean whole;

  Roles(
      ServerCommand options,
      String clusterId,
      Transport transport,
      List<Address> coordinators,
      Consumer<Throwable> onFailure,
      CompletableFuture<?> stopped) {
    this.stopped = stopped;
    this.options = options;
    this.clusterId = clusterId;
    this.shared = options.shared;
    this.transport = transport;
    this.coordinators = coordinators;
    this.onFailure = onFailure;
    this.whole = options.role == NodeKind.ALL;
  }

  RunningNode start(NodeIdentity self, NettyLoop loop, NettyNetwork direct, Path folder)
      throws IOException {
    Network network = whole ? direct : amongPeers(self, loop, direct);
    var environment = new Environment(loop, network, new FileVolume(folder));
    return switch (self.role()) {
      case COORDINATOR -> coordinator(self, environment, folder);
      case ARBITER -> arbiter(self, environment, folder);
      case STORAGE -> storage(self, environment);
      case DISK -> disk(self, environment);
      case GATEWAY -> gateway(self, loop, network, environment.volume());
    };
  }

  private Network amongPeers(NodeIdentity self, NettyLoop loop, NettyNetwork direct) {
    var peers =
        new PeerNetwork(
            loop, self.role() == Role.COORDINATOR ? spread(self, direct) : direct, self.role());
    var own = loop.newLoop("pulse");
    new Pulse(peers, own, transport.network(own, self.address()), self, coordinators).start();
    return peers;
  }

  private Network spread(NodeIdentity self, NettyNetwork direct) {
    int helpers = Math.min(4, Runtime.getRuntime().availableProcessors() / 2);
    return new SpreadNetwork(
        direct,
        Stream.generate(() -> transport.network(new NettyLoop("calls"), self.address()))
            .limit(helpers)
            .toList());
  }

  private RunningNode coordinator(NodeIdentity self, Environment environment, Path folder)
      throws IOException {
    RatisConsensus consensus = consensus(self, environment, folder);
    var node = new CoordinatorNode(environment, coordinatorConfig(self), consensus);
    node.failure().thenAccept(onFailure);
    node.listenForOlderNodes(transport::olderPeer);
    var awaited = new AwaitedLog(folder);
    if (awaited.isNoted()) {
      node.awaitLog().thenRunAsync(awaited::arrived, Thread::startVirtualThread);
    }
    if (!whole) {
      var place = new Place(folder, self.address().host());
      if (place.isNew()) {
        node.takeForACopy().thenRunAsync(place::note, Thread::startVirtualThread);
      }
    }
    begin(environment.loop(), node::start);
    return new RunningNode(
        environment.loop(), () -> node.isReady() && consensus.isReady(), node::metrics);
  }

  private RunningNode arbiter(NodeIdentity self, Environment environment, Path folder)
      throws IOException {
    RatisConsensus consensus = consensus(self, environment, folder);
    begin(environment.loop(), new ArbiterNode(environment, self, coordinators, consensus)::start);
    return new RunningNode(environment.loop(), consensus::isReady, List::of);
  }

  private RatisConsensus consensus(NodeIdentity self, Environment environment, Path folder)
      throws IOException {
    var peerLoop = new NettyLoop("raft");
    NettyNetwork peerNetwork = transport.network(peerLoop, RaftPort.of(self.address()));
    if (!whole) {
      peerNetwork.listen(options.network.listen());
    }
    List<Peer> members =
        IntStream.range(0, coordinators.size())
            .mapToObj(i -> new Peer(NodeKind.coordinatorName(i), RaftPort.of(coordinators.get(i))))
            .toList();
    Path log = folder.resolve("raft");
    int snapshotEntries = RaftConfig.DEFAULT_SNAPSHOT_ENTRIES;
    RaftConfig raft =
        self.role() == Role.ARBITER
            ? RaftConfig.ofArbiter(RaftPort.of(self.address()), members, log, snapshotEntries)
            : new RaftConfig(self.name(), members, log, snapshotEntries);
    return new RatisConsensus(raft, environment.loop(), peerLoop, peerNetwork, onFailure);
  }

  private CoordinatorConfig coordinatorConfig(NodeIdentity self) {
    var config =
        CoordinatorConfig.of(self, coordinators, whole ? 1 : shared.copies())
            .withClusterId(clusterId)
            .withHeapBytes(whole ? heap() / 3 : heap())
            .withDeputiesAlways(Boolean.getBoolean("tallow.deputies"))
            .withOneMachine(options.oneMachine)
            .withAutoBalance(!shared.noBalance);
    if (shared.logQuorum != null) {
      config = config.withLogQuorum(shared.logQuorum);
    }
    if (shared.silence != null) {
      config = config.withSilence(shared.silence);
    }
    if (shared.keepResults != null) {
      config = config.withKeepResults(shared.keepResults);
    }
    return shared.defaultRegions == null
        ? config
        : config.withDefaultRegions(shared.defaultRegions);
  }

  private RunningNode storage(NodeIdentity self, Environment environment) {
    Loop loop = environment.loop();
    Network network = environment.network();
    CoordinatorClient leader = leader(environment);
    long heap = storageHeap(options.role);
    var config =
        StorageConfig.of(
            self,
            heap,
            Objects.requireNonNullElse(shared.flushAge, StorageConfig.DEFAULT_FLUSH_AGE));
    int cores = Runtime.getRuntime().availableProcessors();
    var workers = new SharedWorkers(loop, cores);
    var engine =
        new ColumnarEngine(workers.forUpkeep(), cores, HeapShare.ofEngine(heap), System::nanoTime);
    var log = new QuorumLog(loop, network, leader, HeapShare.LOG_LAG.of(heap));
    var node =
        new StorageNode(
            environment,
            config,
            leader,
            log,
            new ReplicatedObjects(loop, network, log, leader),
            engine,
            workers);
    begin(loop, node::start);
    return new RunningNode(loop, node::isReady, node::metrics);
  }

  private RunningNode disk(NodeIdentity self, Environment environment) {
    Long rate = shared.repairMegabytes;
    DiskSettings settings =
        rate == null ? DiskSettings.DEFAULTS : DiskSettings.DEFAULTS.repairingAt(rate << 20);
    var node = new DiskNode(environment, self, leader(environment), settings);
    node.loss().thenAccept(onFailure);
    begin(environment.loop(), () -> node.start().whenComplete((_, failure) -> failIf(failure)));
    return new RunningNode(environment.loop(), node::isReady, node::metrics);
  }

  private RunningNode gateway(NodeIdentity self, NettyLoop loop, Network network, Volume volume)
      throws IOException {
    var config =
        new GatewayConfig(
            new InetSocketAddress(options.network.listen(), options.network.port()),
            new InetSocketAddress(options.network.listen(), options.network.port() + 1),
            rootToken(),
            clientTls(),
            whole ? heap() / 4 : heap(),
            Runtime.getRuntime().availableProcessors(),
            Objects.requireNonNullElse(shared.slowQuery, GatewayConfig.DEFAULT_SLOW_QUERY),
            Objects.requireNonNullElse(shared.keepResults, CoordinatorConfig.DEFAULT_KEEP_RESULTS),
            shared.alertmanagers(),
            clusterId);
    var node = new Gateway(loop, network, volume, self, coordinators, config);
    node.start(loop);
    // Requests in flight are answered first, so that a planned restart fails none.
    Runnable drain =
        () -> node.drain().completeOnTimeout(null, DRAIN_SECONDS, TimeUnit.SECONDS).join();
    var hook = new Thread(drain);
    Runtime.getRuntime().addShutdownHook(hook);
    stopped.thenRun(() -> Runtime.getRuntime().removeShutdownHook(hook));
    return new RunningNode(loop, node::isReady, node::metrics);
  }

  private @Nullable String rootToken() throws IOException {
    Path file = given(shared.rootTokenFile, CredentialsCommand.ROOT_TOKEN);
    if (file == null) {
      return null;
    }
    String token = Files.readString(file).strip();
    if (token.length() < MIN_TOKEN_LENGTH) {
      throw new IOException(
          "the root token in " + file + " must have at least " + MIN_TOKEN_LENGTH + " characters");
    }
    return token;
  }

  private @Nullable SslContext clientTls() throws IOException {
    Path certificate = given(shared.clientCertificate, Credentials.CERTIFICATE);
    Path key = given(shared.clientKey, Credentials.KEY);
    if (!shared.clientsUseTls() || certificate == null || key == null) {
      return null;
    }
    return SslContextBuilder.forServer(certificate.toFile(), key.toFile())
        .keyStoreType(Credentials.KEY_STORE)
        .build();
  }

  /** Returns the file that an option names, or else the standard one among the credentials. */
  private @Nullable Path given(@Nullable Path option, String standard) {
    return option != null || shared.credentials == null
        ? option
        : shared.credentials.resolve(standard);
  }

  private CoordinatorClient leader(Environment environment) {
    var client = new CoordinatorClient(environment.loop(), environment.network(), coordinators);
    if (!whole) {
      MovedLeader.keepNoted(environment.loop(), options.folder, coordinators, clusterId, client);
    }
    return client;
  }

  private void begin(Loop loop, Runnable start) {
    CompletableFuture.runAsync(start, loop).whenComplete((_, failure) -> failIf(failure));
  }

  private void failIf(@Nullable Throwable failure) {
    if (failure != null) {
      onFailure.accept(failure);
    }
  }

  /** Throws if a storage node of this process could not keep within its heap. */
  static void checkHeap(NodeKind kind) throws IOException {
    if (kind.leastHeapMegabytes() > 0 && storageHeap(kind) < HeapShare.LEAST_HEAP) {
      throw new IOException(
          "a heap of %d MB is too small for --role %s; set TALLOW_JAVA_OPTIONS=-Xmx%dm or more"
              .formatted(heap() >> 20, kind, kind.leastHeapMegabytes()));
    }
  }

  /**
   * In one process, the gateway's shares and catalog take five twenty-fourths of the heap, the
   * coordinator's two, and two are left for the disk node.
   */
  private static long storageHeap(NodeKind kind) {
    return kind == NodeKind.ALL ? heap() / 24 * 15 : heap();
  }

  private static long heap() {
    return Runtime.getRuntime().maxMemory();
  }
}
