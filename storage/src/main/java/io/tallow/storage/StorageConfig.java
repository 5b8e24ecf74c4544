package io.tallow.storage;

import io.tallow.wire.NodeIdentity;
import java.time.Duration;

/**
 * A storage node's settings.
 *
 * @param unflushedLimit the bytes of unflushed rows at which writes are refused
 * @param flushAge about how long a row waits in the log for its flush
 * @param flushBytes the length of a region's log tail that starts a flush, which bounds its replay
 * @param parallelRewrites how many flushes and compactions run at once
 */
public record StorageConfig(
    NodeIdentity identity,
    long unflushedLimit,
    Duration flushAge,
    long flushBytes,
    int parallelRewrites) {

  public static StorageConfig of(NodeIdentity identity, long unflushedLimit) {
    return new StorageConfig(identity, unflushedLimit, Duration.ofMinutes(3), 32 << 20, 2);
  }
}
