package io.tallow.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.RaftRequest.Pact;
import io.tallow.wire.RaftRequest.Standing;
import java.util.List;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;

class OldDiskGuardTest {
  private final OldDiskGuard guard = new OldDiskGuard(2);

  @Test
  void takesNoPartUntilBothPeersHaveReported() {
    guard.reported("a", inTerm(4), inTerm(1), false);
    guard.reported("a", inTerm(4), inTerm(1), false);

    assertThat(guard.mayFollow(9)).isFalse();
    assertThat(guard.mayVoteIn(9, true)).isFalse();
  }

  @Test
  void refusesADeposedLeaderAndASecondVote() {
    guard.reported("deposed", inTerm(4), inTerm(1), false);
    guard.reported("leader", inTerm(5), inTerm(1), false);

    assertThat(guard.mayFollow(4)).isFalse();
    assertThat(guard.mayFollow(5)).isTrue();
    assertThat(guard.mayVoteIn(5, false)).isFalse();
    assertThat(guard.mayVoteIn(6, false)).isTrue();
  }

  @Test
  void votesOnlyForTheBestOfAllThreeLogs() {
    TermIndex candidate = TermIndex.valueOf(3, 10);

    assertThat(guard.isBestOfAll(candidate, List.of(log(3, 10)), false)).isFalse();
    assertThat(guard.isBestOfAll(candidate, List.of(log(3, 10), log(3, 11)), false)).isFalse();
    assertThat(guard.isBestOfAll(candidate, List.of(log(3, 10), log(4, 9)), false)).isFalse();
    assertThat(guard.isBestOfAll(candidate, List.of(log(3, 10), log(2, 99)), false)).isTrue();
  }

  @Test
  void promisesNothingWhileEachPeerWantsTheOtherLeftOut() {
    var withoutB = new Pact("b", 7, false, null);
    guard.reported("a", holding(withoutB), inTerm(1), false);
    assertThat(guard.promise(true)).isEqualTo(withoutB);

    guard.reported("b", holding(new Pact("a", 8, false, null)), inTerm(1), false);

    assertThat(guard.promise(true)).isNull();
  }

  private static Standing holding(Pact pact) {
    return new Standing(
        0, 1, 1, 1, 0, true, false, false, pact, 0, List.of(), false, false, null, false);
  }

  private static Standing inTerm(long term) {
    return log(term, 1);
  }

  private static Standing log(long lastTerm, long lastIndex) {
    return new Standing(
        0, lastTerm, lastTerm, lastIndex, 0, true, false, false, null, 0, List.of(), false, false,
        null, false);
  }
}
