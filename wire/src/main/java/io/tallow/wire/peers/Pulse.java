package io.tallow.wire.peers;

import io.tallow.wire.Address;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells a busy node from one that is starved or stopped, by watching its loop from another thread.
 * A thread that mostly sleeps is run promptly on a saturated host, and not in a stopped process. It
 * reads when the loop last ticked, and so never wakes it.
 */
public final class Pulse {
  private static final long LATE_NANOS = Duration.ofMillis(50).toNanos();
  private static final Duration CALL_LIMIT = Duration.ofSeconds(1);

  private static final int BEATS_A_CONNECTION = 30;

  /** Coordinators that have just started must not spend their time on thousands of handshakes. */
  private static final int BEATS_A_CONNECTION_AMONG_MANY = 300;

  private static final int BEATS_A_SEARCH_AMONG_MANY = 3;

  private final PeerNetwork peers;
  private final Loop own;
  private final Network network;
  private final CoordinatorRequest.Busy report;
  private final List<Address> coordinators;
  private final Set<Address> beingTold = new HashSet<>();
  private @Nullable Address listener;
  private long heardAt;
  private long lastBeat;
  private long beats;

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
    own.scheduleOnTick(PeerNetwork.TICK, this::beat);
    long now = own.nanoTime();
    boolean punctual = now - lastBeat < PeerNetwork.TICK.toNanos() + LATE_NANOS;
    lastBeat = now;
    Address leader = peers.leader();
    if (leader != null) {
      keepConnected(leader, now);
    }
    if (leader != null && peers.overdueAt(now) > LATE_NANOS) {
      if (punctual) {
        peers.noteBusy();
      }
      if (listener != null && now - heardAt < 3 * PeerNetwork.TICK.toNanos()) {
        tell(listener);
      } else {
        // Only the loop would learn of a new leader.
        boolean searches =
            peers.missesAProbe(now)
                && (!peers.hasDeputy() || beats % BEATS_A_SEARCH_AMONG_MANY == 0);
        (searches ? coordinators : List.of(leader)).forEach(this::tell);
      }
    }
  }

  /**
   * A report is needed just when cores are short, and a handshake may then take longer than the
   * leader waits. So it connects to the leader at once, and then to each coordinator in turn.
   */
  private void keepConnected(Address leader, long now) {
    int period = peers.hasDeputy() ? BEATS_A_CONNECTION_AMONG_MANY : BEATS_A_CONNECTION;
    // The boot id keeps nodes that started together from connecting together.
    long beat = beats + (report.bootId() >>> 1) % ((long) period * coordinators.size());
    if (beats == 0) {
      network.connect(leader);
    } else if (beat % period == 0 && beats >= BEATS_A_CONNECTION && isLed(now)) {
      network.connect(leader);
      network.connect(coordinators.get(Math.floorMod(beat / period, coordinators.size())));
    }
    beats++;
  }

  private boolean isLed(long now) {
    return !peers.hasDeputy() || !peers.missesAProbe(now);
  }

  private void tell(Address coordinator) {
    if (beingTold.add(coordinator)) {
      network
          .call(coordinator, report, CALL_LIMIT)
          .whenComplete((done, _) -> {
            beingTold.remove(coordinator);
            if (done != null) {
              listener = coordinator;
              heardAt = own.nanoTime();
            }
          });
    }
  }
}
