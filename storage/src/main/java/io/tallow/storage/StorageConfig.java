package io.tallow.storage;

import io.tallow.wire.NodeIdentity;
import java.time.Duration;

/**
 * A storage node's settings.
 *
 * @param unflushedLimit the bytes of unflushed rows at which writes are refused
 * @param flushAge about how long a row waits in the log for its flush
 * @param flushBytes the length of a region's log tail that starts a flush, which bounds its replay
 * @param parallelRewrites how many flushes run at once
 * @param mostRegions how many regions the node can hold
 */
public record StorageConfig(
    NodeIdentity identity,
    long unflushedLimit,
    Duration flushAge,
    long flushBytes,
    int parallelRewrites,
    int mostRegions) {
  /** A region without rows takes about this much, and all of them get as much as unflushed rows. */
  private static final long BYTES_PER_REGION = 4 << 10;

  public static StorageConfig of(NodeIdentity identity, long unflushedLimit) {
    return new StorageConfig(
        identity,
        unflushedLimit,
        Duration.ofMinutes(3),
        32 << 20,
        2,
        Math.clamp(unflushedLimit / BYTES_PER_REGION, 1, Integer.MAX_VALUE));
  }
}
