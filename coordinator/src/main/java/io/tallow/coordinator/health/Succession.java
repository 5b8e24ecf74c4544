package io.tallow.coordinator.health;

import io.tallow.coordinator.consensus.Consensus;
import io.tallow.coordinator.consensus.Term;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Node;
import io.tallow.wire.Role;
import io.tallow.wire.runtime.CoreTimes;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Hands leadership to a peer when this leader is draining, slow or cut off. */
public final class Succession {
  private static final Logger LOG = LoggerFactory.getLogger(Succession.class);
  private static final Duration PERIOD = Duration.ofMillis(200);

  /** Time for the followers to find out whether they are cut from the same nodes. */
  private static final int PERIODS_CUT_OFF = 15;

  private static final Duration WORK_WINDOW = Duration.ofMillis(400);

  /** It outlasts the observers' memory of late answers. */
  private static final Duration WORK_MEMORY = Duration.ofSeconds(8);

  private final Term term;
  private final String self;
  private final ClusterState state;
  private final Liveness liveness;
  private final Consensus consensus;
  private int periodsCutOff;
  private CoreTimes coreTimes = CoreTimes.UNKNOWN;
  private long windowStart;
  private long busyUntil;

  public Succession(
      Term term, String self, ClusterState state, Liveness liveness, Consensus consensus) {
    this.term = term;
    this.self = self;
    this.state = state;
    this.liveness = liveness;
    this.consensus = consensus;
  }

  public void start() {
    coreTimes = term.environment().loop().coreTimes();
    windowStart = term.nanoTime();
    busyUntil = windowStart;
    term.every(PERIOD, this::check);
  }

  /** Any successor would answer as late under the same work, and would have to begin it again. */
  private boolean wasJustFullOfWork() {
    long now = term.nanoTime();
    if (now - windowStart >= WORK_WINDOW.toNanos()) {
      CoreTimes total = term.environment().loop().coreTimes();
      if (100 * total.since(coreTimes).ranNanos() > Liveness.SATURATED * (now - windowStart)) {
        busyUntil = now + WORK_MEMORY.toNanos();
      }
      coreTimes = total;
      windowStart = now;
    }
    return now - busyUntil < 0;
  }

  private void check() {
    Node node = state.findNode(self);
    Finding own = liveness.finding(self);
    boolean isExcused = wasJustFullOfWork() && own.verdict() == HealthState.SLOW;
    periodsCutOff = own.verdict() == HealthState.CUT_OFF ? periodsCutOff + 1 : 0;
    if (node != null && node.draining()) {
      // It is about to be stopped, and a hand-over is quicker than an election.
      handOver(HealthState.SLOW, "it is draining");
    } else if (own.verdict() == HealthState.CUT_OFF
        ? periodsCutOff > PERIODS_CUT_OFF
        : own.verdict().isImpaired() && !isExcused) {
      handOver(HealthState.PROBATION, own.reason());
    }
  }

  private void handOver(HealthState worstHeir, String reason) {
    List<Consensus.Member> members = consensus.members();
    state.nodes(Role.COORDINATOR).stream()
        .filter(peer -> !peer.draining())
        .map(Node::name)
        .filter(peer -> !peer.equals(self) && liveness.isUp(peer))
        .filter(peer -> members.contains(new Consensus.Member(peer, true)))
        .min(Comparator.comparing(peer -> liveness.finding(peer).verdict()))
        .filter(peer -> !liveness.finding(peer).verdict().isWorseThan(worstHeir))
        .ifPresent(peer -> {
          LOG.info("handing leadership to {}: {}", peer, reason);
          consensus.handOver(peer);
        });
  }
}
