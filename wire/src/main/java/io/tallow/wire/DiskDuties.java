package io.tallow.wire;

import io.tallow.model.version.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Every log, or every region, that names a disk node, and those that it asked about. One that it
 * asked about and that is left out no longer exists.
 *
 * @param stamp for the node to keep, if the coordinator is alone
 * @param unchanged the regions whose placements the node knows, which {@code regions} then lacks
 * @param latestMiss rises when the node has missed an object or log entries, and must look for them
 * @param edition stands for the logs with their segments, or for the placements that name the node.
 *     If the node has named the same, the segments are left out. It is 0 from a leader of 0.5.1.
 * @param removals with the logs, a count that rises when a region leaves the node
 */
public record DiskDuties(
    boolean draining,
    List<LogDuty> logs,
    List<RegionDuty> regions,
    @Since(value = 4, hint = true) @Nullable CatalogStamp stamp,
    @Since(value = 5, hint = true) @Nullable List<Long> unchanged,
    @Since(value = 5, hint = true) long latestMiss,
    @Since(value = 6, hint = true) long edition,
    @Since(value = 7, hint = true) long removals)
    implements SharedReply {
  public DiskDuties(boolean draining, List<LogDuty> logs, List<RegionDuty> regions) {
    this(draining, logs, regions, null, null, 0, 0, 0);
  }

  public DiskDuties stamped(CatalogStamp with) {
    return new DiskDuties(draining, logs, regions, with, unchanged, latestMiss, edition, removals);
  }

  /** The same with nothing left out. */
  public DiskDuties with(List<LogDuty> allLogs, List<RegionDuty> allRegions) {
    return new DiskDuties(
        draining, allLogs, allRegions, stamp, null, latestMiss, edition, removals);
  }

  public boolean hasEditionOf(DiskDuties earlier) {
    return edition != 0 && edition == earlier.edition;
  }

  /**
   * A lease's log. Nobody needs its entries before {@code trimmedBefore} any more.
   *
   * @param misplaced whether its writer should replace this disk node, for its rack or its cell
   */
  public record LogDuty(
      long lease,
      long trimmedBefore,
      List<Segment> segments,
      @Since(value = 3, hint = true) boolean misplaced) {
    public LogDuty with(List<Segment> others) {
      return new LogDuty(lease, trimmedBefore, others, misplaced);
    }
  }

  public record RegionDuty(long regionId, Placement placement) {}
}
