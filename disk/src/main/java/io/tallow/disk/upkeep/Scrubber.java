package io.tallow.disk.upkeep;

import io.tallow.disk.DiskSettings;
import io.tallow.disk.log.LogStore;
import io.tallow.disk.object.ObjectFolders;
import io.tallow.wire.DiskRequest.ReadEntries;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Slowly reads everything, so that the stores notice damage while other copies are still good. */
final class Scrubber {
  /** Opening a file costs about as much as reading this much. */
  private static final int BYTES_PER_FILE = 16 << 10;

  private final Loop loop;
  private final LogStore logs;
  private final ObjectFolders folders;
  private final Throttle throttle;
  private final Duration period;

  Scrubber(Loop loop, LogStore logs, ObjectFolders folders, DiskSettings settings) {
    this.loop = loop;
    this.logs = logs;
    this.folders = folders;
    this.throttle = new Throttle(loop, settings.scrubBytesPerSecond());
    this.period = settings.scrubPeriod();
  }

  /** The first reading comes soon, because a start is when damage is likeliest. */
  void start() {
    loop.schedule(period.dividedBy(20), this::scrub);
  }

  private void scrub() {
    Tasks.inSequence(loop, logs.leases(), lease -> scrubLog(lease, 0, logs.endEntry(lease)))
        .thenCompose(_ -> Tasks.inSequence(loop, folders.regionIds(), this::scrubRegion))
        .whenComplete((_, _) -> loop.schedule(period, this::scrub));
  }

  private CompletableFuture<Integer> scrubLog(long lease, long from, long end) {
    long first = logs.nextHeld(lease, from);
    if (first >= end) {
      return CompletableFuture.completedFuture(0);
    }
    return logs.read(new ReadEntries(lease, first, end))
        .thenCompose(page -> throttle.pay(page.items()).thenApply(_ -> page.endEntry()))
        .exceptionally(_ -> first + 1)
        .thenComposeAsync(next -> scrubLog(lease, next, end), loop);
  }

  private CompletableFuture<Integer> scrubRegion(long regionId) {
    return Tasks.inSequence(
        loop,
        folders.names(regionId),
        name ->
            Tasks.countFailure(
                folders
                    .verify(regionId, name)
                    .thenCompose(bytes -> throttle.pay((long) bytes + BYTES_PER_FILE))));
  }
}
