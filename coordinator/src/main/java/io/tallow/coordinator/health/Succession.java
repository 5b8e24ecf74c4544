package io.tallow.coordinator.health;

import io.tallow.coordinator.consensus.Consensus;
import io.tallow.coordinator.consensus.Term;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Node;
import io.tallow.model.Backoff;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Probe;
import io.tallow.wire.Role;
import io.tallow.wire.runtime.CoreTimes;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Hands leadership to a peer when this leader is draining, slow or cut off. */
public final class Succession {
  private static final Logger LOG = LoggerFactory.getLogger(Succession.class);
  private static final Duration PERIOD = Duration.ofMillis(200);

  /** Time for the followers to find out whether they are cut from the same nodes. */
  private static final Duration USUAL_CUT = Duration.ofSeconds(3);

  /** After so long without a leader, every node is calling. */
  private static final Duration LONG_ABSENCE = Duration.ofSeconds(2);

  private static final int GROWTH_OF_CUT = 4;

  private static final Duration WORK_WINDOW = Duration.ofMillis(400);

  /** It outlasts the observers' memory of late answers. */
  private static final Duration WORK_MEMORY = Duration.ofSeconds(8);

  /**
   * A leader that is chosen again this soon after it stepped down has been handed the role back.
   */
  private static final Duration QUICK_RETURN = Duration.ofSeconds(45);

  /** The same for one that is slow again: leading is then the likely cause. */
  private static final Duration QUICK_RELAPSE = Duration.ofSeconds(20);

  private static final Duration STAY_AFTER_RELAPSE = Duration.ofMinutes(10);

  /** Nothing commits for a second while a hand-over fails, as it does on a full link. */
  private static final Backoff BETWEEN_TRIES = Backoff.doubling(PERIOD, Duration.ofSeconds(10));

  private final Term term;
  private final String self;
  private final ClusterState state;
  private final Liveness liveness;
  private final Fitness fitness;
  private final Consensus consensus;
  private final LastHandOver last;
  private int periodsCutOff;
  private Duration cutAfterReturn = USUAL_CUT;
  private CoreTimes coreTimes = CoreTimes.UNKNOWN;
  private long windowStart;
  private long busyUntil;
  private long startedAt;
  private long stayUntil;
  private int tries;
  private long triedAt;

  public Succession(
      Term term,
      String self,
      ClusterState state,
      Liveness liveness,
      Fitness fitness,
      Consensus consensus,
      LastHandOver last) {
    this.term = term;
    this.self = self;
    this.state = state;
    this.liveness = liveness;
    this.fitness = fitness;
    this.consensus = consensus;
    this.last = last;
  }

  public void start() {
    coreTimes = term.environment().loop().coreTimes();
    windowStart = term.nanoTime();
    busyUntil = windowStart;
    startedAt = windowStart;
    stayUntil = windowStart;
    Duration longer = last.borneCut.multipliedBy(GROWTH_OF_CUT);
    // Both peers may have borne a cut for as long before they passed the role on.
    if (last.successor != null
        && startedAt - last.at < QUICK_RETURN.plus(longer.multipliedBy(2)).toNanos()) {
      cutAfterReturn = Collections.min(List.of(longer, STAY_AFTER_RELAPSE));
    }
    if (liveness.unwatchedBeforeTerm().compareTo(LONG_ABSENCE) > 0) {
      expectACrowd();
    }
    term.every(PERIOD, this::check);
  }

  /** Thousands of nodes need the coordinators at once, and a new leader would begin all again. */
  private void expectACrowd() {
    if (state.sites().countCells() > 1) {
      consensus.expectAFullLink();
      liveness.health.ownLink.expectFull(liveness.health.now);
    }
  }

  /**
   * A link that the leader's traffic fills looks like a cut, whichever host leads. So once the role
   * has come straight back, the leader stays for as long as relays get its work done. If regions
   * wait, the cut may be real, and it only bears that for longer each time.
   */
  private Duration bearableCut() {
    return last.successor != null && liveness.answersAs(last.successor)
        ? cutAfterReturn
        : USUAL_CUT;
  }

  private boolean isCutHarmless(boolean isStranded) {
    return bearableCut().compareTo(USUAL_CUT) > 0
        && !isStranded
        && term.nanoTime() - startedAt < STAY_AFTER_RELAPSE.toNanos()
        && state.regions().opening().isEmpty()
        && state.leases().all().stream()
            .allMatch(lease -> lease.isLive() || state.regions().countOwnedBy(lease.id()) == 0);
  }

