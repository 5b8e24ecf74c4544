package io.tallow.coordinator.procedures;

import io.tallow.coordinator.state.Region;
import io.tallow.wire.StorageRequest.Applied;
import io.tallow.wire.StorageRequest.ClockDoubt;
import io.tallow.wire.StorageRequest.RegionState;
import io.tallow.wire.StorageRequest.RegionStatus;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What the regions of a lone host can prove of the time. A clock that was ahead from the start
 * hides live rows, and a change of TTL or a new view must not make that final. Regions report as
 * they confirm the change's mark, under which they delete nothing more.
 */
public final class ClockDoubts {
  private record Report(long index, @Nullable ClockDoubt doubt) {}

  private final Map<Long, Report> byRegion = new HashMap<>();

  public void note(Applied reply) {
    if (reply.doubts() == null && byRegion.isEmpty()) {
      return;
    }
    Map<Long, ClockDoubt> doubts = new HashMap<>();
    if (reply.doubts() != null) {
      reply.doubts().forEach(doubt -> doubts.put(doubt.regionId(), doubt));
    }
    for (RegionStatus status : reply.regions()) {
      long id = status.regionId();
      if (status.state() == RegionState.CLOSED) {
        byRegion.remove(id);
      } else if (doubts.containsKey(id) || byRegion.containsKey(id)) {
        byRegion.merge(
            id,
            new Report(status.index(), doubts.get(id)),
            (known, heard) -> heard.index < known.index ? known : heard);
      }
    }
  }

  /** Gives {@code Long.MAX_VALUE}, unless each region doubted the clock under its latest orders. */
  long latest(Collection<Region> regions, ToLongFunction<ClockDoubt> time) {
    return regions.stream().mapToLong(region -> timeOf(region, time)).max().orElse(Long.MAX_VALUE);
  }

  private long timeOf(Region region, ToLongFunction<ClockDoubt> time) {
    Report report = byRegion.get(region.id());
    return report == null || report.doubt == null ? Long.MAX_VALUE : time.applyAsLong(report.doubt);
  }
}
