package io.tallow.engine;

import io.tallow.engine.object.CacheRoom;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the masks that a node's manifests hold. A mask stays from its correction until a
 * compaction, and takes its room from the caches.
 *
 * <p>Stored masks cannot be refused, since their region must open. So new corrections give way
 * instead, in three steps. As the room fills they make smaller masks, and write more rows again.
 * Once half is used, each waits for its region to compact. Once all is used, a correction that
 * cannot do with a small mask waits for room. It is thread-safe.
 */
final class MaskMemory {
  /** What a region may hold however full the node is. */
  private static final long SMALL = 4 << 10;

  private static final long LARGEST_COVER = 512 << 10;

  /** Every flush writes the region's manifest again, and needs some copies of it for that. */
  private static final long MOST_OF_A_REGION = 8 << 20;

  private final long capacity;
  private final CacheRoom caches;
  private final AtomicLong held = new AtomicLong();

  MaskMemory(EngineMemory limits, CacheRoom caches) {
    capacity = limits.scans() / 2;
    this.caches = caches;
  }

  /** Counts more bytes, or fewer if the number is negative. */
  void add(long bytes) {
    held.addAndGet(bytes);
    caches.displace(bytes);
  }

  /** Returns how large a new cover may be, where a correction has the choice. */
  long allowance() {
    return Math.clamp((capacity - held.get()) / 8, SMALL / 2, LARGEST_COVER);
  }

  /** Tells whether a region that holds so much must compact before its next correction. */
  boolean isTooMuch(long ofRegion) {
    return ofRegion
        > (held.get() > capacity / 2 ? SMALL : Math.min(MOST_OF_A_REGION, capacity / 4));
  }

  /** Throws an error that is worth a retry, unless masks of this size may be staged now. */
  void requireRoom(long bytes) {
    if (bytes > SMALL && held.get() >= capacity) {
      throw new TallowException(
          ErrorCode.OVERLOADED, "other deletes and updates hold a storage node's memory for masks");
    }
  }
}
