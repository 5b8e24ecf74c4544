package io.tallow.wire.netty;

import io.tallow.wire.Address;
import io.tallow.wire.Request;
import io.tallow.wire.runtime.Destination;
import io.tallow.wire.runtime.Network;
import io.tallow.wire.runtime.Stamp;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The network of a node that has thousands of peers. Sockets would take most of its loop's time, so
 * all but the first few connections in each direction are run by other threads.
 */
public final class SpreadNetwork implements Network {
  /** A small cluster's calls cross no thread. */
  static final int PEERS_ON_OWN_LOOP = 64;

  private record Helper(NettyNetwork network, HelperLoop loop) {}

  private final NettyNetwork own;
  private final List<Helper> helpers;
  private final Set<Address> ownPeers = new HashSet<>();

  /** Each helper has a loop of its own. */
  public SpreadNetwork(NettyNetwork own, List<NettyNetwork> helpers) {
    this.own = own;
    this.helpers =
        helpers.stream()
            .map(helper -> new Helper(helper, new HelperLoop(own.loop(), helper.loop())))
            .toList();
  }

  @Override
  public <R> CompletableFuture<R> call(Address to, Request<R> request, Duration timeout) {
    Helper helper = helperFor(to);
    if (helper == null) {
      return own.call(to, request, timeout);
    }
    return across(
        helper.loop()::toHelper,
        helper.loop()::toNode,
        request,
        () -> helper.network().call(to, request, timeout));
  }

  @Override
  public Destination destination(Address to) {
    Helper helper = helperFor(to);
    return helper == null ? own.destination(to) : new HelpedDestination(helper, to);
  }

  /** An address whose connection a helper runs. */
  private static final class HelpedDestination implements Destination {
    private final Helper helper;
    private final Address to;

    /** It belongs to the helper's loop. */
    private @Nullable Destination direct;

    HelpedDestination(Helper helper, Address to) {
      this.helper = helper;
      this.to = to;
    }

    @Override
    public <R> Sent send(Request<R> request, long now, long deadline, Receiver<R> receiver) {
      var call = new HelpedCall<>(helper.loop(), receiver);
      helper
          .loop()
          .toHelper(() -> {
            if (direct == null) {
              direct = helper.network().destination(to);
            }
            call.sent = direct.send(request, now, deadline, call);
          });
      return call;
    }
  }

  /** Hears a call's end on the helper's loop, and tells the caller on the node's. */
  private static final class HelpedCall<R> implements Destination.Receiver<R>, Destination.Sent {
    private final HelperLoop loop;
    private final Destination.Receiver<R> caller;

    /** It belongs to the helper's loop. */
    Destination.Sent sent = () -> {};

    private boolean cancelled;

    HelpedCall(HelperLoop loop, Destination.Receiver<R> caller) {
      this.loop = loop;
      this.caller = caller;
    }

    @Override
    public void answered(R reply) {
      loop.toNode(() -> {
        if (!cancelled) {
          caller.answered(reply);
        }
      });
    }

    @Override
    public void failed(Throwable failure) {
      loop.toNode(() -> {
        if (!cancelled) {
          caller.failed(failure);
        }
      });
    }

    @Override
    public void cancel() {
      cancelled = true;
      loop.toHelper(() -> sent.cancel());
    }
  }

  @Override
  public void connect(Address to) {
    Helper helper = helperFor(to);
    if (helper == null) {
      own.connect(to);
    } else {
      helper.loop().toHelper(() -> helper.network().connect(to));
    }
  }

  @Override
  public Stamp stamp() {
    return own.stamp();
  }

  @Override
  public void serve(Handler handler) {
    for (Helper helper : helpers) {
      HelperLoop loop = helper.loop();
      helper
          .network()
          .serve(
              request -> across(loop::toNode, loop::toHelper, request, () -> own.handle(request)));
    }
    // Last, so that calls from within this process come straight to the node's loop.
    own.serve(handler);
    own.shareConnectionsWith(helpers.stream().map(Helper::network).toList());
  }

  /** Starts a request on another loop, and completes the result on this one. */
  private static <R> CompletableFuture<R> across(
      Executor there, Executor here, Request<?> request, Supplier<CompletableFuture<R>> start) {
    CompletableFuture<R> result = new CompletableFuture<>();
    there.execute(() -> {
      CompletableFuture<R> started = start.get();
      if (request.cancellable()) {
        result.whenCompleteAsync((_, _) -> started.cancel(false), there);
      }
      started.whenComplete((value, failure) ->
          here.execute(() -> {
            var _ =
                failure == null ? result.complete(value) : result.completeExceptionally(failure);
          }));
    });
    return result;
  }

  private @Nullable Helper helperFor(Address peer) {
    if (ownPeers.size() < PEERS_ON_OWN_LOOP) {
      ownPeers.add(peer);
    }
    // The hash is mixed, since a cluster's addresses may all differ by even numbers.
    return helpers.isEmpty() || ownPeers.contains(peer)
        ? null
        : helpers.get(((peer.hashCode() * 0x9e3779b1) >>> 16) % helpers.size());
  }
}
