package io.tallow.coordinator.procedures;

import io.tallow.coordinator.state.Region;
import io.tallow.wire.StorageRequest.RegionState;
import io.tallow.wire.StorageRequest.RegionStatus;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * The regions whose owners have their orders but cannot open them, as when their data is lost. Such
 * a region serves nothing now, and will open under those orders or later ones (S2, S7). A new
 * leader hears of them again, since orders are repeated until they are confirmed.
 */
public final class StalledOpenings {
  /** Until then, changes keep out of the way of a failover. */
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private record Report(long epoch, long index, long since) {}

  private final Loop loop;
  private final Map<Long, Report> reports = new HashMap<>();

  StalledOpenings(Loop loop) {
    this.loop = loop;
  }

  /** Takes the word of the region's present owner. */
  public void note(Region region, RegionStatus status) {
    if (status.state() != RegionState.OPENING || status.epoch() != region.epoch()) {
      return;
    }
    reports.merge(
        region.id(),
        new Report(status.epoch(), status.index(), loop.nanoTime()),
        (old, now) ->
            old.epoch == now.epoch
                ? new Report(now.epoch, Math.max(old.index, now.index), old.since)
                : now);
  }

  public void forget(long regionId) {
    reports.remove(regionId);
  }

  /** Whether its present owner has said that it is opening it, stalled or not. */
  public boolean hasBegun(Region region) {
    Report report = reports.get(region.id());
    return report != null && report.epoch == region.epoch();
  }

  public boolean isStalled(Region region) {
    Report report = reports.get(region.id());
    return report != null
        && report.epoch == region.epoch()
        && loop.nanoTime() - report.since >= PATIENCE.toNanos();
  }

  /** Whether it has stalled, and its owner holds its current orders. */
  boolean hasOrders(Region region) {
    Report report = reports.isEmpty() ? null : reports.get(region.id());
    return report != null && isStalled(region) && report.index >= region.tenure().changedAt();
  }
}
