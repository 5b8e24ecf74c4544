package io.tallow.gateway.routing;

import io.tallow.wire.NodeIdentity;
import io.tallow.wire.fair.Job;
import io.tallow.wire.fair.Window;
import io.tallow.wire.fair.Window.Kind;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * What a gateway may have under way at each storage node. Credit returns when a call ends, and a
 * call that has none waits. So a node that is stuck or slow gets a bounded amount of work.
 */
final class Credit {
  private static final long BYTES = 16 << 20;

  /** A call counts as at least this much, so one tenant has at most 32 of a kind at a node. */
  private static final long LEAST_BYTES = BYTES / 64;

  /** A larger write counts as this much, so that several can be worked on at once. */
  private static final long MOST_BYTES = BYTES / 8;

  private final Loop loop;
  private final Map<String, Window> byNode = new HashMap<>();

  Credit(Loop loop) {
    this.loop = loop;
  }

  /** Fails with OVERLOADED if there was no credit while the call could still end in time. */
  CompletableFuture<Window.Place> enter(
      NodeIdentity node, Job job, Kind kind, long bytes, Deadline patience) {
    return windowAt(node).enter(job, kind, shareOf(bytes), longestWait(patience));
  }

  private Window windowAt(NodeIdentity node) {
    return byNode.computeIfAbsent(
        node.name(), name -> new Window(loop, BYTES, name + " is behind with its work"));
  }

  private static long shareOf(long bytes) {
    return Math.clamp(bytes, LEAST_BYTES, MOST_BYTES);
  }

  private static Duration longestWait(Deadline patience) {
    long left = patience.remaining().toNanos();
    return Duration.ofNanos(left - Math.min(left / 2, Router.TIME_TO_FINISH.toNanos()));
  }
}
