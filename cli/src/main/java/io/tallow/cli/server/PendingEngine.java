package io.tallow.cli.server;

import io.tallow.engine.Engine;
import io.tallow.engine.RegionObjects;
import io.tallow.engine.RegionStore;
import io.tallow.model.ErrorCode;
import io.tallow.model.KeyRange;
import io.tallow.model.ObjectName;
import io.tallow.model.TallowException;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Refuses every region. It stands where the storage engine will. */
final class PendingEngine implements Engine {
  @Override
  public CompletableFuture<RegionStore> open(
      KeyRange range, @Nullable ObjectName manifest, RegionObjects objects) {
    return CompletableFuture.failedFuture(
        new TallowException(ErrorCode.NOT_SUPPORTED, "there is no storage engine yet"));
  }

  @Override
  public CompletableFuture<ScanResult> scan(ScanPlan plan, List<RegionStore.Snapshot> snapshots) {
    return CompletableFuture.failedFuture(
        new TallowException(ErrorCode.NOT_SUPPORTED, "there is no storage engine yet"));
  }
}
