package io.tallow.storage.upkeep;

import io.tallow.storage.region.LogPosition;
import io.tallow.storage.region.Services;
import io.tallow.wire.CoordinatorRequest.TrimLog;
import io.tallow.wire.LogPressure;
import java.time.Duration;
import java.util.function.Supplier;

/** Tells the coordinator how much of the lease's log no region needs any more (S14). */
final class LogTrimmer {
  /** So much dead log is trimmed at once. */
  private static final long TRIM_BYTES = 16 << 20;

  /** Less is trimmed so many times in a flush age. */
  private static final Duration LIMIT = Duration.ofSeconds(2);

  private static final int TRIMS_PER_FLUSH_AGE = 12;

  private final Services services;
  private final long lease;
  private final Supplier<LogPressure> pressure;
  private LogPosition trimmedBefore = LogPosition.START;
  private boolean isRunning;
  private long due;

  LogTrimmer(Services services, long lease, Supplier<LogPressure> pressure) {
    this.services = services;
    this.lease = lease;
    this.pressure = pressure;
    due = services.loop().nanoTime();
  }

  void trimBefore(LogPosition needed) {
    long now = services.loop().nanoTime();
    boolean isDue =
        now >= due
            || needed.offset() - trimmedBefore.offset() > TRIM_BYTES
            || trimmedBefore.entry() < pressure.get().urgentBefore();
    if (isRunning || !isDue || needed.entry() <= trimmedBefore.entry()) {
      return;
    }
    isRunning = true;
    long pause = services.config().flushAge().toNanos() / TRIMS_PER_FLUSH_AGE;
    due = now + (long) (pause * Housekeeper.jitter(services.loop()));
    services
        .coordinator()
        .call(new TrimLog(lease, needed.entry()), LIMIT)
        .whenComplete((_, failure) -> {
          isRunning = false;
          trimmedBefore = failure == null ? needed : trimmedBefore;
        });
  }
}
