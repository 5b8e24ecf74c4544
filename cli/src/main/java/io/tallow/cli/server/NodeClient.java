package io.tallow.cli.server;

import io.tallow.coordinator.raft.RaftPort;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.version.VersionRange;
import io.tallow.wire.Address;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.RaftRequest;
import io.tallow.wire.Request;
import io.tallow.wire.netty.Credentials;
import io.tallow.wire.netty.Hello;
import io.tallow.wire.netty.NettyLoop;
import io.tallow.wire.netty.NettyNetwork;
import io.tallow.wire.netty.Transport;
import io.tallow.wire.node.CoordinatorClient;
import io.tallow.wire.peers.ReleaseQuestion;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Talks to a cluster as its nodes do, so that it needs no gateway. Its methods block. */
public final class NodeClient implements AutoCloseable {
  private static final Duration GREETING_LIMIT = Duration.ofSeconds(3);

  private final NettyLoop loop = new NettyLoop("client");
  private final Transport transport;
  private final NettyNetwork network;
  private final List<Address> coordinators;
  private final CoordinatorClient leader;
  private final Expectation expectation;
  private final Set<Address> moved = new HashSet<>();
  private boolean joined;

  /** Refuses the cluster that answers, before anything is asked of it, if it is the wrong one. */
  public interface Expectation {
    void check(String clusterId) throws IOException;
  }

  public NodeClient(List<Address> coordinators, Optional<Credentials> credentials) {
    this(coordinators, credentials, _ -> {});
  }

  public NodeClient(
      List<Address> coordinators, Optional<Credentials> credentials, Expectation expectation) {
    this.expectation = expectation;
    this.coordinators = coordinators;
    transport = new Transport(credentials);
    network = transport.network(loop, new Address(Transport.IN_PROCESS, 0));
    leader = new CoordinatorClient(loop, network, coordinators);
  }

  public <R> R askLeader(CoordinatorRequest<R> request, Duration limit) throws IOException {
    try {
      return await(() -> leader.call(request, limit));
    } catch (IOException failure) {
      boolean wasSilent =
          failure.getCause() instanceof CompletionException cause
              && TallowException.of(cause).code() == ErrorCode.UNAVAILABLE;
      if (!wasSilent || !findMoved()) {
        throw failure;
      }
      return await(() -> leader.call(request, limit));
    }
  }

  /** A coordinator that has moved may lead. Its peers know where it is. */
  private boolean findMoved() {
    boolean found = false;
    for (Address coordinator : coordinators) {
      for (Address peer : peersOf(coordinator)) {
        Address address = RaftPort.coordinatorAt(peer);
        if (!coordinators.contains(address) && moved.add(address)) {
          loop.execute(() -> leader.heardFrom(address));
          found = true;
        }
      }
    }
    return found;
  }

  private List<Address> peersOf(Address coordinator) {
    try {
      return ask(RaftPort.of(coordinator), new RaftRequest.AskPeers(), Duration.ofSeconds(1))
          .addresses();
    } catch (IOException absentOrOlder) {
      return List.of();
    }
  }

  public <R> R ask(Address node, Request<R> request, Duration limit) throws IOException {
    return await(() -> network.call(node, request, limit));
  }

  /** Returns the versions that a node of any release speaks, or nothing if it does not answer. */
  public Optional<VersionRange> versionsOf(Address node) {
    return CompletableFuture.completedFuture(node)
        .thenComposeAsync(network::greet, loop)
        .orTimeout(GREETING_LIMIT.toSeconds(), TimeUnit.SECONDS)
        .handle((hello, _) -> Optional.ofNullable(hello).map(Hello::versions))
        .join();
  }

  /** Returns those of the nodes that answer as release 0.5.0 does. */
  List<Address> findTooOld(List<Address> nodes) throws IOException {
    List<CompletableFuture<ReleaseQuestion.Answer>> answers =
        await(() ->
            CompletableFuture.completedFuture(
                nodes.stream()
                    .map(node ->
                        network
                            .call(node, ReleaseQuestion.REQUEST, GREETING_LIMIT)
                            .handle((_, failure) -> ReleaseQuestion.answerOf(failure)))
                    .toList()));
    return IntStream.range(0, nodes.size())
        .filter(i -> answers.get(i).join() == ReleaseQuestion.Answer.TOO_OLD)
        .mapToObj(nodes::get)
        .toList();
  }

  @Override
  public void close() {
    loop.close();
  }

  private <R> R await(Supplier<CompletableFuture<R>> call) throws IOException {
    if (!joined) {
      String clusterId =
          new ClusterIds(loop, network, coordinators)
              .askAny()
              .orElseThrow(() ->
                  new IOException("too few of the coordinators at " + coordinators + " answer"));
      expectation.check(clusterId);
      transport.join(clusterId);
      joined = true;
    }
    try {
      return CompletableFuture.supplyAsync(call, loop).thenCompose(reply -> reply).join();
    } catch (CompletionException failure) {
      throw new IOException(TallowException.unwrap(failure).getMessage(), failure);
    }
  }
}
