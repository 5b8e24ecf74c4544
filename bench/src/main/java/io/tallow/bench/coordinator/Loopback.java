package io.tallow.bench.coordinator;

import io.tallow.wire.Address;
import io.tallow.wire.CallFailure;
import io.tallow.wire.Done;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.PeerRequest;
import io.tallow.wire.Request;
import io.tallow.wire.Role;
import io.tallow.wire.layout.Replies;
import io.tallow.wire.netty.NettyLoop;
import io.tallow.wire.netty.NettyNetwork;
import io.tallow.wire.netty.Transport;
import io.tallow.wire.node.CoordinatorClient;
import io.tallow.wire.peers.PeerService;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** Gives each host of stand-ins a loopback address, and one link to each coordinator. */
record Loopback(
    Transport transport, List<Address> coordinators, int firstPort, Set<Address> powerless) {
  static final int DISK_SLOT = 0;
  static final int GATEWAY_SLOT = 1;
  static final int FIRST_STORAGE_SLOT = 2;

  private static final int LOOPS = 4;

  Loopback(Transport transport, List<Address> coordinators, int firstPort) {
    this(transport, coordinators, firstPort, ConcurrentHashMap.newKeySet());
  }

  Address addressOf(int host, int slot) {
    return new Address(addressOf(host), firstPort + slot);
  }

  static String nameOf(Role role, int host, int slot) {
    return role.name().toLowerCase(Locale.ROOT) + "-" + host + "-" + slot;
  }

  NodeIdentity identity(Role role, int host, int slot) {
    return new NodeIdentity(
        nameOf(role, host, slot), role, labelOf(host), addressOf(host, slot), 1);
  }

  void setPowered(Address node, boolean on) {
    var _ = on ? powerless.remove(node) : powerless.add(node);
  }

  static String labelOf(int host) {
    return "host-" + host;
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
        network.serve(request ->
            node.isPowered() ? answer(request, service, loop) : new CompletableFuture<>()));
    network.listen(node.identity.address().host());
  }

  /**
   * An observer knows who has power. Really pinging would keep a connection for each pair of nodes.
   */
  private CompletableFuture<?> answer(Request<?> request, PeerService service, NettyLoop loop) {
    if (!(request instanceof PeerRequest.Relay relay && relay.request() instanceof PeerRequest.Ping)
        || coordinators.contains(relay.to())) {
      return service.handle(request);
    }
    return powerless.contains(relay.to())
        ? loop.sleep(Duration.ofMillis(relay.timeoutMillis()))
            .thenApply(_ -> new PeerRequest.Relayed(new byte[0], CallFailure.Kind.TIMED_OUT))
        : CompletableFuture.completedFuture(new PeerRequest.Relayed(pong(), null));
  }

  private static byte[] pong() {
    var bytes = new ByteArrayOutputStream();
    Replies.to(PeerRequest.Ping.class).encode(Done.DONE).copyTo(bytes::write);
    return bytes.toByteArray();
  }

  private static String addressOf(int host) {
    return "127.1." + host / 250 + "." + (1 + host % 250);
  }
}
