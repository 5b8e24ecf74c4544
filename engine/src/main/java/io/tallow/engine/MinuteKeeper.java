package io.tallow.engine;

import io.tallow.engine.object.RegionObjects;
import io.tallow.engine.object.StoredMinutes;
import io.tallow.engine.scan.AskedMinutes;
import io.tallow.engine.scan.MinutesToStore;
import io.tallow.engine.scan.RegionView;
import io.tallow.engine.scan.Scanner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Has a region's flushes store the per-minute aggregates that its scans have asked for. */
final class MinuteKeeper {
  private static final long STALE_NANOS = TimeUnit.MINUTES.toNanos(10);

  final AskedMinutes asked = new AskedMinutes();
  private final ColumnarEngine.Resources resources;
  private final Scanner scanner;
  private final RegionObjects folder;

  /** Summaries in memory may count rows before this time that are gone. */
  private long deletedBefore = Long.MIN_VALUE;

  MinuteKeeper(ColumnarEngine.Resources resources, Scanner scanner, RegionObjects folder) {
    this.resources = resources;
    this.scanner = scanner;
    this.folder = folder;
  }

  void mayDeleteBefore(long time) {
    deletedBefore = Math.max(deletedBefore, time);
  }

  void summariesAreForgotten() {
    deletedBefore = Long.MIN_VALUE;
  }

  /**
   * Writes the minutes if they are due, or else gives null. It never fails, since a flush is whole
   * without them.
   *
   * @param view of the region as the flush begins
   */
  CompletableFuture<@Nullable StoredMinutes> store(RegionView view, long nowNanos) {
    if (asked.isEmpty() || !isDue(view.manifest().minutes(), view, nowNanos)) {
      return CompletableFuture.<@Nullable StoredMinutes>completedFuture(null);
    }
    MinutesToStore minutes =
        scanner.minutesToStore(view, deletedBefore, nowNanos - CompactionPolicy.HOT_NANOS);
    return RunRewriter.ofMinutes(resources, folder)
        .run(minutes)
        .<@Nullable StoredMinutes>handle(
            (objects, failure) -> failure == null ? minutes.storedIn(objects) : null);
  }

  /** Frequent flushes would otherwise write more minutes than rows. */
  private static boolean isDue(StoredMinutes earlier, RegionView view, long nowNanos) {
    long rows = view.memtables().stream().mapToLong(each -> each.extent().rowCount()).sum();
    return rows >= earlier.rowCount() || earlier.end() < nowNanos - STALE_NANOS;
  }
}
