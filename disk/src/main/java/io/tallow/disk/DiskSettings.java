package io.tallow.disk;

import java.time.Duration;

/**
 * A disk node's sizes and rates.
 *
 * @param journalFileBytes the size at which the journal moves to a new file
 * @param queueBytes how much may wait for the journal, and again for objects, before more is
 *     refused
 * @param indexBytes the memory for the logs' indexes, past which the oldest are dropped
 * @param reserveBytes the free space below which the node takes no more log entries
 * @param repairBytesPerSecond the most that the node fetches from its peers, outside a failover
 * @param comparisonPeriod how often the node compares its objects with its peers'
 * @param scrubPeriod the pause between two readings of everything that it holds
 */
public record DiskSettings(
    int journalFileBytes,
    long queueBytes,
    long indexBytes,
    long reserveBytes,
    long repairBytesPerSecond,
    long scrubBytesPerSecond,
    Duration comparisonPeriod,
    Duration scrubPeriod) {

  public static final DiskSettings DEFAULTS =
      new DiskSettings(
          64 << 20,
          Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 8),
          Runtime.getRuntime().maxMemory() / 8,
          256 << 20,
          64 << 20,
          8 << 20,
          Duration.ofSeconds(20),
          Duration.ofMinutes(10));

  /** Small files and short periods, so that a short simulated run meets every part. */
  public static final DiskSettings SMALL =
      new DiskSettings(
          64 << 10,
          4 << 20,
          4 << 20,
          1 << 20,
          64 << 20,
          8 << 20,
          Duration.ofSeconds(5),
          Duration.ofSeconds(20));

  public DiskSettings repairingAt(long bytesPerSecond) {
    return new DiskSettings(
        journalFileBytes,
        queueBytes,
        indexBytes,
        reserveBytes,
        bytesPerSecond,
        scrubBytesPerSecond,
        comparisonPeriod,
        scrubPeriod);
  }
}
