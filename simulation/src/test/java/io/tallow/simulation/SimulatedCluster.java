package io.tallow.simulation;

import io.tallow.coordinator.CoordinatorConfig;
import io.tallow.coordinator.LogQuorum;
import io.tallow.coordinator.node.CoordinatorNode;
import io.tallow.coordinator.raft.RaftConfig;
import io.tallow.coordinator.raft.SimulatedVoters;
import io.tallow.coordinator.replica.Committed;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.disk.DiskSettings;
import io.tallow.disk.LogRecord;
import io.tallow.disk.client.QuorumLog;
import io.tallow.disk.client.ReplicatedObjects;
import io.tallow.disk.node.DiskNode;
import io.tallow.engine.ColumnarEngine;
import io.tallow.engine.Engine;
import io.tallow.engine.EngineMemory;
import io.tallow.gateway.Gateway;
import io.tallow.gateway.GatewayConfig;
import io.tallow.gateway.routing.Router;
import io.tallow.model.FlushMark;
import io.tallow.model.TallowException;
import io.tallow.model.bytes.ByteSink;
import io.tallow.model.bytes.FrameChecksum;
import io.tallow.model.version.Feature;
import io.tallow.model.version.VersionRange;
import io.tallow.storage.StorageNode;
import io.tallow.storage.config.HeapShare;
import io.tallow.storage.config.StorageConfig;
import io.tallow.wire.Address;
import io.tallow.wire.CatalogDelta;
import io.tallow.wire.DeputyRequest;
import io.tallow.wire.Done;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Request;
import io.tallow.wire.Role;
import io.tallow.wire.StorageRequest.Applied;
import io.tallow.wire.StorageRequest.RegionStatus;
import io.tallow.wire.fair.SharedWorkers;
import io.tallow.wire.node.CoordinatorClient;
import io.tallow.wire.peers.PeerNetwork;
import io.tallow.wire.peers.Pulse;
import io.tallow.wire.runtime.Environment;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import io.tallow.wire.simulated.Cores;
import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.SimulatedVolume;
import io.tallow.wire.simulated.World;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.slf4j.LoggerFactory;

/** Wires the real nodes to simulated machines. */
final class SimulatedCluster {
  private static final int HOSTS = 4;

  /** What storage nodes that start from now on can hold. */
  private static final long HEAP = 512 << 20;

  private static final EngineMemory SMALL_CACHES =
      new EngineMemory(
          128 << 20, 256 << 10, 64 << 10, 1 << 20, 340 << 10, 128 << 10, 64 << 20, 64 << 20);

  EngineMemory engineMemory = SMALL_CACHES;
  int mostRegions = 10_000;

  /** The length of a log tail that starts a flush, on nodes whose work takes no time. */
  long flushBytes = 1 << 10;

  /** Every life of every storage node. */
  private final List<StorageNode> storageNodes = new ArrayList<>();

  /** Wraps the engines of storage nodes that start from now on, unless their work takes time. */
  UnaryOperator<Engine> engines = UnaryOperator.identity();

  /** For coordinators that start from now on. */
  int copies = 3;

  boolean onOneMachine;
  boolean deputiesAlways = Boolean.getBoolean("tallow.deputies");
  LogQuorum logQuorum = LogQuorum.THREE_OF_FOUR;
  DiskSettings diskSettings = DiskSettings.SMALL;
  long unflushedLimit = 64 << 20;

  /** Whether coordinators that start from now on find that their machines have rebooted. */
  boolean inNewPlaces;

  /** Gives the hosts their racks, for nodes that start from now on. */
  UnaryOperator<String> rackOfHost = _ -> null;

  private BiPredicate<Machine, Request<?>> droppedCalls = (_, _) -> false;
  private CompletableFuture<Void> releaseOfCalls = new CompletableFuture<>();
  private final Fetches fetches = new Fetches(this::committedState);
  private Predicate<Request<?>> heldRequests = _ -> false;
  private CompletableFuture<Void> releaseOfRequests = new CompletableFuture<>();

  private record Node(String name, Role role, String host) {}

  /** Why coordinators would have exited. */
  final List<String> refusals = new ArrayList<>();

