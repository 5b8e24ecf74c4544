package io.tallow.coordinator.procedures;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Ends the wait for a backup's folder that stays away. That suits a first step, whose address may
 * be wrong, and tidying, which nobody can cancel. Other steps wait for ever.
 */
final class FolderPatience {
  static final Duration LIMIT = Duration.ofMinutes(2);

  /** A step is repeated sooner than this, so a longer gap lies between two procedures. */
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(10);

  private record Outage(long firstTry, long lastFailure) {}

  private final LongSupplier nanoTime;
  private final Map<String, Outage> outages = new HashMap<>();

  FolderPatience(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
  }

  /** Makes a temporary failure final, if the tries before it have failed for long enough. */
  <R> CompletableFuture<R> limit(String folder, CompletableFuture<R> work) {
    long began = nanoTime.getAsLong();
    return work.handle((result, failure) -> {
      Outage outage = outages.remove(folder);
      if (failure == null) {
        return result;
      }
      TallowException error = TallowException.of(failure);
      if (error.code().isTemporary()) {
        long now = nanoTime.getAsLong();
        long firstTry =
            outage == null || began - outage.lastFailure() > LONGEST_PAUSE.toNanos()
                ? began
                : outage.firstTry();
        if (now - firstTry > LIMIT.toNanos()) {
          throw new TallowException(ErrorCode.INVALID_VALUE, error.getMessage());
        }
        outages.put(folder, new Outage(firstTry, now));
      }
      throw error;
    });
  }
}
