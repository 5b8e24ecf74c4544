package io.tallow.disk.client;

import io.tallow.wire.DiskRequest.MeasurePressure;
import io.tallow.wire.LogPressure;
import io.tallow.wire.runtime.Network;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Asks the replicas whose journals are long what they need of the writer, and sums that up. */
final class ReplicaPressures {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final Network network;
  private final long lease;
  private final SegmentRoller segments;
  private final Map<ReplicaStream, LogPressure> latest = new LinkedHashMap<>();
  private LogPressure total = LogPressure.NONE;
  private long rounds;

  ReplicaPressures(Network network, long lease, SegmentRoller segments) {
    this.network = network;
    this.lease = lease;
    this.segments = segments;
  }

  LogPressure total() {
    return total;
  }

  /**
   * A busy journal is always long, so replicas that have answered are asked in turn until room is
   * short.
   */
  void refresh() {
    List<ReplicaStream> streams = segments.streams();
    rounds++;
    for (int i = 0; i < streams.size(); i++) {
      ReplicaStream stream = streams.get(i);
      boolean isDue =
          total.urgentBefore() > 0 || !latest.containsKey(stream) || rounds % streams.size() == i;
      if (stream.mayPress() && isDue) {
        network
            .call(stream.replica().address(), new MeasurePressure(lease), TIMEOUT)
            .thenAccept(pressure -> {
              latest.put(stream, pressure);
              sumUp();
            });
      }
    }
    if (!latest.isEmpty()) {
      sumUp();
    }
  }

  /** Writes go on while a quorum has room. Another disk may then fill, and the writer leaves it. */
  private void sumUp() {
    latest.keySet().removeIf(stream -> !stream.mayPress());
    long oldBefore = 0;
    long urgentBefore = 0;
    int withRoom = segments.streams().size();
    for (LogPressure pressure : latest.values()) {
      oldBefore = Math.max(oldBefore, pressure.oldBefore());
      urgentBefore = Math.max(urgentBefore, pressure.urgentBefore());
      withRoom -= pressure.overLimit() ? 1 : 0;
    }
    total = new LogPressure(oldBefore, urgentBefore, withRoom < segments.syncsNeeded());
  }
}
