package io.tallow.coordinator.raft;

import io.tallow.wire.RaftRequest.Standing;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * One member's view of who could lead. Every rule that prefers one voter to another asks here, so
 * that nobody defers to a voter that cannot win. Safety depends on none of this.
 *
 * @param standings this member's own, and those of the peers that answer it, by name
 */
record Contenders(String self, Map<String, Standing> standings, boolean hasArbiter) {
  private static final Comparator<Standing> RANK =
      Comparator.comparing(OldDiskGuard::lastEntry, OldDiskGuard.LOG_ORDER)
          .thenComparing(member -> !member.isArbiter())
          .thenComparingLong(Standing::bootId);

  /** Whether a member makes a majority with the voters that it reaches, with large packets too. */
  boolean couldLead(String member) {
    Standing standing = standings.get(member);
    return standing != null
        && isVoter(member)
        && standing.reaches().stream()
                .filter(peer -> isVoter(peer) && !isJammed(member, peer))
                .count()
            >= (hasArbiter ? 2 : 1);
  }

  List<Standing> peers() {
    return standings.entrySet().stream()
        .filter(member -> !member.getKey().equals(self))
        .map(Map.Entry::getValue)
        .toList();
  }

  /** Whether either end finds that their link loses large packets. */
  boolean isJammed(String one, String other) {
    return findsJammed(one, other) || findsJammed(other, one);
  }

  /** Whether this member could lead, and outranks all others that could. */
  boolean isFavourite() {
    return best(able()).filter(self::equals).isPresent();
  }

  /** Whether a peer could lead, and this member cannot. */
  boolean isOutdone() {
    return !couldLead(self) && able().findAny().isPresent();
  }

  /** Whether a peer that could lead outranks this member, or this member is outdone. */
  boolean hasBetterPeer() {
    return best(able()).filter(name -> !name.equals(self)).isPresent();
  }

  /** The coordinator to which this member should pass the leadership. */
  Optional<String> successor() {
    return best(
        able()
            .filter(member -> !member.getKey().equals(self))
            .filter(member -> member.getValue().admitted() && !member.getValue().isArbiter()));
  }

  private Stream<Map.Entry<String, Standing>> able() {
    return standings.entrySet().stream().filter(member -> couldLead(member.getKey()));
  }

  private static Optional<String> best(Stream<Map.Entry<String, Standing>> members) {
    return members.max(Map.Entry.comparingByValue(RANK)).map(Map.Entry::getKey);
  }

  private boolean isVoter(String member) {
    return hasArbiter || !member.equals(RaftConfig.ARBITER);
  }

  private boolean findsJammed(String member, String peer) {
    Standing standing = standings.get(member);
    return standing != null && standing.jammed() != null && standing.jammed().contains(peer);
  }
}
