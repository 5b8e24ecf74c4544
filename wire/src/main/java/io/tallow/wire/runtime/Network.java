package io.tallow.wire.runtime;

import io.tallow.wire.Address;
import io.tallow.wire.Request;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Typed calls between nodes. Call it on the loop; handlers run and futures complete there too.
 *
 * <p>Calls to one address normally arrive in order, but any may be lost, late or overtaken, and
 * safety must not depend on it. A {@link Request#repeatable} one may also arrive twice. Neither
 * side may change an array in a message.
 */
public interface Network {
  /** Answers requests. The future's value is the request's reply, and is never null. */
  interface Handler {
    CompletableFuture<?> handle(Request<?> request);
  }

  /**
   * Sends a request once. The future never completes inside this call. It fails with {@link
   * CallFailure}, or with the handler's failure as a {@code TallowException}. If the request is
   * {@link Request#cancellable}, cancelling this very future cancels the one that the handler
   * returned.
   */
  <R> CompletableFuture<R> call(Address to, Request<R> request, Duration timeout);

  /** Gives another way to make this network's calls to one address. */
  default Destination destination(Address to) {
    return new Destination() {
      @Override
      public <R> Sent send(Request<R> request, long now, long deadline, Receiver<R> receiver) {
        return Destination.adapt(call(to, request, Duration.ofNanos(deadline - now)), receiver);
      }
    };
  }

  /** That of this process, which every request and reply raises at its receiver. */
  Stamp stamp();

  /** Starts answering at this node's address. */
  void serve(Handler handler);

  /**
   * Has the appends to logs that arrive on connections of their own read and answered by another
   * loop. Any others still go to the handler of {@link #serve}. Call this first.
   */
  default void serveAppends(Loop loop, Handler handler) {}

  /** Opens the connection that a later call would need, where that takes time. */
  default void connect(Address to) {}

  /**
   * Whether this node has for a second heard hardly anyone but voters, although those reach the
   * others. A full link or a busy cluster lets many answers through, so this is a real cut.
   */
  default boolean isStranded() {
    return false;
  }

  /** Whether a node that owes an answer has been silent for unusually long, even when pinged. */
  default boolean isSilent(Address node) {
    return false;
  }

  /** Whether a node that is being called has answered nothing, pings included, for some seconds. */
  default boolean isUnreachable(Address node) {
    return false;
  }

  /** Makes cancelling a derived future cancel the call that it came from. Returns the first. */
  static <T> CompletableFuture<T> passCancel(
      CompletableFuture<T> derived, CompletableFuture<?> call) {
    derived.whenComplete((_, _) -> {
      if (derived.isCancelled()) {
        call.cancel(false);
      }
    });
    return derived;
  }
}
