package io.tallow.storage.config;

import io.tallow.wire.NodeIdentity;
import java.time.Duration;

/**
 * A storage node's settings.
 *
 * @param heap what its {@link HeapShare}s divide
 * @param unflushedLimit the bytes in memtables at which writes are refused
 * @param flushAge about how long a row waits in the log for its flush
 * @param flushBytes the length of a region's log tail that starts a flush, which bounds its replay
 * @param parallelRewrites how many flushes run at once
 * @param mostRegions how many regions the node can hold
 */
public record StorageConfig(
    NodeIdentity identity,
    long heap,
    long unflushedLimit,
    Duration flushAge,
    long flushBytes,
    int parallelRewrites,
    int mostRegions) {
  /** A region without rows takes about this much. */
  public static final long BYTES_PER_REGION = 4 << 10;

  public static final Duration DEFAULT_FLUSH_AGE = Duration.ofMinutes(3);

  // The parts of the share for rows.
  private static final int UNFLUSHED_PARTS = 16;
  private static final int REPLAYED_PARTS = 2;
  private static final int UNTOLD_PARTS = 1;

  public static StorageConfig of(NodeIdentity identity, long heap, Duration flushAge) {
    long part = HeapShare.ROWS.of(heap) / (UNFLUSHED_PARTS + REPLAYED_PARTS + UNTOLD_PARTS);
    // The last eighth is for their schemas.
    long regions = HeapShare.ofCaches(heap) / 8 * 7 / BYTES_PER_REGION;
    return new StorageConfig(
        identity, heap, part * UNFLUSHED_PARTS, flushAge, 32 << 20, 2, Math.toIntExact(regions));
  }

  /** Replays go further than writes, so that a node that is full can still inherit some rows. */
  public long replayLimit() {
    return unflushedLimit + unflushedLimit * REPLAYED_PARTS / UNFLUSHED_PARTS;
  }

  /**
   * Returns how many of one region's rows a replay holds before it flushes them. A node of this
   * size leaves no longer a tail, so after its loss the region opens even if the disks are full.
   */
  public long mostReplayedAtOnce() {
    return unflushedLimit + unflushedLimit / 4;
  }

  /** Returns the room for rows that are yet to be passed on to heirs. */
  public long untoldLimit() {
    return unflushedLimit * UNTOLD_PARTS / UNFLUSHED_PARTS;
  }
}
