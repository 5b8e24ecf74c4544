package io.tallow.engine;

import io.tallow.model.KeyRange;
import io.tallow.model.ObjectName;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A node's regions, which share a cache and workers. Futures may complete on any thread. */
public interface Engine {
  /** Reads the manifest, if there is one, and waits for nothing else. */
  CompletableFuture<RegionStore> open(
      KeyRange range, @Nullable ObjectName manifest, RegionObjects objects);

  /**
   * Scans snapshots of one table into one result. It may run a small scan on the calling thread.
   */
  CompletableFuture<ScanResult> scan(ScanPlan plan, List<RegionStore.Snapshot> snapshots);
}
