package io.tallow.coordinator.raft;

import io.tallow.wire.RaftRequest.Standing;
import io.tallow.wire.RaftRequest.Voters;
import java.util.Collection;
import java.util.List;

/**
 * Says whose word is enough for a member that has just started, in a group with an arbiter (S15).
 *
 * <p>Each decision of four voters takes three. If the starting member was one of them, any two of
 * its peers include another. That holds only for decisions since the arbiter joined, so one of the
 * peers must also have applied that entry: its log then covers all that three voters decided.
 *
 * <p>The arbiter's leaving is a decision of four too. So of any two peers one knows of it, and
 * overrules those that have missed it.
 */
final class FourVoters {
  private static final int PEERS = 3;

  private FourVoters() {}

  /** A member's own record proves nothing, since its log may have been cut short behind it. */
  static boolean areInForce(Standing self, Collection<Standing> peers) {
    return peers.stream()
        .anyMatch(peer -> peer.provesFourVoters(peers) && peer.provesFourVoters(List.of(self)));
  }

  static boolean claimsFourFromBefore(Standing peer, long index) {
    Voters voters = peer.voters();
    return peer.fourVoters()
        && voters != null
        && voters.fourAt() != Voters.UNKNOWN
        && voters.fourAt() < index;
  }

  /**
   * Two voters that were destroyed together may both have been part of a decision. So an empty
   * member takes the word of another empty one only together with that of both survivors.
   */
  static boolean areEnough(Standing self, Collection<Standing> peers) {
    return peers.size() == PEERS
        || peers.stream().filter(peer -> !(self.refilling() && peer.refilling())).count() >= 2;
  }
}
