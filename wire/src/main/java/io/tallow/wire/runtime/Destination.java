package io.tallow.wire.runtime;

import io.tallow.model.TallowException;
import io.tallow.wire.Request;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;

/**
 * One address of a {@link Network}, for a layer that makes a future of its own for each call. A
 * call through it looks nothing up and makes no second future. Use it on the loop.
 */
public interface Destination {
  /** Hears once how a call has ended, unless it was cancelled first. */
  interface Receiver<R> {
    void answered(R reply);

    /** The failure is as in {@link Network#call}, and is not wrapped. */
    void failed(Throwable failure);
  }

  /** A call under way. */
  interface Sent {
    /** Tells the handler to stop. Only for a {@link Request#cancellable} request. */
    void cancel();
  }

  /** Sends a request once. Both times are on the loop's clock. */
  <R> Sent send(Request<R> request, long now, long deadline, Receiver<R> receiver);

  /** Lets a receiver hear of a call that was made in another way. */
  static <R> Sent adapt(CompletableFuture<R> call, Receiver<R> receiver) {
    call.whenComplete((reply, failure) -> {
      if (failure == null) {
        receiver.answered(reply);
      } else if (!(TallowException.unwrap(failure) instanceof CancellationException)) {
        receiver.failed(TallowException.unwrap(failure));
      }
    });
    return () -> call.cancel(false);
  }

  /** Even the longest time-out gives a deadline that can be compared by subtraction. */
  static long deadline(long now, Duration timeout) {
    return now + (timeout.toSeconds() < Integer.MAX_VALUE ? timeout.toNanos() : Long.MAX_VALUE / 4);
  }
}
