package io.tallow.storage.region;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.batch.RowBatchReader;
import io.tallow.wire.Done;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps rows out of the buckets that a rollup seals, where it would never count them (S22).
 *
 * <p>Gateways refuse such rows as expired, so this matters only if one has a slow clock or was held
 * up. Times are first closed to new writes, and sealed only once the earlier writes have been
 * applied.
 */
public final class SealedTimes {
  private final Region region;
  private long closedBefore = Long.MIN_VALUE;
  private CompletableFuture<?> earlierWrites = completedFuture(Done.DONE);

  SealedTimes(Region region) {
    this.region = region;
  }

  /** Returns the earliest time that a row may have, if the table has a rollup. */
  public long firstOpen() {
    return Math.max(closedBefore, region.store().sealedBefore());
  }

  public boolean admits(byte[] batch) {
    long first = firstOpen();
    if (first == Long.MIN_VALUE || region.schema().allRollups().isEmpty()) {
      return true;
    }
    for (RowBatchReader rows = new RowBatchReader(batch); rows.next(); ) {
      if (rows.time() < first) {
        return false;
      }
    }
    return true;
  }

  /**
   * Closes the times before one, between two rewrites, and returns before which they may be sealed.
   */
  public long closeBefore(long time) {
    long wasSealable = earlierWrites.isDone() ? closedBefore : Long.MIN_VALUE;
    closedBefore = time;
    earlierWrites = region.writesApplied();
    return earlierWrites.isDone() ? time : Math.min(time, wasSealable);
  }
}
