package io.tallow.coordinator.raft;

import static io.tallow.coordinator.raft.RaftGroupFixture.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.raft.RaftGroupFixture.Node;
import io.tallow.wire.RaftRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest(name = "a snapshot every {0} entries")
  @ValueSource(ints = {8, NO_SNAPSHOTS})
  void votesOnlyWhileItIsApartFromTheCoordinators(int snapshotEntries) throws Exception {
    try (var group = new RaftGroupFixture(folder, 3, snapshotEntries)) {
      Node arbiter = group.addArbiter();
      group.settle();
      group.arbiterIsApart = false;
      Node neighbour = group.settle();
      Thread.sleep(ELECTIONS_MILLIS);
      assertThat(group.failures()).isEmpty();
      group.arbiterIsApart = true;
      group.settle();
      group.arbiterIsApart = false;
      group.settle();
      await(() -> group.followersOf(arbiter).stream().noneMatch(Node::listsArbiter));

      arbiter.stop();
      neighbour.stop();
      List<String> words = new ArrayList<>(group.commit("of two", 20));
      arbiter.start();
      neighbour.start();
      await(arbiter::isReady);

      group.arbiterIsApart = true;
      group.settle();
      group.stopAll();
      for (Node node : group.followersOf(neighbour)) {
        node.start();
      }
      words.addAll(group.commit("of three", 1));
      await(() -> arbiter.words.equals(words));
    }
  }

  @ParameterizedTest(name = "it once voted: {0}")
  @ValueSource(booleans = {false, true})
  void withoutAVoteItsWordDoesNotReplaceACoordinators(boolean onceVoted) throws Exception {
    try (var group = new RaftGroupFixture(folder, 3, NO_SNAPSHOTS)) {
      Node keeper = group.nodes.get(0);
      Node laggard = group.nodes.get(1);
      Node forgetful = group.nodes.get(2);
      group.arbiterIsApart = onceVoted;
      Node arbiter = group.addArbiter();
      group.settle();
      forgetful.stop();
      Path oldDisk = forgetful.backUp();
      forgetful.start();
      group.arbiterIsApart = false;
      group.settle();
      await(() -> group.followersOf(arbiter).stream().noneMatch(Node::listsArbiter));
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

  /** Ratis lets a leader that is elected in mid-change go by the new voters at once. */
  @Test
  void twoDecideNothingUntilAThirdKnowsOfTheLeaving() throws Exception {
    try (var group = new RaftGroupFixture(folder, 3, NO_SNAPSHOTS)) {
      Node arbiter = group.addArbiter();
      Node unaware = group.followersOf(group.settle()).getFirst();
      for (Node node : group.nodes) {
        group.links.lose(
            node.address(),
            (to, call) ->
                (to.equals(arbiter.address()) || to.equals(unaware.address()))
                    && call instanceof RaftRequest.Deliver delivery
                    && delivery.kind() == RaftRequest.Kind.APPEND);
      }
      group.links.lose(arbiter.address(), (_, _) -> true);
      group.arbiterIsApart = false;
      Thread.sleep(2 * ELECTIONS_MILLIS);
      assertThat(group.leaderNow()).isEmpty();

      unaware.stop();
      group.links.heal();
      List<String> words = group.commit("word", 1);

      unaware.start();
      group.arbiterIsApart = true;
      group.settle();
      await(() -> arbiter.words.equals(words));
    }
  }

  @Test
  void anArbiterThatRestartsWhileItLeavesNeedsOnlyTwoCoordinators() throws Exception {
    try (var group = new RaftGroupFixture(folder, 3, NO_SNAPSHOTS)) {
      Node arbiter = group.addArbiter();
      Node dying = group.followersOf(group.settle()).getFirst();
      for (Node node : group.nodes) {
        group.links.lose(
            node.address(),
            (to, call) ->
                (to.equals(arbiter.address()) || to.equals(dying.address()))
                    && call instanceof RaftRequest.Deliver);
      }
      group.arbiterIsApart = false;
      await(() -> group.leaderNow().isEmpty());
      dying.stop();
      arbiter.stop();
      group.links.heal();
      arbiter.start();

      List<String> words = group.commit("word", 1);

      dying.start();
      group.arbiterIsApart = true;
      group.settle();
      await(() -> arbiter.words.equals(words));
    }
  }

  @Test
  void anArbiterVotesOnADiskFromWhenItHadNoVote() throws Exception {
    try (var group = new RaftGroupFixture(folder, 3, NO_SNAPSHOTS)) {
      Node arbiter = group.addArbiter();
      group.settle();
      group.arbiterIsApart = false;
      group.settle();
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

  /** An arbiter that held the entry alone could neither stand nor vote for a shorter log. */
  @Test
  void electsIfTheLeaderDiesWhileOnlyTheArbiterCouldHearOfTheLeaving() throws Exception {
    try (var group = new RaftGroupFixture(folder, 3, NO_SNAPSHOTS)) {
      Node arbiter = group.addArbiter();
      Node leader = group.settle();
      for (Node node : group.nodes) {
        group.links.lose(
            node.address(),
            (to, call) -> !to.equals(arbiter.address()) && call instanceof RaftRequest.Deliver);
      }
      group.arbiterIsApart = false;
      await(() -> group.leaderNow().isEmpty());
      leader.stop();
      group.links.heal();

      List<String> words = group.commit("word", 1);

      leader.start();
      await(() -> leader.words.equals(words));
    }
  }

  @ParameterizedTest(name = "it once voted: {0}")
  @ValueSource(booleans = {false, true})
  void getsALostVoteBackWhileAVoterRunsAnEarlierRelease(boolean onceVoted) throws Exception {
    try (var group = new RaftGroupFixture(folder, 3, NO_SNAPSHOTS)) {
      group.arbiterIsApart = onceVoted;
      Node arbiter = group.addArbiter();
      group.settle();
      group.arbiterIsApart = false;
      Node leader = group.settle();
      List<String> words = group.commit("word", 1);

      group.links.answerAsEarlierRelease(group.followersOf(leader).getFirst().address());
      if (onceVoted) {
        await(() -> leader.listsArbiter() && arbiter.words.equals(words));
      }
      Thread.sleep(ELECTIONS_MILLIS);
      assertThat(leader.listsArbiter()).isEqualTo(onceVoted);

      group.links.heal();
      await(() -> !leader.listsArbiter());
    }
  }

  @Test
  void aDiskFromBeforeTheArbiterDoesNotOverruleRecordsWithoutAnIndex() throws Exception {
    try (var group = new RaftGroupFixture(folder, 3, NO_SNAPSHOTS)) {
      Node forgetful = group.settle();
      forgetful.stop();
      forgetful.start();
      group.settle();
      forgetful.stop();
      Path afterTwoElections = forgetful.backUp();
      forgetful.start();
      group.addArbiter();
      group.settle();
      group.stopAll();
      for (Node node : group.nodes) {
        Files.writeString(node.folder().resolve("four-voters"), "");
        Files.deleteIfExists(node.folder().resolve("three-voters"));
      }
      forgetful.rollBackTo(afterTwoElections);

      for (Node node : group.followersOf(group.followersOf(forgetful).getFirst())) {
        node.start();
      }

      List<String> words = group.commit("word", 1);
      await(() -> forgetful.words.equals(words));
    }
  }
}
