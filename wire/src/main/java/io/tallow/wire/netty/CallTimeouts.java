package io.tallow.wire.netty;

import io.tallow.wire.runtime.Chain;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Ends the calls of one loop that get no answer in time. Nearly all are answered long before, so
 * they share one timer, which is set for the earliest deadline and left alone when a call ends.
 */
final class CallTimeouts {
  /** A call that can time out. */
  interface Call {
    long deadline();

    void expire();
  }

  /** Each look goes through all calls, so many time-outs in a row are taken in groups. */
  private static final long LEAST_GAP_NANOS = Duration.ofMillis(2).toNanos();

  private final Loop loop;
  private final Chain<Call> calls = new Chain<>();
  private Loop.@Nullable Timer timer;
  private long dueAt;

  CallTimeouts(Loop loop) {
    this.loop = loop;
  }

  /** Removing the link cancels the time-out. */
  Chain.Link<Call> watch(Call call) {
    lookBy(call.deadline());
    return calls.add(call);
  }

  private void lookBy(long deadline) {
    if (timer != null) {
      if (deadline - dueAt >= 0) {
        return;
      }
      timer.cancel();
    }
    dueAt = deadline;
    timer =
        loop.schedule(
            Duration.ofNanos(Math.max(LEAST_GAP_NANOS, deadline - loop.nanoTime())), this::look);
  }

  private void look() {
    long now = loop.nanoTime();
    timer = null;
    Call next = null;
    List<Call> late = new ArrayList<>(0);
    for (Call call : calls.toList()) {
      if (call.deadline() - now <= 0) {
        late.add(call);
      } else if (next == null || call.deadline() - next.deadline() < 0) {
        next = call;
      }
    }
    if (next != null) {
      lookBy(next.deadline());
    }
    if (!late.isEmpty()) {
      // The loop may have been held up since it last read its sockets, with the replies waiting.
      loop.afterPoll(() -> late.forEach(Call::expire));
    }
  }
}
