package io.tallow.coordinator.archive;

import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * How long a coordinator waits for its own uploads before it gives way. An upload that hangs looks
 * like a slow one, and every coordinator's link may be as slow. So the wait doubles each time, and
 * some try is long enough in the end.
 */
final class UploadPatience {
  private static final Duration LEAST = Duration.ofSeconds(30);

  private final Loop loop;
  private Duration patience = LEAST;

  UploadPatience(Loop loop) {
    this.loop = loop;
  }

  /** {@code giveWay} says whether this coordinator still had the work. */
  <T> CompletableFuture<T> watch(CompletableFuture<T> uploads, BooleanSupplier giveWay) {
    Duration allowed = patience;
    Loop.Timer timer =
        loop.schedule(
            allowed,
            () -> {
              if (giveWay.getAsBoolean()) {
                patience = allowed.multipliedBy(2);
              }
            });
    return uploads.whenComplete((_, _) -> timer.cancel());
  }

  /** A chain's first round has the whole catalog, so its time bounds that of the others. */
  void noteLargest(Duration took) {
    Duration twice = took.multipliedBy(2);
    patience = twice.compareTo(LEAST) > 0 ? twice : LEAST;
  }
}
