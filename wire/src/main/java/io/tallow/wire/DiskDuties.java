package io.tallow.wire;

import java.util.List;

/**
 * Every log and region that names a disk node, and those that it asked about. One that it asked
 * about and that is left out no longer exists.
 */
public record DiskDuties(boolean draining, List<LogDuty> logs, List<RegionDuty> regions)
    implements SharedReply {
  /** A lease's log. Nobody needs its entries before {@code trimmedBefore} any more. */
  public record LogDuty(long lease, long trimmedBefore, List<Segment> segments) {}

  public record RegionDuty(long regionId, Placement placement) {}
}