  final World world;
  private final IdealConsensus consensus;
  private final Map<Machine, Node> nodes = new LinkedHashMap<>();
  private final Map<Machine, Router> routers = new LinkedHashMap<>();
  private final Map<Machine, CoordinatorNode> coordinatorNodes = new LinkedHashMap<>();
  private final Map<Machine, CoordinatorClient> clients = new LinkedHashMap<>();
  private final Map<Machine, VersionRange> builds = new LinkedHashMap<>();

  /** Machines with another build that do not know that hint, as 0.5.0 does not. */
  final Set<Machine> skipsSnapshotOrders = new HashSet<>();

  private final Map<Machine, HttpPort> ports = new LinkedHashMap<>();
  private final Map<String, Cores> cores = new LinkedHashMap<>();
  private List<Address> coordinators;
  private final CoordinatorNode mirror;
  private Duration flushAge;
  private UnaryOperator<Object> distortion = UnaryOperator.identity();
  private UnaryOperator<byte[]> storedObjects = UnaryOperator.identity();

  private UnaryOperator<Request<?>> rewrite = request -> request;
  private ObjLongConsumer<LogRecord> logWatcher = (_, _) -> {};

  final SimulatedAlertmanager alertmanager;

  /** Set it before any node has started. It changes the order of a seed's events. */
  boolean runsAlerts;

  /** For gateways that start from now on: which of their calls are never answered. */
  BiPredicate<Machine, Request<?>> droppedGatewayCalls;

  SimulatedCluster(World world, IdealConsensus consensus) {
    alertmanager = new SimulatedAlertmanager(world);
    this.world = world;
    this.consensus = consensus;
    add(Role.COORDINATOR, 3);
    add(Role.DISK, HOSTS);
    add(Role.STORAGE, HOSTS);
    add(Role.GATEWAY, 2);
    coordinators = machines(Role.COORDINATOR).stream().map(Machine::address).toList();
    flushAge = Duration.ofSeconds(world.random().nextInt(1, 12));

    Machine apart = world.machine("mirror");
    NodeIdentity identity =
        new NodeIdentity("mirror", Role.COORDINATOR, "none", apart.address(), 0);
    mirror =
        new CoordinatorNode(
            apart.boot(),
            CoordinatorConfig.of(identity, coordinators, 3)
                .withVersions(new VersionRange(0, Integer.MAX_VALUE)),
            consensus.mirror());
    consensus.mirror().start(mirror);
  }

  /** Call it before any node has started. */
  void putOnOneHost() {
    copies = 1;
    nodes.replaceAll((_, node) -> new Node(node.name(), node.role(), "host-1"));
  }

  private void add(Role role, int count) {
    for (int i = 1; i <= count; i++) {
      String name = role.name().toLowerCase(Locale.ROOT) + "-" + i;
      nodes.put(world.machine(name), new Node(name, role, "host-" + i));
    }
  }

  /**
   * Gives each of these hosts its cores, a disk node, a storage node and a gateway. Work there
   * takes time, and nodes run as a server's do: with a pulse, the usual flushes and HTTP.
   */
  void deployOn(Map<String, Cores> hosts) {
    cores.putAll(hosts);
    List.of(Role.DISK, Role.STORAGE, Role.GATEWAY).forEach(role -> add(role, hosts.size()));
    nodes.forEach((machine, node) -> machine.runOn(hosts.get(node.host())));
  }

  /** Has the coordinators elect by the real rules. Call it before any node boots. */
  SimulatedVoters holdRealElections() {
    return consensus.giveWayToVoters(
        machines(Role.COORDINATOR).stream()
            .map(machine -> new RaftConfig.Peer(nodes.get(machine).name(), machine.address()))
            .toList());
  }

  /** Call it before any node boots. */
  void keepOneCoordinator() {
    machines(Role.COORDINATOR).stream().skip(1).forEach(nodes::remove);
    coordinators = coordinators.subList(0, 1);
    consensus.shrinkToOneMember();
  }

  /** Gives so many hosts one core each, and returns those by the host's name. */
  Map<String, Cores> deployOnSingleCores(int hosts) {
    for (int host = 1; host <= hosts; host++) {
      cores.put("host-" + host, new Cores(world, 1));
    }
    deployOn(Map.copyOf(cores));
    return cores;
  }

