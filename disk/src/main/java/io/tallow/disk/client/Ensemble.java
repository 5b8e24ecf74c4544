package io.tallow.disk.client;

import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Segment;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** A segment, and the streams that feed its replicas. Segments in a row may share streams. */
record Ensemble(Segment segment, List<ReplicaStream> streams) {
  /** Returns the highest value that a quorum of the replicas has reached. */
  long reached(ToLongFunction<ReplicaStream> progress) {
    long highest = 0;
    long second = 0;
    for (ReplicaStream stream : streams) {
      long value = progress.applyAsLong(stream);
      second = Math.max(second, Math.min(highest, value));
      highest = Math.max(highest, value);
    }
    return Quorum.of(streams.size()) == 1 ? highest : second;
  }

  boolean hasWorkingQuorum() {
    return reached(stream -> stream.isWorking() ? 1 : 0) == 1;
  }

  List<NodeIdentity> replicasWhere(Predicate<ReplicaStream> condition) {
    return streams.stream().filter(condition).map(ReplicaStream::replica).toList();
  }
}
