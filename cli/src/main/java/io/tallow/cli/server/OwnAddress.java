package io.tallow.cli.server;

import io.tallow.wire.Address;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.PeerRequest;
import io.tallow.wire.netty.Credentials;
import io.tallow.wire.netty.NettyLoop;
import io.tallow.wire.netty.Transport;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Finds out whether a node's address leads to another, as a copy's can to its original (S17). */
final class OwnAddress {
  private static final Duration PERIOD = Duration.ofSeconds(3);

  private OwnAddress() {}

  static IOException taken(Address address) {
    return new IOException(
        "%s leads to another node of this cluster; give this one its own --address or --port"
            .formatted(address));
  }

  /**
   * Asks until somebody answers there, closes the loop, and says whether that was another process.
   */
  static CompletableFuture<Boolean> leadsElsewhere(
      NettyLoop loop, NodeIdentity self, String clusterId, Optional<Credentials> credentials) {
    // The node's own transport would hand it the call without the network.
    var outside = new Transport(credentials);
    outside.join(clusterId);
    var answer = new CompletableFuture<Boolean>();
    loop.execute(() -> askLater(loop, outside.network(loop, self.address()), self, answer));
    return answer.whenComplete((_, _) -> loop.close());
  }

  private static void askLater(
      Loop loop, Network network, NodeIdentity self, CompletableFuture<Boolean> answer) {
    loop.sleep(PERIOD)
        .thenCompose(_ -> network.call(self.address(), new PeerRequest.Identify(), PERIOD))
        .whenComplete((life, failure) -> {
          if (failure == null) {
            answer.complete(life.bootId() != self.bootId());
          } else {
            askLater(loop, network, self, answer);
          }
        });
  }
}
