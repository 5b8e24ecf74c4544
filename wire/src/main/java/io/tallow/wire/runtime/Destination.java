package io.tallow.wire.runtime;

import io.tallow.model.TallowException;
import io.tallow.wire.Request;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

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

  /** A receiver that is the future which {@link Network#call} gives. */
  final class Reply<R> extends CompletableFuture<R> implements Receiver<R> {
    private @Nullable Sent cancellable;

    /** Ties it to the call for which it is the receiver. */
    public CompletableFuture<R> of(Request<R> request, Sent call) {
      cancellable = request.cancellable() ? call : null;
      return this;
    }

    @Override
    public void answered(R reply) {
      complete(reply);
    }

    @Override
    public void failed(Throwable failure) {
      completeExceptionally(failure);
    }

    @Override
    public boolean cancel(boolean mayInterruptIfRunning) {
      if (cancellable != null) {
        cancellable.cancel();
      }
      return super.cancel(mayInterruptIfRunning);
    }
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