  void deployOnAmpleCores() {
    deployOn(hosts().stream().collect(Collectors.toMap(host -> host, _ -> new Cores(world, 4))));
  }

  /** How many regions have been taken over by heirs that had them open. */
  long takeovers() {
    return storageNodes.stream()
        .flatMap(node -> node.metrics().stream())
        .filter(metric -> metric.name().equals("tallow_storage_takeovers_total"))
        .mapToLong(metric -> (long) metric.value())
        .sum();
  }

  /** For storage nodes that start from now on. */
  void setFlushAge(Duration age) {
    flushAge = age;
  }

  Machine addDisk(String name, String host) {
    return addNode(name, Role.DISK, host);
  }

  Machine addNode(String name, Role role, String host) {
    Machine machine = world.machine(name);
    nodes.put(machine, new Node(name, role, host));
    bootIfDown(machine);
    return machine;
  }

  /** Starts another node, with an empty disk, at a machine's address. */
  void replaceNode(Machine machine, String name, Role role, String host) {
    machine.replaceVolume(new SimulatedVolume());
    nodes.put(machine, new Node(name, role, host));
    bootIfDown(machine);
  }

  /** Starts a node again with its own disk, at another address. */
  void moveNode(Machine machine) {
    Node node = nodes.remove(machine);
    machine.kill();
    Machine moved = world.machine("moved " + node.name());
    moved.replaceVolume(machine.volume());
    nodes.put(moved, node);
    bootIfDown(moved);
  }

  void restartAs(Machine machine, VersionRange build) {
    install(machine, build);
    machine.kill();
    bootIfDown(machine);
  }

  /** What each storage and disk node believes. */
  List<Boolean> isOn(Feature feature) {
    return nodes.keySet().stream()
        .filter(machine -> nodes.get(machine).role() != Role.COORDINATOR)
        .filter(machine -> !routers.containsKey(machine))
        .map(machine -> clients.get(machine).isOn(feature))
        .toList();
  }

  /** Returns whom a storage or disk node takes for its deputy, or null. */
  Machine deputyOf(Machine machine) {
    Address deputy = clients.get(machine).deputy().orElse(null);
    return nodes.keySet().stream()
        .filter(other -> other.address().equals(deputy))
        .findFirst()
        .orElse(null);
  }

  /** For the machine's next start. */
  void install(Machine machine, VersionRange build) {
    builds.put(machine, build);
  }

  /** Takes a machine and its disk away for good. */
  void destroy(Machine machine) {
    machine.losePower();
    nodes.remove(machine);
    routers.remove(machine);
  }

  /** Changes what every storage node says of its regions from now on. */
  void distortConfirmations(UnaryOperator<RegionStatus> change) {
    distortStorageReplies(reply ->
        reply instanceof Applied applied
            ? new Applied(applied.regions().stream().map(change).toList())
            : reply);
  }

  void distortStorageReplies(UnaryOperator<Object> change) {
    distortion = change;
  }

  /** Storage nodes then write manifests as 0.5.0 did. */
  void omitFlushMarks() {
    storedObjects =
        object -> {
          int mark = FlushMark.sectionIn(object).length;
          if (mark == 0) {
            return object;
          }
          var sink = new ByteSink(object.length);
          sink.put(object, 0, object.length - mark - Long.BYTES);
          FrameChecksum.append(sink);
          return sink.toArray();
        };
  }

  void dropStorageCalls(BiPredicate<Machine, Request<?>> isDropped) {
    holdStorageCalls(isDropped);
  }

  /** Holds storage nodes' calls until the returned future is completed. */
  CompletableFuture<Void> holdStorageCalls(BiPredicate<Machine, Request<?>> isHeld) {
    droppedCalls = isHeld;
    releaseOfCalls = new CompletableFuture<>();
    return releaseOfCalls;
  }

  /** Holds requests on their way to storage nodes until the returned future is completed. */
  CompletableFuture<Void> holdStorageRequests(Predicate<Request<?>> isHeld) {
    heldRequests = isHeld;
    releaseOfRequests = new CompletableFuture<>();
    return releaseOfRequests;
  }

  Fetches fetches() {
    return fetches;
  }

