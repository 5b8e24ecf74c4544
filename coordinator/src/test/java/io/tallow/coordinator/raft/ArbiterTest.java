package io.tallow.coordinator.raft;

import static io.tallow.coordinator.raft.RaftGroupFixture.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.raft.RaftGroupFixture.Node;
import io.tallow.wire.RaftRequest;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Three coordinators, numbered 0 to 2, and an arbiter, which is member 3 (S15). */
@Timeout(90)
class ArbiterTest {
  private static final int NO_SNAPSHOTS = 1_000_000;
  private static final long ELECTIONS_MILLIS = 2_500;

  @TempDir Path folder;

  @Test
  void joinsARunningGroupThroughASnapshotAndThenThreeMustAgree() throws Exception {
    try (var group = new RaftGroupFixture(folder, 3, 8)) {
      List<String> words = group.commit("x".repeat(200_000), 40);
      Node arbiter = group.addArbiter();
      Node leader = group.settle();
      await(() -> arbiter.words.equals(words));
      assertThat(arbiter.restored).isTrue();

      arbiter.stop();
      group.followersOf(leader).getFirst().stop();
      assertThat(leader.tryCommit("two are too few")).isFalse();
    }
  }

  /** The fourth member is then the only one that runs and has the last entries. */
  @ParameterizedTest(name = "absent: {0}, behind: {1}, forgetful: {2}, empty: {3}")
  @CsvSource({"0, 1, 2, true", "0, 1, 2, false", "0, 1, 3, true", "3, 0, 1, false"})
  void electsAfterABlackoutWithOneAbsentAndOneOldDisk(
      int absent, int behind, int forgetful, boolean empty) throws Exception {
    try (var group = new RaftGroupFixture(folder, 3, NO_SNAPSHOTS)) {
      Path beforeTheArbiter = null;
      if (!empty) {
        group.settle();
        group.nodes.get(forgetful).stop();
        beforeTheArbiter = group.nodes.get(forgetful).backUp();
        group.nodes.get(forgetful).start();
      }
      Node arbiter = group.addArbiter();
      group.settle();
      group.nodes.get(behind).stop();
      List<String> words = new ArrayList<>(group.commit("word", 20));
      group.stopAll();
      if (empty) {
        group.nodes.get(forgetful).wipe();
      } else {
        group.nodes.get(forgetful).rollBackTo(beforeTheArbiter);
      }
      List<Node> present = group.followersOf(group.nodes.get(absent));
      for (Node node : present) {
        node.start();
      }

      await(() -> group.followersOf(arbiter).stream().anyMatch(node -> node.leading));
      words.addAll(group.commit("after", 1));
      await(() -> present.stream().allMatch(node -> node.words.contains("after0")));
      assertThat(present).allSatisfy(node -> assertThat(node.words).isEqualTo(words));
    }
  }

  @Test
  void twoEmptyMembersWaitForBothSurvivors() throws Exception {
    try (var group = new RaftGroupFixture(folder, 3, NO_SNAPSHOTS)) {
      Node arbiter = group.addArbiter();
      group.settle();
      Node laggard = group.nodes.getFirst();
      laggard.stop();
      List<String> words = group.commit("word", 20);
      group.stopAll();
      laggard.start();
      for (Node destroyed : group.nodes.subList(1, 3)) {
        destroyed.wipe();
        destroyed.start();
      }
      Thread.sleep(ELECTIONS_MILLIS);
      assertThat(group.leaderNow()).isEmpty();

      arbiter.start();
      await(() -> group.nodes.stream().allMatch(node -> node.words.equals(words)));
    }
  }

  @Test
  void anEmptyMemberThatHasOnlyPartlyCaughtUpStillCountsAsEmpty() throws Exception {
    try (var group = new RaftGroupFixture(folder, 3, NO_SNAPSHOTS)) {
      Node arbiter = group.addArbiter();
      group.settle();
      Node laggard = group.nodes.getFirst();
      laggard.stop();
      Path firstEntries = laggard.backUp();
      List<String> words = group.commit("word", 20);
      group.stopAll();
      group.nodes.get(2).wipe();

      group.nodes.get(1).refillFrom(firstEntries);
      for (Node node : group.followersOf(arbiter)) {
        node.start();
      }

      Thread.sleep(ELECTIONS_MILLIS);
      assertThat(group.leaderNow()).isEmpty();

      arbiter.start();
      await(() -> group.nodes.stream().allMatch(node -> node.words.equals(words)));
    }
  }

