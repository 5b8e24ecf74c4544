package io.tallow.coordinator.disks;

import io.tallow.coordinator.procedures.Context;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.Lease;
import io.tallow.disk.client.Replicas;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Segment;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Finds the parts of logs that have a single copy, from before more were wanted. */
public final class LoneSegments {
  private LoneSegments() {}

  /** The disk nodes of the segments that have fewer replicas than these. */
  public static Stream<String> holders(Context context, int copies) {
    return context.state().leases().all().stream()
        .flatMap(lease -> needed(context, lease))
        .filter(segment -> segment.replicas().size() < copies)
        .flatMap(segment -> segment.replicas().stream().map(NodeIdentity::name));
  }

  /** How many logs might lose acknowledged entries with this disk node. */
  public static int logsDependingOn(Context context, String disk, Set<String> complete) {
    return Math.toIntExact(
        context.state().leases().onDisk(disk).stream()
            .filter(
                lease -> needed(context, lease).anyMatch(each -> dependsOn(each, disk, complete)))
            .count());
  }

  /** A complete replica has all of a sealed segment, but need be in no quorum of an open one. */
  private static boolean dependsOn(Segment segment, String disk, Set<String> complete) {
    List<NodeIdentity> replicas = segment.replicas();
    int mayLack = segment.endEntry() == Segment.OPEN ? replicas.size() - segment.syncsNeeded() : 0;
    return Replicas.includes(replicas, disk)
        && Replicas.without(replicas, disk).stream()
                .filter(other -> complete.contains(other.name()))
                .count()
            <= mayLack;
  }

  /** Whether a disk node is a replica of a segment that somebody may still write or read. */
  public static boolean hasLogs(Context context, String disk) {
    return logsDependingOn(context, disk, Set.of()) > 0;
  }

  private static Stream<Segment> needed(Context context, Lease lease) {
    return Stream.concat(
        SealedSegments.retained(context.state(), lease).stream(),
        lease.segments().stream().filter(segment -> segment.endEntry() == Segment.OPEN));
  }

  /** The segment that a change gives more disks, if it is lone and somebody may still read it. */
  static Optional<Segment> find(Context context, Change.SegmentReplicasSet change) {
    Lease lease = context.state().leases().find(change.lease());
    if (lease == null) {
      return Optional.empty();
    }
    return SealedSegments.retained(context.state(), lease).stream()
        .filter(segment -> segment.id() == change.segmentId() && isLone(context, segment))
        .findAny();
  }

  static boolean isLone(Context context, Segment segment) {
    return segment.replicas().size() < context.config().fewestCopies();
  }
}
