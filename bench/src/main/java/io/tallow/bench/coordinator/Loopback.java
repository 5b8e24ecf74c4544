package io.tallow.bench.coordinator;

import io.tallow.wire.Address;
import io.tallow.wire.CallFailure;
import io.tallow.wire.Done;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.PeerRequest;
import io.tallow.wire.Request;
import io.tallow.wire.Role;
import io.tallow.wire.layout.Replies;
import io.tallow.wire.netty.Credentials;
import io.tallow.wire.netty.NettyLoop;
import io.tallow.wire.netty.NettyNetwork;
import io.tallow.wire.netty.Transport;
import io.tallow.wire.peers.PeerService;
import io.tallow.wire.runtime.Network;
import io.tallow.wire.runtime.Stamp;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Gives each host of stand-ins a loopback address. All its nodes have one boot id. */
record Loopback(
    Transport transport,
    List<Address> coordinators,
    int firstPort,
    long bootId,
    Set<Address> powerless) {

  static final int DISK_SLOT = 0;
  static final int GATEWAY_SLOT = 1;
  static final int FIRST_STORAGE_SLOT = 2;

  private static final int LOOPS = 4;

  Loopback(Transport transport, List<Address> coordinators, int firstPort, long bootId) {
    this(transport, coordinators, firstPort, bootId, ConcurrentHashMap.newKeySet());
  }

  Address addressOf(int host, int slot) {
    return new Address(addressOf(host), firstPort + slot);
  }

  static String nameOf(Role role, int host, int slot) {
    return role.name().toLowerCase(Locale.ROOT) + "-" + host + "-" + slot;
  }

  NodeIdentity identity(Role role, int host, int slot) {
    return new NodeIdentity(
        nameOf(role, host, slot), role, labelOf(host), addressOf(host, slot), bootId);
  }

  void setPowered(Address node, boolean on) {
    var _ = on ? powerless.remove(node) : powerless.add(node);
  }

  static String labelOf(int host) {
    return "host-" + host;
  }

  /** It has connections of its own, and sends nothing while its node has no power. */
  Network networkOf(NodeIdentity node, NettyLoop loop) {
    Network outgoing =
        transport.network(loop, new Address(node.address().host(), 0)).fromOwnAddress();
    return new Network() {
      @Override
      public <R> CompletableFuture<R> call(Address to, Request<R> request, Duration timeout) {
        return powerless.contains(node.address())
            ? new CompletableFuture<>()
            : outgoing.call(to, request, timeout);
      }

      @Override
      public Stamp stamp() {
        return new Stamp();
      }

      @Override
      public void serve(Handler handler) {}
    };
  }

  static Transport transportWith(@Nullable Path credentials) throws IOException {
    return new Transport(
        credentials == null ? Optional.empty() : Optional.of(new Credentials(credentials)));
  }

  static List<NettyLoop> newLoops(String name) {
    return IntStream.range(0, LOOPS).mapToObj(i -> new NettyLoop(name + "-" + i)).toList();
  }

  void listen(StandIn node, NettyLoop loop) throws IOException {
    NettyNetwork network = transport.network(loop, node.identity.address());
    var service = new PeerService(network, node::handle);
    loop.execute(() ->
        network.serve(request ->
            node.isPowered()
                ? answer(request, service, loop).thenCompose(node::unlessPowerIsLost)
                : new CompletableFuture<>()));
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
