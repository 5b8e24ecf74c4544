package io.tallow.disk.client;

import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Spares the replica that a quorum does not need. It gets entries in batches and no rounds, until
 * the others keep a request waiting for longer than usual. Then all are asked, and whichever comes
 * last rests next.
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
  private Loop.@Nullable Timer alarm;
  private long alarmAt;

  RestingReplica(Loop loop, Backlog backlog, List<ReplicaStream> streams) {
    this.loop = loop;
    this.backlog = backlog;
    this.streams = streams;
  }

  /** The others must have answered a request by then. */
  void awaitUntil(long deadline) {
    if (resting != null && (alarm == null || deadline - alarmAt < 0)) {
      cancelAlarm();
      alarmAt = deadline;
      alarm = loop.schedule(Duration.ofNanos(Math.max(0, deadline - loop.nanoTime())), this::wake);
    }
  }

  /** A quorum has answered. Call {@link #awaitUntil} again for the requests that are left. */
  void answered() {
    cancelAlarm();
    if ((resting == null || resting.isAbandoned()) && streams.size() > Quorum.of(streams.size())) {
      resting = last();
      resting.rest();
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
    ReplicaStream last = streams.getFirst();
    for (ReplicaStream stream : streams) {
      if (stream.isBehind(last)) {
        last = stream;
      }
    }
    return last;
  }

  private void wake() {
    ReplicaStream woken = resting;
    alarm = null;
    resting = null;
    if (woken != null) {
      woken.wake();
    }
  }
}
