package io.tallow.coordinator.raft;

import io.tallow.wire.RaftRequest.Standing;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when this member stands for election, and when it gives the leadership away. It only ever
 * withholds requests or asks Ratis for a hand-over, so it can cost time but not safety.
 */
final class Candidacy {
  private static final Logger LOG = LoggerFactory.getLogger(Candidacy.class);

  /** A favourite that has not won by then is hindered by something that its standing hides. */
  private static final long STALEMATE_NANOS = Duration.ofSeconds(5).toNanos();

  private static final long HAND_OVER_PAUSE_NANOS = Duration.ofSeconds(2).toNanos();

  private final RaftConfig config;
  private final Loop loop;
  private final Voter self;
  private final Patience patience;
  private final Predicate<String> isPatientWith;
  private final SlowVotes votes;
  private final Supplier<Contenders> contenders;
  private final Supplier<Optional<String>> lastLeader;

  /** Since when there has been a member that could lead, but no leader. */
  private long undecidedSince;

  private long nextHandOverAt;
  private boolean wasLeader;

  Candidacy(
      RaftConfig config,
      Loop loop,
      Voter self,
      Patience patience,
      Predicate<String> isPatientWith,
      Supplier<Contenders> contenders,
      Supplier<Optional<String>> lastLeader) {
    this.config = config;
    this.loop = loop;
    this.self = self;
    this.patience = patience;
    this.isPatientWith = isPatientWith;
    this.contenders = contenders;
    this.lastLeader = lastLeader;
    votes = new SlowVotes(loop, self);
    undecidedSince = loop.nanoTime();
    nextHandOverAt = undecidedSince;
  }

  SlowVotes votes() {
    return votes;
  }

  /** Whether a request for a vote may leave. A round begins with the pre-vote. */
  boolean mayAsk(boolean isPreVote) {
    Contenders field = contenders.get();
    // The arbiter leaves an election to any coordinator whose log is as good. Members that have
    // just started vote slowly (S15), so a rival's round could end just in time to depose a winner.
    boolean defers =
        (config.isArbiter() || !self.isAdmitted()) ? field.hasBetterPeer() : field.isOutdone();
    if ((defers && !isStalemate()) || (isPreVote && (votes.isResting() || awaitsLeader(field)))) {
      return false;
    }
    votes.roundBegins();
    return true;
  }

  /**
   * With one of four voters absent, a candidate needs every vote, so two candidates both lose. The
   * favourite therefore discourages its rivals.
   */
  boolean discouragesRivals() {
    return self.isCandidate()
        && self.listsArbiter()
        && !isStalemate()
        && contenders.get().isFavourite();
  }

  /** Call it for each append, since a term may be over before any poll has ended. */
  void noteLeading() {
    wasLeader = wasLeader || self.isLeader();
  }

  /** Call it whenever a poll has ended. */
  void review() {
    Contenders field = contenders.get();
    boolean hasLeader = self.leader().isPresent();
    if (hasLeader) {
      votes.leaderElected();
    }
    if (hasLeader || awaitsLeader(field) || !(field.isFavourite() || field.hasBetterPeer())) {
      undecidedSince = loop.nanoTime();
    }
    boolean isLeader = self.isLeader();
    if (wasLeader && !isLeader && !self.hasJustHandedOver()) {
      patience.deposed();
    }
    wasLeader = isLeader;
    if (isLeader && field.isOutdone() && loop.nanoTime() - nextHandOverAt >= 0) {
      field.successor().ifPresent(this::handOver);
    }
  }

  private void handOver(String successor) {
    nextHandOverAt = loop.nanoTime() + HAND_OVER_PAUSE_NANOS;
    LOG.warn(
        "handing leadership to {}: too few voters answer this host, or get its large packets; if they run, check its links and their MTU",
        successor);
    loop.offload(() -> self.passLeadershipTo(successor));
  }

  /**
   * Ratis's own time-out is fixed, so a raised patience has to overrule it. But a leader behind a
   * jammed link may be unable to hand over, since its successor must first get its last entries.
   */
  private boolean awaitsLeader(Contenders field) {
    Standing leader =
        lastLeader
            .get()
            .filter(isPatientWith)
            .filter(name -> !field.isJammed(config.name(), name))
            .map(field.standings()::get)
            .orElse(null);
    // Its last answer may date from before it won.
    return leader != null
        && leader.admitted()
        && (leader.leading() || leader.lastTerm() < self.term());
  }

  private boolean isStalemate() {
    return loop.nanoTime() - undecidedSince > STALEMATE_NANOS;
  }
}
