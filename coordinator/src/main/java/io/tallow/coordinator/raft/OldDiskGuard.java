package io.tallow.coordinator.raft;

import io.tallow.wire.NodeIdentity;
import io.tallow.wire.RaftRequest.Pact;
import io.tallow.wire.RaftRequest.Standing;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * Rule S15. A member that has just started may have an old or empty disk, and so may have forgotten
 * a vote that it cast or an entry that it acknowledged. Its peers' disks are intact.
 *
 * <p>It needs the word of both peers, or of one that vouches for the other. A member vouches for a
 * third that is absent once its partner has promised to have no dealings with that third, and it
 * has caught up with the partner. From then on nothing can be decided without it, unless the
 * partner has first voided the pact. So its word counts only if {@link PactWitnesses} uphold it.
 *
 * <p>With an arbiter, the word of any two peers is enough, and no pacts are made: see {@link
 * FourVoters}.
 */
final class OldDiskGuard {
  static final Comparator<TermIndex> LOG_ORDER = Comparator.naturalOrder();
  private static final long UNKNOWN = -1;

  /**
   * All that the guard knows, none of which is stored.
   *
   * @param floor no term in which this member took part before it started is higher
   * @param honoured the pacts that peers held when they last answered
   */
  record Memory(
      Map<String, Long> reportedTerms, long floor, @Nullable Pact own, Map<String, Pact> honoured) {
    static final Memory AT_START = new Memory(Map.of(), UNKNOWN, null, Map.of());
  }

  private final int peers;
  private Map<String, Long> reportedTerms;
  private long floor;
  private @Nullable Pact own;
  private final Map<String, Pact> honoured;
  private boolean forced;

  OldDiskGuard(int peers) {
    this(peers, Memory.AT_START);
  }

  OldDiskGuard(int peers, Memory memory) {
    this.peers = peers;
    reportedTerms = new HashMap<>(memory.reportedTerms());
    floor = memory.floor();
    own = memory.own();
    honoured = new HashMap<>(memory.honoured());
  }

  static TermIndex lastEntry(Standing standing) {
    return TermIndex.valueOf(standing.lastTerm(), standing.lastIndex());
  }

  Memory memory() {
    return new Memory(Map.copyOf(reportedTerms), floor, own, Map.copyOf(honoured));
  }

  boolean knowsFloor() {
    return floor != UNKNOWN;
  }

  /**
   * Takes a peer's answers, in the order given, to questions asked since this start.
   *
   * @param upheld whether its pact vouches, and has been upheld since this start
   */
  void reported(String peer, Standing theirs, Standing self, boolean upheld) {
    honoured.compute(peer, (_, _) -> theirs.pact());
    if (floor == UNKNOWN) {
      reportedTerms.putIfAbsent(peer, theirs.term());
      if (reportedTerms.size() == peers || upheld || forced) {
        floor =
            reportedTerms.values().stream().reduce(Math.max(self.term(), theirs.term()), Math::max);
        reportedTerms = Map.of();
      }
    }
    if (own != null
        && !peer.equals(own.leftOut())
        && theirs.promise() == own.id()
        && self.term() >= theirs.term()
        && LOG_ORDER.compare(lastEntry(self), lastEntry(theirs)) >= 0) {
      own = new Pact(own.leftOut(), own.id(), true, own.witnesses(), own.witnessNames());
    }
  }

  /** Takes the peers' latest answers, in a group that they know to have four voters. */
  void reportedAmongFour(Collection<Standing> answers, Standing self) {
    if (floor == UNKNOWN && FourVoters.areEnough(self, answers)) {
      floor = answers.stream().map(Standing::term).reduce(self.term(), Math::max);
    }
  }

  /**
   * Once the log names the arbiter, a member holds no pact, and only keeps a promise that it has
   * given.
   */
  void windUpPacts(String peer, Standing theirs) {
    own = null;
    Pact held = theirs.pact();
    honoured.computeIfPresent(
        peer, (_, promised) -> held != null && held.id() == promised.id() ? held : null);
  }

  /** Asks the other peer to leave this one out. Only an admitted member may, with a fresh id. */
  void leaveOut(String absent, long id, @Nullable List<NodeIdentity> witnesses) {
    own = new Pact(absent, id, false, witnesses);
  }

  void leaveNobodyOut() {
    own = null;
  }

  @Nullable Pact pact() {
    return own;
  }

  /** The pact that this member may confirm. Two at once would let each holder miss entries. */
  @Nullable Pact promise(boolean admitted) {
    return admitted && honoured.size() == 1 ? honoured.values().iterator().next() : null;
  }

  /** Whether no vote, entry or acknowledgement may pass between this member and a peer. */
  boolean shuns(String peer) {
    // With the arbiter's help, this member and the absent one could decide without the holder.
    return honoured.values().stream()
        .anyMatch(pact -> pact.leftOut().equals(peer) || peer.equals(RaftConfig.ARBITER));
  }

  /** The holder's pact, if it keeps this member from dealing with that peer. */
  @Nullable Pact barredBy(String holder, String peer) {
    Pact pact = honoured.get(holder);
    return pact != null && pact.leftOut().equals(peer) ? pact : null;
  }

  /** Frees this member of its promise, once the witnesses have recorded that the pact is void. */
  void voided(String holder, Pact pact) {
    honoured.computeIfPresent(holder, (_, held) -> held.id() == pact.id() ? null : held);
  }

  /** While this is on, absent members are taken to hold nothing that the present ones lack. */
  void force(boolean on) {
    forced = on;
    if (on) {
      honoured.clear();
    }
  }

  /** A leader below the floor may have been deposed by a vote that this member has forgotten. */
  boolean mayFollow(long leaderTerm) {
    return floor != UNKNOWN && leaderTerm >= floor;
  }

  /** This covers a candidate's vote for itself too. A pre-vote binds nobody. */
  boolean mayVoteIn(long term, boolean preVote) {
    return floor != UNKNOWN && (preVote || term > floor);
  }

  /**
   * Decides a vote when the voter or the candidate is not yet admitted. The two of them may both
   * lack a committed entry, so every member has to show its log, or be vouched for.
   *
   * @param answers those of the peers, to questions asked after the vote was requested
   * @param vouchedFor whether this member's pact or one of theirs has been upheld since then
   */
  boolean isBestOfAll(
      TermIndex candidateLastEntry, Collection<Standing> answers, boolean vouchedFor) {
    List<Standing> coordinators = answers.stream().filter(peer -> !peer.isArbiter()).toList();
    return (coordinators.size() == peers || vouchedFor || forced)
        && isBehindNone(candidateLastEntry, coordinators);
  }

  /** The same without pacts, from the answers of coordinators and the arbiter alike. */
  boolean isBestOfEnough(
      TermIndex candidateLastEntry, Collection<Standing> answers, Standing self) {
    // Until four are in force, the arbiter's vote only adds to those of two coordinators.
    return (FourVoters.areInForce(answers) || self.isArbiter())
        ? FourVoters.areEnough(self, answers) && isBehindNone(candidateLastEntry, answers)
        : isBestOfAll(candidateLastEntry, answers, false);
  }

  private static boolean isBehindNone(TermIndex lastEntry, Collection<Standing> answers) {
    return answers.stream().allMatch(peer -> LOG_ORDER.compare(lastEntry(peer), lastEntry) <= 0);
  }
}
