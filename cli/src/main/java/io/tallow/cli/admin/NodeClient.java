package io.tallow.cli.admin;

import io.tallow.cli.server.ClusterIds;
import io.tallow.model.TallowException;
import io.tallow.model.version.VersionRange;
import io.tallow.wire.Address;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.Request;
import io.tallow.wire.netty.Credentials;
import io.tallow.wire.netty.Hello;
import io.tallow.wire.netty.NettyLoop;
import io.tallow.wire.netty.NettyNetwork;
import io.tallow.wire.netty.Transport;
import io.tallow.wire.node.CoordinatorClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Talks to a cluster as its nodes do, so that it needs no gateway. Its methods block. */
public final class NodeClient implements AutoCloseable {
  private final NettyLoop loop = new NettyLoop("client");
  private final Transport transport;
  private final NettyNetwork network;
  private final List<Address> coordinators;
  private final CoordinatorClient leader;
  private boolean joined;

  public NodeClient(List<Address> coordinators, Optional<Credentials> credentials) {
    this.coordinators = coordinators;
    transport = new Transport(credentials);
    network = transport.network(loop, new Address(Transport.IN_PROCESS, 0));
    leader = new CoordinatorClient(loop, network, coordinators);
  }

  public <R> R askLeader(CoordinatorRequest<R> request, Duration limit) throws IOException {
    return await(() -> leader.call(request, limit));
  }

  public <R> R ask(Address node, Request<R> request, Duration limit) throws IOException {
    return await(() -> network.call(node, request, limit));
  }

  /** Returns the versions that a node of any release speaks, or nothing if it does not answer. */
  public Optional<VersionRange> versionsOf(Address node) {
    return CompletableFuture.completedFuture(node)
        .thenComposeAsync(network::greet, loop)
        .orTimeout(3, TimeUnit.SECONDS)
        .handle((hello, _) -> Optional.ofNullable(hello).map(Hello::versions))
        .join();
  }

  @Override
  public void close() {
    loop.close();
  }

  private <R> R await(Supplier<CompletableFuture<R>> call) throws IOException {
    if (!joined) {
      transport.join(
          new ClusterIds(loop, network, coordinators)
              .askAny()
              .orElseThrow(() ->
                  new IOException("too few of the coordinators at " + coordinators + " answer")));
      joined = true;
    }
    try {
      return CompletableFuture.supplyAsync(call, loop).thenCompose(reply -> reply).join();
    } catch (CompletionException failure) {
      throw new IOException(TallowException.unwrap(failure).getMessage(), failure);
    }
  }
}
