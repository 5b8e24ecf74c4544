package io.tallow.bench.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.UnixOperatingSystemMXBean;
import io.tallow.client.Pause;
import io.tallow.wire.CatalogDelta;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Role;
import io.tallow.wire.Route;
import io.tallow.wire.netty.NettyLoop;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/** Many hosts of stand-ins: gateways in this process, and the other nodes in {@link Shard}s. */
final class StandInFleet implements AutoCloseable {
  /**
   * A node's port, a connection to and from each coordinator, and both ends of those with deputies.
   */
  private static final int FILES_A_NODE = 20;

  private static final int FILES_A_PROCESS = 300;

  /** What a storage node has said of a region. */
  record Held(long epoch, long version, boolean hasHeir) {}

  private final Coordinators coordinators;
  private final Loopback loopback;
  private final int hosts;
  private final int storagePerHost;
  private final int hostsAShard;
  private final List<Process> shards = new ArrayList<>();

  private final List<NettyLoop> gatewayLoops = Loopback.newLoops("gateways");

  private final List<StandInGateway> gateways = new ArrayList<>();
  private final Set<String> working = ConcurrentHashMap.newKeySet();
  private final Map<String, Map<Long, Held>> heldByNode = new ConcurrentHashMap<>();

  private final Recorder waitMicros = new Recorder(3);

  /** The routes, as the first gateway knows them. */
  private final Map<Long, Route> routes = new ConcurrentHashMap<>();

  StandInFleet(
      Coordinators coordinators, int firstPort, int hosts, int storagePerHost, long bootId) {
    this.coordinators = coordinators;
    this.hosts = hosts;
    this.storagePerHost = storagePerHost;
    loopback = new Loopback(coordinators.transport(), coordinators.addresses(), firstPort, bootId);
    long filesAHost = FILES_A_NODE * (storagePerHost + 1L);
    int most = Math.clamp((openFileLimit() - FILES_A_PROCESS) / filesAHost, 1, hosts);
    hostsAShard = Math.ceilDiv(hosts, Math.ceilDiv(hosts, most));
  }

  /** The leader has a connection to and from each node, and cannot be split. */
  static void checkOpenFileLimit(int hosts, int storagePerHost) throws IOException {
    long needed = FILES_A_PROCESS + hosts * 2L * (storagePerHost + 2L);
    if (openFileLimit() < needed) {
      throw new IOException(
          "%d hosts need `ulimit -n %d`, and the limit is %d; raise it, or lower --hosts"
              .formatted(hosts, needed, openFileLimit()));
    }
  }

