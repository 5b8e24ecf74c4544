package io.tallow.coordinator.raft;

import io.tallow.wire.RaftRequest.Standing;
import java.util.Collection;

/**
 * Says whose word is enough for a member that has just started, in a group with an arbiter (S15).
 *
 * <p>Each decision of four voters takes three. If the starting member was one of them, any two of
 * its peers include another. That holds only for decisions since the arbiter joined, so one of the
 * peers must also have applied that entry: its log then covers all that three voters decided.
 */
final class FourVoters {
  private static final int PEERS = 3;

  private FourVoters() {}

  /** A member's own record does not count, since its log may have been cut short behind it. */
  static boolean areInForce(Collection<Standing> peers) {
    return peers.stream().anyMatch(Standing::fourVoters);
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
