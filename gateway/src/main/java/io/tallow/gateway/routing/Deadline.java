package io.tallow.gateway.routing;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The moment on a loop's clock at which a request gives up. */
public record Deadline(Loop loop, long nanoTime) {
  public static Deadline after(Loop loop, Duration limit) {
    return new Deadline(loop, loop.nanoTime() + limit.toNanos());
  }

  public Duration remaining() {
    return Duration.ofNanos(Math.max(0, nanoTime - loop.nanoTime()));
  }

  public boolean hasPassed() {
    return loop.nanoTime() - nanoTime >= 0;
  }

  /** Gives a copy of a future that fails with UNAVAILABLE at this moment. Call it on the loop. */
  public <T> CompletableFuture<T> bound(CompletableFuture<T> answer, String otherwise) {
    CompletableFuture<T> bounded = answer.copy();
    if (!bounded.isDone()) {
      Loop.Timer expiry =
          loop.schedule(
              remaining(),
              () ->
                  bounded.completeExceptionally(
                      new TallowException(ErrorCode.UNAVAILABLE, otherwise)));
      bounded.whenComplete((_, _) -> expiry.cancel());
    }
    return bounded;
  }
}
