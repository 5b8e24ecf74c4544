package io.tallow.wire.peers;

import io.tallow.wire.Address;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells the leader, from a thread of its own, when a node's loop is too busy to answer. A thread
 * that mostly sleeps is run promptly even on a saturated host, and not at all in a stopped process.
 */
public final class Pulse {
  private static final Duration BEAT = Duration.ofMillis(100);
  private static final Duration CALL_LIMIT = Duration.ofSeconds(1);

  private final Executor watched;
  private final Loop own;
  private final Network network;
  private final CoordinatorRequest.Busy busy;
  private final Supplier<@Nullable Address> leader;
  private volatile boolean waiting;

  public Pulse(
      Executor watched,
      Loop own,
      Network network,
      NodeIdentity self,
      Supplier<@Nullable Address> leader) {
    this.watched = watched;
    this.own = own;
    this.network = network;
    this.busy = new CoordinatorRequest.Busy(self.name(), self.bootId());
    this.leader = leader;
  }

  public void start() {
    own.execute(this::beat);
  }

  private void beat() {
    own.schedule(BEAT, this::beat);
    Address to = leader.get();
    if (!waiting) {
      waiting = true;
      watched.execute(() -> waiting = false);
    } else if (to != null) {
      network.call(to, busy, CALL_LIMIT);
    }
  }
}
