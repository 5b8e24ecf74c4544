package io.tallow.coordinator.disks;

import io.tallow.coordinator.procedures.Context;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.Lease;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Segment;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds the parts of logs that have a single copy, from before more were wanted. */
public final class LoneSegments {
  private LoneSegments() {}

  /** The disk nodes of the segments that have fewer replicas than these. */
  public static Stream<String> holders(Context context, int copies) {
    return context.state().leases().all().stream()
        .flatMap(lease ->
            Stream.concat(
                SealedSegments.retained(context.state(), lease).stream(),
                lease.segments().stream().filter(segment -> segment.endEntry() == Segment.OPEN)))
        .filter(segment -> segment.replicas().size() < copies)
        .flatMap(segment -> segment.replicas().stream().map(NodeIdentity::name));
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
