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
import io.tallow.wire.runtime.Network;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Answers pings, relays calls, and hands everything else to the node's own handler. */
public final class PeerService implements Network.Handler {
  /** Time for a relay's own report of a time-out to come back. */
  private static final Duration RETURN_TRIP = Duration.ofMillis(100);

  private final Network direct;
  private final Network.Handler node;

  public PeerService(Network direct, Network.Handler node) {
    this.direct = direct;
    this.node = node;
  }

  /** The caller's side of a relay. It ends as a direct call would, as far as that can be known. */
  static <R> CompletableFuture<R> callThrough(
      Network direct, Address relay, Address to, Request<R> request, Duration timeout) {
    CompletableFuture<Relayed> call =
        direct.call(relay, new Relay(to, request, timeout.toMillis()), timeout.plus(RETURN_TRIP));
    CompletableFuture<R> reply =
        call.handle((relayed, failure) -> {
          if (failure != null) {
            throw failureAtRelay(TallowException.unwrap(failure), to);
          }
          if (relayed.failure() != null) {
            throw new CallFailure(relayed.failure(), to);
          }
          return decode(request, relayed.reply());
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

      case Relay relay -> {
        CompletableFuture<?> call =
            direct.call(relay.to(), relay.request(), Duration.ofMillis(relay.timeoutMillis()));
        yield Network.passCancel(
            call.handle((reply, failure) -> relayed(relay.request(), reply, failure)), call);
      }
      default -> node.handle(request);
    };
  }

  private static Relayed relayed(Request<?> request, Object reply, @Nullable Throwable failure) {
    if (failure == null) {
      var bytes = new ByteArrayOutputStream();
      Replies.to(request.getClass()).encode(reply).copyTo(bytes::write);
      return new Relayed(bytes.toByteArray(), null);
    }
    if (TallowException.unwrap(failure) instanceof CallFailure call) {
      return new Relayed(new byte[0], call.kind());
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
