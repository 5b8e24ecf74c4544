package io.tallow.wire.peers;

import io.tallow.wire.Address;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import java.time.Duration;
import java.util.concurrent.Executor;

/**
 * Tells a busy node from one that is starved or stopped, by watching its loop from another thread.
 * A thread that mostly sleeps is run promptly on a saturated host, and not in a stopped process.
 */
public final class Pulse {
  private static final Duration BEAT = Duration.ofMillis(60);
  private static final long PUNCTUAL_NANOS = BEAT.toNanos() * 3 / 2;

  /** A loop that is stuck for so many beats may be missing its probes. */
  private static final int BEATS_A_REPORT = 3;

  private static final Duration CALL_LIMIT = Duration.ofSeconds(1);

  private final Executor watched;
  private final PeerNetwork peers;
  private final Loop own;
  private final Network network;
  private final CoordinatorRequest.Busy report;
  private volatile boolean waiting;
  private int beatsWaited;
  private long lastBeat;

  public Pulse(Executor watched, PeerNetwork peers, Loop own, Network network, NodeIdentity self) {
    this.watched = watched;
    this.peers = peers;
    this.own = own;
    this.network = network;
    this.report = new CoordinatorRequest.Busy(self.name(), self.bootId());
  }

  public void start() {
    own.execute(this::beat);
  }

  private void beat() {
    own.schedule(BEAT, this::beat);
    long now = own.nanoTime();
    boolean punctual = now - lastBeat < PUNCTUAL_NANOS;
    lastBeat = now;
    if (!waiting) {
      beatsWaited = 0;
      waiting = true;
      watched.execute(() -> waiting = false);
      return;
    }
    if (punctual) {
      peers.noteBusy();
    }
    Address leader = peers.leader();
    if (++beatsWaited % BEATS_A_REPORT == 0 && leader != null) {
      network.call(leader, report, CALL_LIMIT);
    }
  }
}
