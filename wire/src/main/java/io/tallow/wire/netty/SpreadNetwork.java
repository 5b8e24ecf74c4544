package io.tallow.wire.netty;

import io.tallow.wire.Address;
import io.tallow.wire.Request;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import java.time.Duration;
import java.util.ArrayList;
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

  private record Helper(NettyNetwork network, Handover there, Handover back) {}

  private final NettyNetwork own;
  private final List<Helper> helpers;
  private final Map<Address, Integer> peerNumbers = new HashMap<>();

  /** Each helper has a loop of its own. */
  public SpreadNetwork(NettyNetwork own, List<NettyNetwork> helpers) {
    this.own = own;
    this.helpers =
        helpers.stream()
            .map(other ->
                new Helper(
                    other,
                    new Handover(own.loop(), other.loop()),
                    new Handover(other.loop(), own.loop())))
            .toList();
  }

  @Override
  public <R> CompletableFuture<R> call(Address to, Request<R> request, Duration timeout) {
    Helper helper = helperFor(to);
    if (helper == null || request.cancellable()) {
      return own.call(to, request, timeout);
    }
    CompletableFuture<R> reply = new CompletableFuture<>();
    helper.there.add(() -> {
      CompletableFuture<R> call = helper.network.call(to, request, timeout);
      call.whenComplete((value, failure) ->
          helper.back.add(() -> {
            var _ = failure == null ? reply.complete(value) : reply.completeExceptionally(failure);
          }));
    });
    return reply;
  }

  @Override
  public void connect(Address to) {
    Helper helper = helperFor(to);
    if (helper == null) {
      own.connect(to);
    } else {
      helper.there.add(() -> helper.network.connect(to));
    }
  }

  @Override
  public void serve(Handler handler) {
    own.serve(handler);
  }

  private @Nullable Helper helperFor(Address peer) {
    int number = peerNumbers.computeIfAbsent(peer, _ -> peerNumbers.size());
    return number < PEERS_ON_OWN_LOOP || helpers.isEmpty()
        ? null
        : helpers.get(number % helpers.size());
  }

  /** Passes the tasks of one turn together, since waking a thread costs as much as a send. */
  private static final class Handover {
    private final Loop from;
    private final Loop to;
    private List<Runnable> waiting = new ArrayList<>();

    Handover(Loop from, Loop to) {
      this.from = from;
      this.to = to;
    }

    void add(Runnable task) {
      if (waiting.isEmpty()) {
        from.execute(this::pass);
      }
      waiting.add(task);
    }

    private void pass() {
      List<Runnable> tasks = waiting;
      waiting = new ArrayList<>();
      to.execute(() -> tasks.forEach(NettyLoop::runLogged));
    }
  }
}
