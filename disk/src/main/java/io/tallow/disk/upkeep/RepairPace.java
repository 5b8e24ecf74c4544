package io.tallow.disk.upkeep;

import io.tallow.disk.io.DiskCondition;
import io.tallow.wire.Done;
import io.tallow.wire.fair.Background;
import io.tallow.wire.fair.BackgroundBudget;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Holds all that a node fetches to a number of bytes a second. The rate falls while the host's
 * cores are crowded or writers wait long for their syncs, but less so for urgent copies.
 */
final class RepairPace {
  private static final long SAMPLE_NANOS = Duration.ofMillis(500).toNanos();
  private static final double HARMLESS_SYNC_SECONDS = 0.010;

  private final Loop loop;
  private final Throttle throttle;
  private final double nanosPerByte;
  private final Map<Urgency, Long> restsUntil = new EnumMap<>(Urgency.class);
  private final DiskCondition disk;
  private final BackgroundBudget budget;

  private long sampledAt;
  private double syncs;
  private double syncSeconds;
  private double diskShare = 1;

  RepairPace(Loop loop, long bytesPerSecond, DiskCondition disk, BackgroundBudget budget) {
    this.loop = loop;
    this.throttle = new Throttle(loop, bytesPerSecond);
    this.nanosPerByte = 1e9 / bytesPerSecond;
    this.disk = disk;
    this.budget = budget;
    this.sampledAt = loop.nanoTime();
  }

  /** Completes when the bytes just moved are paid for at the full rate. */
  CompletableFuture<Done> pay(long bytes, Urgency urgency) {
    double share =
        Math.max(urgency.leastShare(), Math.min(budget.claim(Background.REPAIR), shareOfDisk()));
    if (share < 1) {
      long nanos = (long) (bytes * nanosPerByte / share);
      long rest =
          Math.min(Background.REPAIR.longestRest.toNanos(), restLeft(urgency).toNanos() + nanos);
      restsUntil.put(urgency, loop.nanoTime() + rest);
    }
    return throttle.pay(bytes);
  }

  /** How long further fetches must wait. Each urgency rests by itself, and so delays no other. */
  Duration restLeft(Urgency urgency) {
    long now = loop.nanoTime();
    return Duration.ofNanos(Math.max(0, restsUntil.getOrDefault(urgency, now) - now));
  }

  /** Logs are short, and nothing here knows how many copies of an entry are left. */
  CompletableFuture<Done> pay(List<byte[]> entries) {
    return throttle.pay(entries);
  }

  private double shareOfDisk() {
    if (loop.nanoTime() - sampledAt >= SAMPLE_NANOS) {
      double harmless = (disk.journalSyncs() - syncs) * HARMLESS_SYNC_SECONDS;
      double taken = disk.journalSeconds() - syncSeconds;
      diskShare = taken <= harmless ? 1 : Math.pow(harmless / taken, 3);
      syncs = disk.journalSyncs();
      syncSeconds = disk.journalSeconds();
      sampledAt = loop.nanoTime();
    }
    return diskShare;
  }
}
