package io.tallow.disk.client;

import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Segment;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** A segment, and the streams that feed its replicas. Segments in a row may share streams. */
record Ensemble(Segment segment, List<ReplicaStream> streams) {
  /** Returns the end of the entries that the segment's quorum has synced (S10). */
  long syncedEnd() {
    return reachedBy(segment.syncsNeeded(), ReplicaStream::syncedEnd);
  }

  /** A seal fences all replicas but one, so any two show that there has been none (S13). */
  long vouchedRound() {
    return reachedBy(Quorum.of(streams.size()), ReplicaStream::vouchedRound);
  }

  boolean hasWorkingQuorum() {
    return reachedBy(segment.syncsNeeded(), stream -> stream.isWorking() ? 1 : 0) == 1;
  }

  /** Whether full or failing disks keep a quorum from taking entries. */
  boolean lacksRoom() {
    int outOfUse = 0;
    int working = 0;
    for (int i = 0; i < streams.size(); i++) {
      outOfUse += streams.get(i).isOutOfUse() ? 1 : 0;
      working += streams.get(i).isWorking() ? 1 : 0;
    }
    return outOfUse > 0 && working < segment.syncsNeeded();
  }

  List<NodeIdentity> replicasWhere(Predicate<ReplicaStream> condition) {
    return streams.stream().filter(condition).map(ReplicaStream::replica).toList();
  }

  private long reachedBy(int replicas, ToLongFunction<ReplicaStream> progress) {
    long highest = 0;
    long second = 0;
    long third = 0;
    for (int i = 0; i < streams.size(); i++) {
      long value = progress.applyAsLong(streams.get(i));
      third = Math.max(third, Math.min(second, value));
      second = Math.max(second, Math.min(highest, value));
      highest = Math.max(highest, value);
    }
    return switch (replicas) {
      case 1 -> highest;
      case 2 -> second;
      case 3 -> third;
      default -> throw new IllegalArgumentException("a quorum of " + replicas);
    };
  }
}
