package io.tallow.wire;

import io.tallow.model.version.Since;
import java.util.List;
import java.util.stream.Stream;

/**
 * A run of consecutive entries of one lease's log. A lease's entries count up from 0.
 *
 * @param endEntry one past the last entry, or {@link #OPEN}
 * @param replicas the disk nodes that hold it, each with its boot id when it was chosen (S12)
 * @param quorum how many replicas sync an entry before it is acknowledged, or 0 for at most two
 * @param withdrawn its writer has taken these entries back unacknowledged, so they hold nothing,
 *     whatever a disk may have under their numbers. Such a segment has no replicas.
 */
public record Segment(
    long id,
    long lease,
    long firstEntry,
    long endEntry,
    List<NodeIdentity> replicas,
    @Since(5) int quorum,
    @Since(5) boolean withdrawn) {
  public static final long OPEN = Long.MAX_VALUE;

  public Segment(
      long id,
      long lease,
      long firstEntry,
      long endEntry,
      List<NodeIdentity> replicas,
      int quorum) {
    this(id, lease, firstEntry, endEntry, replicas, quorum, false);
  }

  public Segment(long id, long lease, long firstEntry, long endEntry, List<NodeIdentity> replicas) {
    this(id, lease, firstEntry, endEntry, replicas, 0);
  }

  public static Segment ofWithdrawn(long id, long lease, long firstEntry, long endEntry) {
    return new Segment(id, lease, firstEntry, endEntry, List.of(), 0, true);
  }

  /**
   * A log's present segments, after those earlier ones that it has forgotten since. The present
   * ones say which entries were withdrawn, and of the others only the closed ones are known.
   */
  public static List<Segment> joined(List<Segment> earlier, List<Segment> present) {
    long known = present.isEmpty() ? 0 : present.getFirst().firstEntry();
    return Stream.concat(
            earlier.stream().filter(each -> each.endEntry() <= known), present.stream())
        .toList();
  }

  /** The syncs that acknowledge an entry (S10). */
  public int syncsNeeded() {
    return quorum != 0 ? quorum : replicas.size() == 1 ? 1 : 2;
  }

  public Segment endingAt(long end) {
    return new Segment(id, lease, firstEntry, end, replicas, quorum, withdrawn);
  }

  public Segment part(long partId, long first, long end) {
    return new Segment(partId, lease, first, end, replicas, quorum, withdrawn);
  }

  public Segment withReplicas(List<NodeIdentity> disks) {
    return new Segment(id, lease, firstEntry, endEntry, disks, quorum, withdrawn);
  }
}