  private static long openFileLimit() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
        ? unix.getMaxFileDescriptorCount()
        : Integer.MAX_VALUE;
  }

  /** Starts the storage and disk nodes of the first hosts. */
  void launch(int count) throws IOException {
    for (int first = 0; first < count; first += hostsAShard) {
      Process shard = launch(first, Math.min(first + hostsAShard, count));
      shards.add(shard);
      Thread.ofPlatform()
          .daemon()
          .start(() -> shard.inputReader(UTF_8).lines().forEach(this::hear));
    }
  }

  void awaitLeases(int hostCount) throws IOException {
    Pause.until(
        "every stand-in to hold a lease",
        Duration.ofMinutes(2),
        () -> {
          if (!shards.stream().allMatch(Process::isAlive)) {
            throw new IOException("a process of stand-ins has ended");
          }
          return working.size() == hostCount * storagePerHost;
        });
  }

  /** Starts gateways on the first hosts, all at once. */
  void startGateways(int count) throws IOException {
    for (int number = 0; number < count; number++) {
      NettyLoop loop = gatewayLoops.get(number % gatewayLoops.size());
      NodeIdentity identity = loopback.identity(Role.GATEWAY, number, Loopback.GATEWAY_SLOT);
      var gateway = new StandInGateway(identity, loop, loopback, number == 0 ? this::follow : null);
      loopback.listen(gateway, loop);
      loop.execute(gateway::start);
      gateways.add(gateway);
    }
  }

  Set<Long> regionIds() {
    return Set.copyOf(routes.keySet());
  }

  /** The index up to which {@link #isServed} knows the routes. */
  long routesIndex() {
    return gateways.getFirst().index();
  }

  /** How long requests have waited for the leader's word on a version, since the last call. */
  Histogram takeWaits() {
    return waitMicros.getIntervalHistogram();
  }

  long regionsWithoutHeir() {
    return heldByNode.values().stream()
        .flatMap(held -> held.values().stream())
        .filter(held -> !held.hasHeir())
        .count();
  }

  int workingStorageNodes() {
    return working.size();
  }

  /** Not the very last, which a blackout takes. */
  int lastHostWithRegions() {
    return IntStream.range(0, hosts - 1)
        .filter(host ->
            IntStream.range(0, storagePerHost)
                .anyMatch(i -> !heldBy(storageName(host, i)).isEmpty()))
        .max()
        .orElseThrow();
  }

  void switchDisk(int host, boolean on) throws IOException {
    switchPower(host, Loopback.DISK_SLOT, on);
  }

  void cutPowerOfGateway(int host) throws IOException {
    if (host < gateways.size()) {
      gateways.get(host).setPowered(false);
      switchPower(host, Loopback.GATEWAY_SLOT, false);
    }
  }

  /** Gives the regions that the host's storage nodes had. */
  List<Long> cutPowerOfStorage(int host) throws IOException {
    List<Long> lost = new ArrayList<>();
    for (int i = 0; i < storagePerHost; i++) {
      String node = storageName(host, i);
      working.remove(node);
      switchPower(host, Loopback.FIRST_STORAGE_SLOT + i, false);
      lost.addAll(heldBy(node).keySet());
    }
    return lost;
  }

  /** Whether the region is gone, or routed to a working stand-in that has opened it. */
  boolean isServed(long regionId) {
    Route route = routes.get(regionId);
    return route == null || heldAsRouted(route) != null;
  }

  @Nullable Held heldAsRouted(Route route) {
    NodeIdentity owner = route.owner();
    Held held =
        owner == null || !working.contains(owner.name())
            ? null
            : heldBy(owner.name()).get(route.regionId());
    return held != null && held.epoch() == route.epoch() ? held : null;
  }

  /** Whether every gateway has seen this index. */
  boolean gatewaysHaveReached(long index) {
    return gateways.stream()
        .filter(StandIn::isPowered)
        .allMatch(gateway -> gateway.index() >= index);
  }

  @Override
  public void close() {
    // Through the handle, which leaves the pipe open for its reader to finish.
    shards.forEach(shard -> shard.toHandle().destroyForcibly());
    shards.forEach(shard -> shard.onExit().join());
    gatewayLoops.forEach(NettyLoop::close);
  }

  private Process launch(int firstHost, int endHost) throws IOException {
    List<String> arguments =
        List.of(
            "bench",
            "stand-ins",
            "--cluster-id=" + coordinators.clusterId(),
            "--port=" + loopback.firstPort(),
            "--boot=" + loopback.bootId(),
            "--first-host=" + firstHost,
            "--end-host=" + endHost,
            "--storage-per-host=" + storagePerHost,
            "--coordinator-port=" + coordinators.addresses().getFirst().port());
    return coordinators.processOf(arguments).redirectError(ProcessBuilder.Redirect.INHERIT).start();
  }

  private void hear(String line) {
    String[] words = line.split(" ", -1);
    switch (words[0]) {
      case "ready" -> working.add(words[1]);
      case "opened" ->
          heldBy(words[1])
              .put(
                  Long.valueOf(words[2]),
                  new Held(
                      Long.parseLong(words[3]),
                      Long.parseLong(words[4]),
                      Boolean.parseBoolean(words[5])));
      case "waited" -> waitMicros.recordValue(Long.parseLong(words[1]));
      case "closed" -> heldBy(words[1]).remove(Long.valueOf(words[2]));
      default -> System.err.println(line);
    }
  }

  private Map<Long, Held> heldBy(String node) {
    return heldByNode.computeIfAbsent(node, _ -> new ConcurrentHashMap<>());
  }

  private static String storageName(int host, int number) {
    return Loopback.nameOf(Role.STORAGE, host, Loopback.FIRST_STORAGE_SLOT + number);
  }

  private void switchPower(int host, int slot, boolean on) throws IOException {
    loopback.setPowered(loopback.addressOf(host, slot), on);
    for (Process shard : shards) {
      var orders = shard.outputWriter(UTF_8);
      orders.write(host + " " + slot + " " + on + "\n");
      orders.flush();
    }
  }

  private void follow(CatalogDelta delta) {
    delta.routes().forEach(route -> routes.put(route.regionId(), route));
    if (delta.complete()) {
      routes
          .keySet()
          .retainAll(delta.routes().stream().map(Route::regionId).collect(Collectors.toSet()));
    }
    delta.removed().forEach(routes::remove);
  }
}
