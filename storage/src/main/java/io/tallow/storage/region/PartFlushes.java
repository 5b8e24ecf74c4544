package io.tallow.storage.region;

import io.tallow.engine.RegionStore;
import io.tallow.model.ObjectName;
import java.util.concurrent.CompletableFuture;

/** One flush in parts, of a replay whose rows do not fit in memory together. */
public interface PartFlushes {
  /** Stores the rows that were replayed since the last part. Nothing is committed. */
  CompletableFuture<?> flushPart(RegionStore store);

  boolean hasBegun();

  /** Fails while the leader holds the region's flushes back. The first part asks it too. */
  CompletableFuture<?> askLeader();

  /** Whether the replay has needed a flush, also one that could not begin. */
  boolean isNeeded();

  /** Deletes the parts of a try that has failed, since they may be what has filled the disks. */
  void giveUp();

  /**
   * Stores the last rows, commits all parts, and gives the new manifest. After a failure the store
   * must not serve, since no manifest lists its objects.
   */
  CompletableFuture<ObjectName> commit(RegionStore store);
}
