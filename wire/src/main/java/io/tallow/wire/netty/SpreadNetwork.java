package io.tallow.wire.netty;

import io.tallow.wire.Address;
import io.tallow.wire.Request;
import io.tallow.wire.runtime.Network;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The network of a node that calls thousands of others. Sockets would take most of its loop's time,
 * so calls to all but the first few peers are encoded, sent and timed on other threads.
 */
public final class SpreadNetwork implements Network {
  /** A small cluster's calls cross no thread. */
  static final int PEERS_ON_OWN_LOOP = 64;

  private final NettyNetwork own;
  private final List<NettyNetwork> helpers;
  private final Map<Address, Integer> peerNumbers = new HashMap<>();

  /** Each helper has a loop of its own. */
  public SpreadNetwork(NettyNetwork own, List<NettyNetwork> helpers) {
    this.own = own;
    this.helpers = helpers;
  }

  @Override
  public <R> CompletableFuture<R> call(Address to, Request<R> request, Duration timeout) {
    NettyNetwork helper = helperFor(to);
    if (helper == null || request.cancellable()) {
      return own.call(to, request, timeout);
    }
    CompletableFuture<R> reply = new CompletableFuture<>();
    helper
        .loop()
        .execute(() -> {
          CompletableFuture<R> call = helper.call(to, request, timeout);
          call.whenComplete((value, failure) ->
              own.loop()
                  .execute(() -> {
                    var _ =
                        failure == null
                            ? reply.complete(value)
                            : reply.completeExceptionally(failure);
                  }));
        });
    return reply;
  }

  @Override
  public void connect(Address to) {
    NettyNetwork helper = helperFor(to);
    if (helper == null) {
      own.connect(to);
    } else {
      helper.loop().execute(() -> helper.connect(to));
    }
  }

  @Override
  public void serve(Handler handler) {
    own.serve(handler);
  }

  private @Nullable NettyNetwork helperFor(Address peer) {
    int number = peerNumbers.computeIfAbsent(peer, _ -> peerNumbers.size());
    return number < PEERS_ON_OWN_LOOP || helpers.isEmpty()
        ? null
        : helpers.get(number % helpers.size());
  }
}
