package io.tallow.check.bench.coordinator;

import io.tallow.wire.Address;
import io.tallow.wire.CoordinatorClient;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Role;
import io.tallow.wire.netty.NettyLoop;
import io.tallow.wire.netty.NettyNetwork;
import io.tallow.wire.netty.Transport;
import io.tallow.wire.peers.PeerService;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Gives each host of stand-ins a loopback address, and one link to each coordinator. */
record Loopback(Transport transport, List<Address> coordinators, int firstPort) {
  static final int DISK_SLOT = 0;
  static final int GATEWAY_SLOT = 1;
  static final int FIRST_STORAGE_SLOT = 2;

  private static final int LOOPS = 4;

  static String nameOf(Role role, int host, int slot) {
    return role.name().toLowerCase(Locale.ROOT) + "-" + host + "-" + slot;
  }

  NodeIdentity identity(Role role, int host, int slot) {
    return new NodeIdentity(
        nameOf(role, host, slot),
        role,
        "host-" + host,
        new Address(addressOf(host), firstPort + slot),
        1);
  }

  CoordinatorClient clientOf(int host, NettyLoop loop) {
    var outgoing = transport.network(loop, new Address(addressOf(host), 0));
    return new CoordinatorClient(loop, outgoing, coordinators);
  }

  static List<NettyLoop> newLoops(String name) {
    return IntStream.range(0, LOOPS).mapToObj(i -> new NettyLoop(name + "-" + i)).toList();
  }

  void listen(StandIn node, NettyLoop loop) throws IOException {
    NettyNetwork network = transport.network(loop, node.identity.address());
    var service = new PeerService(network, node::handle);
    loop.execute(() ->
        network.serve(
            request -> node.isPowered() ? service.handle(request) : new CompletableFuture<>()));
    network.listen(node.identity.address().host());
  }

  private static String addressOf(int host) {
    return "127.1." + host / 250 + "." + (1 + host % 250);
  }
}
