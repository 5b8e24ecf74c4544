package io.tallow.gateway.routing;

import io.tallow.wire.runtime.Loop;
import java.time.Duration;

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
}
