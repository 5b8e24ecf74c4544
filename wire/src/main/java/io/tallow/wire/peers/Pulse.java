package io.tallow.wire.peers;

import io.tallow.wire.Address;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import java.time.Duration;
import java.util.List;

/**
 * Tells a busy node from one that is starved or stopped, by watching its loop from another thread.
 * A thread that mostly sleeps is run promptly on a saturated host, and not in a stopped process. It
 * reads when the loop last ticked, and so never wakes it.
 */
public final class Pulse {
  private static final long LATE_NANOS = Duration.ofMillis(50).toNanos();
  private static final Duration CALL_LIMIT = Duration.ofSeconds(1);

  private final PeerNetwork peers;
  private final Loop own;
  private final Network network;
  private final CoordinatorRequest.Busy report;
  private final List<Address> coordinators;
  private long lastBeat;

  public Pulse(
      PeerNetwork peers, Loop own, Network network, NodeIdentity self, List<Address> coordinators) {
    this.coordinators = coordinators;
    this.peers = peers;
    this.own = own;
    this.network = network;
    this.report = new CoordinatorRequest.Busy(self.name(), self.bootId());
  }

  public void start() {
    own.execute(this::beat);
  }

  private void beat() {
    own.schedule(PeerNetwork.TICK, this::beat);
    long now = own.nanoTime();
    boolean punctual = now - lastBeat < PeerNetwork.TICK.toNanos() + LATE_NANOS;
    lastBeat = now;
    Address leader = peers.leader();
    if (leader != null && peers.overdueAt(now) > LATE_NANOS) {
      if (punctual) {
        peers.noteBusy();
      }
      // Only the loop would learn of a new leader.
      List<Address> told = peers.missesAProbe(now) ? coordinators : List.of(leader);
      told.forEach(to -> network.call(to, report, CALL_LIMIT));
    }
  }
}