  void rewriteStorageRequests(UnaryOperator<Request<?>> change) {
    rewrite = change;
  }

  void watchLogs(ObjLongConsumer<LogRecord> watcher) {
    logWatcher = watcher;
  }

  void alsoWatchLogs(ObjLongConsumer<LogRecord> watcher) {
    ObjLongConsumer<LogRecord> first = logWatcher;
    logWatcher =
        (record, index) -> {
          first.accept(record, index);
          watcher.accept(record, index);
        };
  }

  ClusterState committedState() {
    return mirror.committed().cluster();
  }

  List<Machine> machines() {
    return List.copyOf(nodes.keySet());
  }

  List<Machine> machines(Role role) {
    return nodes.keySet().stream().filter(machine -> nodes.get(machine).role() == role).toList();
  }

  List<Machine> sameHost(Machine one) {
    return nodes.keySet().stream()
        .filter(other -> nodes.get(other).host().equals(nodes.get(one).host()))
        .toList();
  }

  List<Machine> onHost(String host) {
    return nodes.keySet().stream()
        .filter(machine -> nodes.get(machine).host().equals(host))
        .toList();
  }

  String hostOf(Machine machine) {
    return nodes.get(machine).host();
  }

  List<String> hosts() {
    return nodes.values().stream().map(Node::host).distinct().toList();
  }

  Router router(Machine gateway) {
    return routers.get(gateway);
  }

  CoordinatorNode coordinator(Machine machine) {
    return coordinatorNodes.get(machine);
  }

  HttpPort port(Machine gateway) {
    return ports.get(gateway);
  }

  /** Returns the one host that is ever drained, so that three always remain. */
  String drainableHost() {
    return "host-" + HOSTS;
  }

  Committed committed() {
    return mirror.committed();
  }

  CatalogDelta committedSince(long index) {
    return mirror.committed().history().since(index);
  }

  /** Runs a client's request on a gateway's loop. It is lost if that gateway is down. */
  void onAnyGateway(Consumer<Router> request) {
    List<Router> started = List.copyOf(routers.values());
    Router router = started.get(world.random().nextInt(started.size()));
    router.loop().execute(() -> request.accept(router));
  }

  /** A real process exits when it cannot start, and its supervisor starts it again. */
  private Done exitAndRestart(Machine machine, Throwable failure) {
    if (!(TallowException.unwrap(failure) instanceof IOException)) {
      // Only an injected fault is excused. A logged error fails the run.
      LoggerFactory.getLogger(SimulatedCluster.class).error("a disk node cannot start", failure);
    }
    machine.kill();
    world.schedule(Duration.ofMillis(200), () -> bootIfDown(machine));
    return Done.DONE;
  }

