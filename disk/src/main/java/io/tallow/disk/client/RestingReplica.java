package io.tallow.disk.client;

import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Spares the replica that a quorum does not need. It gets entries in batches and no rounds, until
 * the others keep a request waiting for longer than usual. Then all are asked, and whichever comes
 * last rests next. Rounds need only two replicas, so any others are spared those too.
 *
 * <p>This decides only when a message is sent. What counts as a quorum is up to {@link Ensemble}.
 */
final class RestingReplica {
  /** A larger batch saves nothing more. */
  private static final long BATCH_BYTES = 256 << 10;

  private final Loop loop;
  private final Backlog backlog;

  /** The writer's own list, which changes when it rolls. */
  private final List<ReplicaStream> streams;

  private @Nullable ReplicaStream resting;
  private final List<ReplicaStream> spared = new ArrayList<>();
  private Loop.@Nullable Timer alarm;
  private long alarmAt;

  RestingReplica(Loop loop, Backlog backlog, List<ReplicaStream> streams) {
    this.loop = loop;
    this.backlog = backlog;
    this.streams = streams;
  }

  /** The others must have answered a request by then. */
  void awaitUntil(long deadline) {
    if (!spared.isEmpty() && (alarm == null || deadline - alarmAt < 0)) {
      cancelAlarm();
      alarmAt = deadline;
      alarm = loop.schedule(Duration.ofNanos(Math.max(0, deadline - loop.nanoTime())), this::wake);
    }
  }

  /** A quorum has answered. Call {@link #awaitUntil} again for the requests that are left. */
  void answered(int syncsNeeded) {
    cancelAlarm();
    if (spared.isEmpty()) {
      while (streams.size() - spared.size() > Quorum.of(streams.size())) {
        spared.add(last());
        spared.getLast().spareRounds();
      }
      if (streams.size() > syncsNeeded && !spared.isEmpty()) {
        resting = spared.getFirst();
        resting.rest();
      }
    }
  }

  void feedIfFarBehind() {
    if (resting != null && backlog.bytesFrom(resting.sentEnd()) >= BATCH_BYTES) {
      resting.catchUp();
    }
  }

  private void cancelAlarm() {
    if (alarm != null) {
      alarm.cancel();
      alarm = null;
    }
  }

  private ReplicaStream last() {
    ReplicaStream last = null;
    for (ReplicaStream stream : streams) {
      if (!spared.contains(stream) && (last == null || stream.isBehind(last))) {
        last = stream;
      }
    }
    return Objects.requireNonNull(last);
  }

  /** Asks every replica again, when a request is late or the replicas have changed. */
  void wake() {
    cancelAlarm();
    resting = null;
    spared.forEach(ReplicaStream::wake);
    spared.clear();
  }
}
