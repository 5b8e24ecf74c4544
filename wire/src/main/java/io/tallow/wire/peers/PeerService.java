package io.tallow.wire.peers;

import io.tallow.model.TallowException;
import io.tallow.wire.Address;
import io.tallow.wire.CallFailure;
import io.tallow.wire.Done;
import io.tallow.wire.PeerRequest;
import io.tallow.wire.PeerRequest.Relay;
import io.tallow.wire.PeerRequest.Relayed;
import io.tallow.wire.Request;
import io.tallow.wire.layout.Replies;
import io.tallow.wire.netty.Costs;
import io.tallow.wire.runtime.Network;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Answers pings, relays calls, and hands everything else to the node's own handler. */
public final class PeerService implements Network.Handler {
  /** Time for a relay's own report of a time-out to come back. */
  private static final Duration RETURN_TRIP = Duration.ofMillis(100);

  private final Network direct;
  private final Network.Handler node;
  private final boolean isVoter;

  /**
   * The nodes that have refused a relayed call in this tick. All who miss a node ask the same
   * relays, and each try would cost a new socket. It is null where nothing ticks.
   */
  private final @Nullable Set<Address> justRefused;

  public PeerService(Network direct, Network.Handler node) {
    this(direct, node, false, null);
  }

  PeerService(
      Network direct, Network.Handler node, boolean isVoter, @Nullable Set<Address> justRefused) {
    this.justRefused = justRefused;
    this.isVoter = isVoter;
    this.direct = direct;
    this.node = node;
  }

  /** The caller's side of a relay. It ends as a direct call would, as far as that can be known. */
  static <R> CompletableFuture<R> callThrough(
      Network direct, Address relay, Address to, Request<R> request, Duration timeout) {
    return callThrough(
        direct,
        relay,
        new Relay(to, request, timeout.toMillis()),
        relayed -> decode(request, relayed.reply()));
  }

  /** Succeeds if the relay reaches the node, and gives whether the relay is a voter. */
  static CompletableFuture<Boolean> pingThrough(
      Network direct, Address relay, Address to, Duration timeout) {
    return callThrough(
        direct, relay, new Relay(to, new PeerRequest.Ping(), timeout.toMillis()), Relayed::isVoter);
  }

  private static <R> CompletableFuture<R> callThrough(
      Network direct, Address relay, Relay request, Function<Relayed, R> reader) {
    Address to = request.to();
    CompletableFuture<Relayed> call =
        direct.call(relay, request, RETURN_TRIP.plusMillis(request.timeoutMillis()));
    CompletableFuture<R> reply =
        call.handle((relayed, failure) -> {
          if (failure != null) {
            throw failureAtRelay(TallowException.unwrap(failure), to);
          }
          if (relayed.failure() != null) {
            throw new CallFailure(relayed.failure(), to);
          }
          return reader.apply(relayed);
        });
    return Network.passCancel(reply, call);
  }

  /** That the relay's process is gone says nothing about the target's. */
  private static RuntimeException failureAtRelay(Throwable cause, Address to) {
    return cause instanceof CallFailure call
        ? new CallFailure(call.mayBeDelivered() ? call.kind() : CallFailure.Kind.UNSENT, to)
        : TallowException.of(cause);
  }

  @Override
  public CompletableFuture<?> handle(Request<?> request) {
    ReleaseQuestion.refuseIfAsked(request);
    return request instanceof PeerRequest<?> own ? handleOwn(own) : node.handle(request);
  }

  private CompletableFuture<?> handleOwn(PeerRequest<?> request) {
    return switch (request) {
      case PeerRequest.Ping _ -> CompletableFuture.completedFuture(Done.DONE);

      case PeerRequest.Echo echo -> CompletableFuture.completedFuture(echo);
      case Relay relay when wasJustRefused(relay) ->
          CompletableFuture.completedFuture(
              new Relayed(new byte[0], CallFailure.Kind.REFUSED, isVoter));
      case Relay relay -> {
        if (!(relay.request() instanceof PeerRequest.Ping)) {
          Costs.countRelayedCall();
        }
        CompletableFuture<?> call =
            direct.call(relay.to(), relay.request(), Duration.ofMillis(relay.timeoutMillis()));
        yield Network.passCancel(
            call.handle((reply, failure) -> relayed(relay, reply, failure)), call);
      }
      default -> node.handle(request);
    };
  }

  /** Only a ping takes an old refusal, since other requests prove a death with theirs. */
  private boolean wasJustRefused(Relay relay) {
    return justRefused != null
        && relay.request() instanceof PeerRequest.Ping
        && justRefused.contains(relay.to());
  }

  private Relayed relayed(Relay relay, Object reply, @Nullable Throwable failure) {
    if (failure == null) {
      var bytes = new ByteArrayOutputStream();
      Replies.to(relay.request().getClass()).encode(reply).copyTo(bytes::write);
      return new Relayed(bytes.toByteArray(), null, isVoter);
    }
    if (TallowException.unwrap(failure) instanceof CallFailure call) {
      if (justRefused != null && call.kind() == CallFailure.Kind.REFUSED) {
        justRefused.add(relay.to());
      }
      return new Relayed(new byte[0], call.kind(), isVoter);
    }
    throw TallowException.of(failure);
  }

  @SuppressWarnings("unchecked") // The request's type determines its reply's.
  private static <R> R decode(Request<R> request, byte[] bytes) {
    return (R)
        Replies.to(request.getClass())
            .decode((offset, length) -> Arrays.copyOfRange(bytes, offset, offset + length));
  }
}