  /** Any successor would answer as late under the same work, and would have to begin it again. */
  private boolean wasJustFullOfWork() {
    long now = term.nanoTime();
    if (now - windowStart >= WORK_WINDOW.toNanos()) {
      CoreTimes total = term.environment().loop().coreTimes();
      if (100 * total.since(coreTimes).ranNanos() > Fitness.SATURATED * (now - windowStart)) {
        busyUntil = now + WORK_MEMORY.toNanos();
      }
      coreTimes = total;
      windowStart = now;
    }
    return now - busyUntil < 0;
  }

  /**
   * The traffic of several cells can make any host late or starved, and a successor would begin
   * with more of it. But all coordinators sync the same entries, so a disk that stands out is at
   * fault.
   */
  private boolean isLateForLeading() {
    NodeWatch own = liveness.health.find(self);
    return state.sites().countCells() > 1 && (own == null || !own.hasSlowDisk);
  }

  /** Leading may be the cause in a small cluster too, and the role would then go round for good. */
  private boolean handOversHaveNotHelped() {
    long now = term.nanoTime();
    if (last.successor != null
        && hasRunOn(last.successor)
        && startedAt - last.at >= 0
        && startedAt - last.at < QUICK_RETURN.toNanos()
        && now - startedAt < QUICK_RELAPSE.toNanos()) {
      stayUntil = now + STAY_AFTER_RELAPSE.toNanos();
    }
    return now - stayUntil < 0;
  }

  /** To a leader that is slow, a peer that runs may seem silent for a moment. */
  private boolean hasRunOn(NodeIdentity peer) {
    Probe.Reply reply = liveness.lastReply(peer.name());
    return liveness.answersAs(peer) || (reply != null && reply.bootId() == peer.bootId());
  }

  private void check() {
    if (fitness.isRecovering(Duration.ZERO)) {
      expectACrowd();
    }
    Node node = state.findNode(self);
    Finding own = liveness.finding(self);
    boolean hasWork =
        wasJustFullOfWork() || liveness.health.ownLink.wasFilledByOrders(liveness.health.now);
    boolean isExcused = hasWork && own.verdict() == HealthState.SLOW;
    boolean isStranded = term.environment().network().isStranded();
    boolean isCutOff =
        isStranded || (own.verdict() == HealthState.CUT_OFF && !liveness.seemsLinkFull());
    periodsCutOff = isCutOff && !isCutHarmless(isStranded) ? periodsCutOff + 1 : 0;
    // No fence gets through, and a follower has shown that it is not cut from the same nodes.
    Duration cutFor =
        PERIOD.multipliedBy(periodsCutOff).plus(isStranded ? USUAL_CUT : Duration.ZERO);
    if (periodsCutOff == 0 && term.nanoTime() - startedAt > STAY_AFTER_RELAPSE.toNanos()) {
      cutAfterReturn = USUAL_CUT;
    }
    boolean servesLate =
        (own.verdict() == HealthState.SLOW || own.verdict() == HealthState.STARVED)
            && !isLateForLeading();
    if (node != null && node.draining()) {
      // It is about to be stopped, and a hand-over is quicker than an election.
      handOver(HealthState.SLOW, "it is draining");
    } else if (cutFor.compareTo(bearableCut()) > 0
        || (servesLate && !handOversHaveNotHelped() && !isExcused)) {
      handOver(HealthState.PROBATION, isStranded ? "it reaches only voters" : own.reason())
          .ifPresent(successor -> {
            last.borneCut = bearableCut();
            last.successor = successor.identity();
            last.at = term.nanoTime();
          });
    }
  }

  private Optional<Node> handOver(HealthState worstHeir, String reason) {
    if (tries > 0 && term.nanoTime() - triedAt < BETWEEN_TRIES.after(tries).toNanos()) {
      return Optional.empty();
    }
    List<Consensus.Member> members = consensus.members();
    Optional<Node> successor =
        state.nodes(Role.COORDINATOR).stream()
            .filter(
                peer -> !peer.draining() && !peer.name().equals(self) && liveness.isUp(peer.name()))
            .filter(peer -> members.contains(new Consensus.Member(peer.name(), true)))
            .filter(peer -> consensus.couldLead(peer.name()))
            .min(Comparator.comparing(peer -> liveness.finding(peer.name()).verdict()))
            .filter(peer -> !liveness.finding(peer.name()).verdict().isWorseThan(worstHeir));
    successor.ifPresent(peer -> {
      LOG.info("handing leadership to {}: {}", peer.name(), reason);
      tries++;
      triedAt = term.nanoTime();
      consensus.handOver(peer.name());
    });
    return successor;
  }
}
