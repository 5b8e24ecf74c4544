package io.tallow.wire;

import io.tallow.model.version.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Every log and region that names a disk node, and those that it asked about. One that it asked
 * about and that is left out no longer exists.
 *
 * @param stamp for the node to keep, if the coordinator is alone
 * @param unchanged the regions whose placements the node knows, which {@code regions} then lacks
 * @param latestMiss rises when the node has missed an object or log entries, and must look for them
 */
public record DiskDuties(
    boolean draining,
    List<LogDuty> logs,
    List<RegionDuty> regions,
    @Since(value = 4, hint = true) @Nullable CatalogStamp stamp,
    @Since(value = 5, hint = true) @Nullable List<Long> unchanged,
    @Since(value = 5, hint = true) long latestMiss)
    implements SharedReply {
  public DiskDuties(boolean draining, List<LogDuty> logs, List<RegionDuty> regions) {
    this(draining, logs, regions, null, null, 0);
  }

  public DiskDuties stamped(CatalogStamp with) {
    return new DiskDuties(draining, logs, regions, with, unchanged, latestMiss);
  }

  public DiskDuties with(LogDuties whole) {
    return new DiskDuties(draining, whole.all(), regions, stamp, unchanged, latestMiss);
  }

  /**
   * A lease's log. Nobody needs its entries before {@code trimmedBefore} any more.
   *
   * @param misplaced whether its writer should replace this disk node, for its rack or its cell
   * @param edition stands for these segments, which are left out for a node that has them. It is 0
   *     from a leader before 0.6.0.
   */
  public record LogDuty(
      long lease,
      long trimmedBefore,
      List<Segment> segments,
      @Since(value = 3, hint = true) boolean misplaced,
      @Since(value = 6, hint = true) long edition) {
    LogDuty with(List<Segment> whole) {
      return new LogDuty(lease, trimmedBefore, whole, misplaced, edition);
    }
  }

  public record RegionDuty(long regionId, Placement placement) {}
}
