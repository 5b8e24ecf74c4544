package io.tallow.check.bench.coordinator;

import io.tallow.client.Pause;
import io.tallow.wire.Address;
import io.tallow.wire.CatalogDelta;
import io.tallow.wire.CoordinatorClient;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Role;
import io.tallow.wire.Route;
import io.tallow.wire.netty.NettyLoop;
import io.tallow.wire.netty.NettyNetwork;
import io.tallow.wire.netty.Transport;
import io.tallow.wire.peers.PeerService;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Many hosts of stand-ins. Each host has a loopback address, and one link to each coordinator. */
final class StandInFleet implements AutoCloseable {
  private static final int LOOPS = 4;

  /** Hosts join in waves, as they would in a rolling deployment. */
  private static final int HOSTS_A_WAVE = 50;

  private static final int GATEWAYS_A_WAVE = 20;

  record Host(StandInDisk disk, List<StandInStorage> storage) {}

  private final Transport transport;
  private final List<Address> coordinators;
  private final int firstPort;
  private final List<NettyLoop> loops = newLoops("stand-ins");

  /** Decoding every gateway's copy of the catalog takes long, and must not delay heartbeats. */
  private final List<NettyLoop> gatewayLoops = newLoops("gateways");

  private final List<StandInGateway> gateways = new ArrayList<>();
  private final List<Host> hosts = new ArrayList<>();
  private final Map<String, StandInStorage> storageByName = new LinkedHashMap<>();

  /** The routes, as the first gateway knows them. */
  private final Map<Long, Route> routes = new ConcurrentHashMap<>();

  StandInFleet(Transport transport, List<Address> coordinators, int firstPort) {
    this.transport = transport;
    this.coordinators = coordinators;
    this.firstPort = firstPort;
  }

  void start(int hostCount, int storagePerHost) throws IOException {
    for (int number = 0; number < hostCount; number++) {
      hosts.add(build(number, storagePerHost));
    }
    inWaves(host -> List.of(host.disk()));
    inWaves(host -> List.copyOf(host.storage()));
    Pause.until(
        "every stand-in to hold a lease",
        Duration.ofMinutes(2),
        () -> storageByName.values().stream().allMatch(StandInStorage::isReady));
  }

  /** Starts gateways on the first hosts, a few at a time, each fetching the whole catalog. */
  void startGateways(int count) throws IOException {
    for (int number = 0; number < count; number++) {
      NettyLoop loop = gatewayLoops.get(number % LOOPS);
      Consumer<CatalogDelta> listener = number == 0 ? this::follow : _ -> {};
      var gateway =
          new StandInGateway(
              identity(Role.GATEWAY, number, 1), loop, clientOf(number, loop), listener);
      listen(gateway, loop);
      loop.execute(gateway::start);
      gateways.add(gateway);
      if (gateways.size() % GATEWAYS_A_WAVE == 0 || gateways.size() == count) {
        Pause.until("gateways to start", Duration.ofMinutes(1), () -> gatewaysHaveReached(1));
      }
    }
  }

  /** The index up to which {@link #isServed} knows the routes. */
  long routesIndex() {
    return gateways.getFirst().index();
  }

  List<Host> hosts() {
    return hosts;
  }

  Collection<StandInStorage> storage() {
    return storageByName.values();
  }

  /** Whether the region is gone, or routed to a working stand-in that has opened it. */
  boolean isServed(long regionId) {
    Route route = routes.get(regionId);
    return route == null || heldAsRouted(route) != null;
  }

  StandInStorage.@Nullable Held heldAsRouted(Route route) {
    StandInStorage owner = route.owner() == null ? null : storageByName.get(route.owner().name());
    StandInStorage.Held held =
        owner == null || !owner.isPowered() ? null : owner.regions().get(route.regionId());
    return held != null && held.epoch() == route.epoch() ? held : null;
  }

  /** Whether every gateway has seen this index. */
  boolean gatewaysHaveReached(long index) {
    return gateways.stream().allMatch(gateway -> gateway.index() >= index);
  }

  @Override
  public void close() {
    loops.forEach(NettyLoop::close);
    gatewayLoops.forEach(NettyLoop::close);
  }

  private Host build(int number, int storageCount) throws IOException {
    NettyLoop loop = loops.get(number % LOOPS);
    CoordinatorClient client = clientOf(number, loop);
    var disk = new StandInDisk(identity(Role.DISK, number, 0), loop, client);

    listen(disk, loop);
    List<StandInStorage> storage = new ArrayList<>();
    for (int i = 0; i < storageCount; i++) {
      var node = new StandInStorage(identity(Role.STORAGE, number, 2 + i), loop, client);
      listen(node, loop);
      storage.add(node);
      storageByName.put(node.identity.name(), node);
    }
    return new Host(disk, storage);
  }

  private CoordinatorClient clientOf(int host, NettyLoop loop) {
    var outgoing = transport.network(loop, new Address(addressOf(host), 0));
    return new CoordinatorClient(loop, outgoing, coordinators);
  }

  private static List<NettyLoop> newLoops(String name) {
    return IntStream.range(0, LOOPS).mapToObj(i -> new NettyLoop(name + "-" + i)).toList();
  }

  private void listen(StandIn node, NettyLoop loop) throws IOException {
    NettyNetwork network = transport.network(loop, node.identity.address());
    var service = new PeerService(network, node::handle);
    loop.execute(() ->
        network.serve(
            request -> node.isPowered() ? service.handle(request) : new CompletableFuture<>()));
    network.listen(node.identity.address().host());
  }

  private void inWaves(Function<Host, List<StandIn>> nodes) throws IOException {
    for (int number = 0; number < hosts.size(); number++) {
      nodes.apply(hosts.get(number)).forEach(node -> node.loop.execute(node::start));
      if (number % HOSTS_A_WAVE == 0) {
        Pause.sleep(Duration.ofMillis(250));
      }
    }
  }

  private void follow(CatalogDelta delta) {
    delta.routes().forEach(route -> routes.put(route.regionId(), route));
    delta.removed().forEach(routes::remove);
  }

  private NodeIdentity identity(Role role, int host, int slot) {
    String name = role.name().toLowerCase(Locale.ROOT) + "-" + host + "-" + slot;
    return new NodeIdentity(
        name, role, "host-" + host, new Address(addressOf(host), firstPort + slot), 1);
  }

  private static String addressOf(int host) {
    return "127.1." + host / 250 + "." + (1 + host % 250);
  }
}
