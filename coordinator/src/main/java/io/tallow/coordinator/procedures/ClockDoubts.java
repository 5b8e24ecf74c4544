package io.tallow.coordinator.procedures;

import io.tallow.coordinator.state.Region;
import io.tallow.wire.StorageRequest.Applied;
import io.tallow.wire.StorageRequest.RegionState;
import io.tallow.wire.StorageRequest.RegionStatus;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * What the regions of a lone host can prove of the time. A clock that was ahead from the start
 * hides live rows, and a change of TTL or a new view must not make that final. Regions report as
 * they confirm the change's mark, under which they delete nothing more.
 */
public final class ClockDoubts {
  private record Report(long index, long provenNanos) {}

  private final Map<Long, Report> byRegion = new HashMap<>();

  public void note(Applied reply) {
    if (reply.doubts() == null && byRegion.isEmpty()) {
      return;
    }
    Map<Long, Long> proven = new HashMap<>();
    if (reply.doubts() != null) {
      reply.doubts().forEach(doubt -> proven.put(doubt.regionId(), doubt.provenNanos()));
    }
    for (RegionStatus status : reply.regions()) {
      long id = status.regionId();
      if (status.state() == RegionState.CLOSED) {
        byRegion.remove(id);
      } else if (proven.containsKey(id) || byRegion.containsKey(id)) {
        byRegion.merge(
            id,
            new Report(status.index(), proven.getOrDefault(id, Long.MAX_VALUE)),
            (known, heard) -> heard.index < known.index ? known : heard);
      }
    }
  }

  /** Gives {@code Long.MAX_VALUE}, unless each region doubted the clock under its latest orders. */
  long provenTime(Collection<Region> regions) {
    return regions.stream().mapToLong(this::provenTime).max().orElse(Long.MAX_VALUE);
  }

  private long provenTime(Region region) {
    Report report = byRegion.get(region.id());
    return report == null ? Long.MAX_VALUE : report.provenNanos;
  }
}