  @Test
  void membersRestartInTurnWhileOneIsAbsentAndTheArbiterMoves() throws Exception {
    try (var group = new RaftGroupFixture(folder, 3, NO_SNAPSHOTS)) {
      Node arbiter = group.addArbiter();
      group.settle();
      group.nodes.getFirst().stop();
      List<String> words = new ArrayList<>();
      for (Node node : group.nodes.subList(1, 4)) {
        node.stop();
        if (node.equals(arbiter)) {
          node.wipe();
          node.moveToANewAddress();
        }
        node.start();
        words.addAll(group.commit("word" + words.size(), 1));
      }
      await(() -> arbiter.words.equals(words));
    }
  }

  @ParameterizedTest(name = "members {0} and {1}")
  @CsvSource({"0, 1", "0, 3"})
  void twoDestroyedVotersAreReplacedAtOtherAddresses(int one, int other) throws Exception {
    try (var group = new RaftGroupFixture(folder, 3, 8)) {
      group.addArbiter();
      group.settle();
      List<String> words = new ArrayList<>(group.commit("word", 40));
      List<Node> destroyed = List.of(group.nodes.get(one), group.nodes.get(other));
      destroyed.forEach(Node::stop);

      for (Node node : destroyed) {
        node.wipe();
        node.moveToANewAddress();
        node.start();
      }
      await(() -> group.nodes.stream().allMatch(node -> node.words.equals(words)));
      group.settle();

      // The two were not told of each other, and one of them may now have to lead.
      Node replacement = destroyed.getFirst();
      await(() -> {
        group.leaderNow().ifPresent(leader -> leader.handOverTo(replacement));
        return replacement.leading;
      });
      words.addAll(group.commit("after", 1));
      await(() -> group.nodes.stream().allMatch(node -> node.words.equals(words)));
    }
  }

  @Test
  void aFirstArbiterFindsCoordinatorsThatHaveMoved() throws Exception {
    try (var group = new RaftGroupFixture(folder, 3, NO_SNAPSHOTS)) {
      List<String> words = group.commit("word", 3);
      for (Node node : group.nodes.subList(1, 3)) {
        group.settle();
        node.stop();
        node.moveToANewAddress();
        node.start();
      }
      group.settle();

      Node arbiter = group.addArbiter();

      await(() -> arbiter.words.equals(words));
    }
  }

  @Test
  void getsNoVoteUntilItIsApartFromTheCoordinators() throws Exception {
    try (var group = new RaftGroupFixture(folder, 3, NO_SNAPSHOTS)) {
      group.arbiterIsApart = false;
      Node arbiter = group.addArbiter();
      group.settle();
      await(arbiter::isReady);
      Thread.sleep(ELECTIONS_MILLIS);
      assertThat(group.followersOf(arbiter)).noneMatch(Node::listsArbiter);
      arbiter.stop();
      Path withoutAVote = arbiter.backUp();
      arbiter.start();

      group.arbiterIsApart = true;
      Node leader = group.settle();
      List<String> words = new ArrayList<>(group.commit("word", 1));
      arbiter.stop();
      leader.stop();
      arbiter.rollBackTo(withoutAVote);
      arbiter.start();

      words.addAll(group.commit("after", 1));
      await(() -> arbiter.words.equals(words));
    }
  }

  @Test
  @ExpectedToFail("an arbiter never loses its vote, and two of four voters decide nothing")
  void electsWithoutARackThatTheArbiterHasComeToShare() throws Exception {
    try (var group = new RaftGroupFixture(folder, 3, NO_SNAPSHOTS)) {
      Node arbiter = group.addArbiter();
      group.settle();
      group.arbiterIsApart = false;
      Thread.sleep(ELECTIONS_MILLIS);
      Node neighbour = group.settle();

      arbiter.stop();
      neighbour.stop();
      Thread.sleep(2 * ELECTIONS_MILLIS);

      assertThat(group.leaderNow()).isPresent();
    }
  }

  @Test
  void withoutAVoteItsWordDoesNotReplaceACoordinators() throws Exception {
    try (var group = new RaftGroupFixture(folder, 3, NO_SNAPSHOTS)) {
      Node keeper = group.nodes.get(0);
      Node laggard = group.nodes.get(1);
      Node forgetful = group.nodes.get(2);
      group.arbiterIsApart = false;
      group.addArbiter();
      group.settle();
      forgetful.stop();
      Path oldDisk = forgetful.backUp();
      forgetful.start();
      group.settle();
      laggard.stop();
      List<String> words = group.commit("word", 5);
      group.stopAll();
      forgetful.rollBackTo(oldDisk);

      // The two learn the term from the keeper, which is gone again before any election.
      for (Node node : group.nodes) {
        group.links.lose(node.address(), (_, call) -> call instanceof RaftRequest.Deliver);
        node.start();
      }
      Thread.sleep(ELECTIONS_MILLIS);
      keeper.stop();
      group.links.heal();
      Thread.sleep(ELECTIONS_MILLIS);
      assertThat(group.leaderNow()).isEmpty();

      keeper.start();
      await(() -> laggard.words.equals(words));
    }
  }
}
