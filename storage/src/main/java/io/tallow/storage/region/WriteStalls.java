package io.tallow.storage.region;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * When a region last <em>stalled</em>: it refused writes for long enough that their clients got
 * errors, and took none between. Its recent rows may then be missing, which alerts must know (S31).
 */
public final class WriteStalls {
  /** A gateway repeats a refused write for a little longer. */
  private static final long LEAST_NANOS = Duration.ofSeconds(2).toNanos();

  /** Collectors try again about this often. */
  private static final long RETRY_NANOS = Duration.ofSeconds(15).toNanos();

  private static final long MEMORY_NANOS = Duration.ofMinutes(1).toNanos();

  private boolean isRefusing;
  private long refusingSince;
  private @Nullable Long stalledAt;

  public void refused(long now) {
    refusingSince = isRefusing ? refusingSince : now;
    isRefusing = true;
    if (now - refusingSince >= LEAST_NANOS) {
      stalledAt = now;
    }
  }

  void taken() {
    isRefusing = false;
  }

  /** Gives 0 while a stall lasts, and null if there has been none for a minute. */
  public @Nullable Long millisSinceLast(long now, BooleanSupplier hasRoom) {
    if (stalledAt == null) {
      return null;
    }
    long age = now - stalledAt;
    if (isRefusing
        && stalledAt - refusingSince > 0
        && (age < RETRY_NANOS || !hasRoom.getAsBoolean())) {
      return 0L;
    }
    return age < MEMORY_NANOS ? TimeUnit.NANOSECONDS.toMillis(age) + 1 : null;
  }
}
