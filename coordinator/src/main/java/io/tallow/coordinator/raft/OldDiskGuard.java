package io.tallow.coordinator.raft;

import io.tallow.wire.RaftRequest.Standing;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Rule S15. A member that has just started may have an old or empty disk, and so may have forgotten
 * a vote that it cast or an entry that it acknowledged. Its peers' disks are intact.
 */
final class OldDiskGuard {
  static final Comparator<TermIndex> LOG_ORDER = Comparator.naturalOrder();

  private final int peers;
  private final Map<String, Long> reportedTerms = new HashMap<>();

  /** No term in which this member took part before it started is higher. */
  private OptionalLong floor = OptionalLong.empty();

  private boolean forced;

  OldDiskGuard(int peers) {
    this.peers = peers;
  }

  static TermIndex lastEntry(Standing standing) {
    return TermIndex.valueOf(standing.lastTerm(), standing.lastIndex());
  }

  /** Takes a peer's answer to a question asked since this start. */
  void reported(String peer, long term, long ownTerm) {
    reportedTerms.putIfAbsent(peer, term);
    if (floor.isEmpty() && (reportedTerms.size() == peers || forced)) {
      floor = OptionalLong.of(reportedTerms.values().stream().reduce(ownTerm, Math::max));
    }
  }

  /** While this is on, absent members are taken to hold nothing that the present ones lack. */
  void force(boolean on) {
    forced = on;
  }

  /** A leader below the floor may have been deposed by a vote that this member has forgotten. */
  boolean mayFollow(long leaderTerm) {
    return floor.isPresent() && leaderTerm >= floor.getAsLong();
  }

  /** This covers a candidate's vote for itself too. A pre-vote binds nobody. */
  boolean mayVoteIn(long term, boolean preVote) {
    return floor.isPresent() && (preVote || term > floor.getAsLong());
  }

  /**
   * Decides a vote when the voter or the candidate is not yet admitted. The two of them may both
   * lack a committed entry, so every member has to show its log.
   *
   * @param answers those of the peers, to questions asked after the vote was requested
   */
  boolean isBestOfAll(TermIndex candidateLastEntry, Collection<Standing> answers) {
    return (answers.size() == peers || forced)
        && answers.stream()
            .allMatch(peer -> LOG_ORDER.compare(lastEntry(peer), candidateLastEntry) <= 0);
  }
}