  void bootIfDown(Machine machine) {
    if (machine.isRunning()) {
      return;
    }
    Node node = nodes.get(machine);
    LoggerFactory.getLogger(SimulatedCluster.class).info("boot {}", node.name());
    Environment bare = consensus.share(node.name(), machine.boot());
    PeerNetwork peers =
        new PeerNetwork(
            bare.loop(),
            builds.containsKey(machine)
                ? new HintSkippingNetwork(
                    bare.network(), () -> skipsSnapshotOrders.contains(machine))
                : bare.network(),
            node.role());
    Environment environment = new Environment(bare.loop(), peers, bare.volume());
    VersionRange build = builds.getOrDefault(machine, VersionRange.OF_THIS_BUILD);
    if (!build.equals(VersionRange.OF_THIS_BUILD)) {
      environment =
          new Environment(
              environment.loop(),
              new OtherBuildNetwork(environment.network(), build),
              environment.volume());
    }
    Loop loop = environment.loop();
    Network network =
        node.role() != Role.STORAGE
            ? environment.network()
            : new DistortingNetwork(
                new HoldingNetwork(
                    new RewritingNetwork(environment.network(), request -> rewrite.apply(request)),
                    request -> heldRequests.test(request),
                    () -> loop.adopt(releaseOfRequests)),
                reply -> distortion.apply(reply),
                object -> storedObjects.apply(object),
                request ->
                    droppedCalls.test(
                        machine,
                        request instanceof DeputyRequest.Forward forward
                            ? forward.request()
                            : request),
                () -> loop.adopt(releaseOfCalls));
    NodeIdentity identity =
        new NodeIdentity(
            node.name(),
            node.role(),
            node.host(),
            machine.address(),
            world.random().nextLong(),
            rackOfHost.apply(node.host()));
    CoordinatorClient client = new CoordinatorClient(loop, network, coordinators);
    clients.put(machine, client);
    Cores own = cores.get(node.host());
    if (own != null) {
      Environment second = machine.addLoop();
      new Pulse(peers, second.loop(), second.network(), identity, coordinators).start();
    }
    switch (node.role()) {
      case COORDINATOR -> {
        var coordinator =
            new CoordinatorNode(
                environment,
                CoordinatorConfig.of(identity, coordinators, copies)
                    .withLogQuorum(logQuorum)
                    .withOneMachine(onOneMachine)
                    .withDeputiesAlways(deputiesAlways)
                    .withClusterId(runsAlerts ? alertmanager.cluster : "")
                    .withVersions(build),
                consensus.join(node.name(), machine, loop));
        if (inNewPlaces) {
          coordinator.takeForACopy();
        }
        coordinator.failure().thenAccept(reason -> refusals.add(reason.getMessage()));
        coordinatorNodes.put(machine, coordinator);
        coordinator.start();
      }
      case ARBITER -> throw new IllegalArgumentException("the ideal log has no arbiter");
      case DISK ->
          new DiskNode(environment, identity, client, diskSettings)
              .start()
              .exceptionally(failure -> exitAndRestart(machine, failure));
      case STORAGE -> {
        var workers = new SharedWorkers(loop, own == null ? 2 : own.count());
        var log = new QuorumLog(loop, network, client);
        var storage =
            new StorageNode(
                new Environment(loop, network, environment.volume()),
                new StorageConfig(
                    identity,
                    HEAP,
                    unflushedLimit,
                    flushAge,
                    own == null ? flushBytes : 32 << 20,
                    2,
                    mostRegions),
                client,
                StampChecks.watching(log, (record, index) -> logWatcher.accept(record, index)),
                fetches.around(
                    new ReplicatedObjects(loop, network, log, client), identity.name(), loop),
                own == null
                    ? engines.apply(
                        new ColumnarEngine(loop.workers(), 2, engineMemory, loop::nanoTime))
                    : costlyEngine(loop, workers.forUpkeep(), own),
                workers);
        storageNodes.add(storage);
        storage.start();
      }
      case GATEWAY -> {
        if (own == null) {
          routers.put(machine, new Router(loop, watched(machine, network), identity, coordinators));
          if (runsAlerts) {
            alertmanager.serve(machine, routers.get(machine));
          }
          routers.get(machine).start();
        } else {
          startGateway(machine, loop, network, identity, own);
        }
      }
    }
  }

  private Network watched(Machine gateway, Network network) {
    BiPredicate<Machine, Request<?>> isDropped = droppedGatewayCalls;
    return isDropped == null
        ? network
        : new DistortingNetwork(
            network,
            reply -> reply,
            object -> object,
            request -> isDropped.test(gateway, request),
            CompletableFuture::new);
  }

  private Engine costlyEngine(Loop loop, Executor upkeep, Cores own) {
    Engine engine =
        new ColumnarEngine(upkeep, own.count(), HeapShare.ofEngine(HEAP), loop::nanoTime);
    return CostlyEngine.around(engine, world, loop, upkeep);
  }

  private void startGateway(
      Machine machine, Loop loop, Network network, NodeIdentity identity, Cores own) {
    var unused = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    var config =
        new GatewayConfig(
            unused,
            unused,
            null,
            null,
            1 << 30,
            own.count(),
            Duration.ofDays(1),
            Duration.ofMinutes(15),
            runsAlerts ? List.of(alertmanager.seenFrom(machine)) : List.of(),
            alertmanager.cluster);
    var gateway =
        new Gateway(
            loop,
            new CostlyGatewayNetwork(world, loop, network),
            machine.volume(),
            identity,
            coordinators,
            config);
    routers.put(machine, gateway.router());
    ports.put(machine, new HttpPort(world, machine, loop, gateway.http()));
    gateway.join();
  }
}
