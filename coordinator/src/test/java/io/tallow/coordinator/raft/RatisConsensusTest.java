package io.tallow.coordinator.raft;

import static io.tallow.coordinator.raft.RaftGroupFixture.await;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeout;

import io.tallow.coordinator.raft.RaftGroupFixture.Node;
import io.tallow.wire.RaftRequest;
import io.tallow.wire.Request;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.util.ResourceSemaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(90)
class RatisConsensusTest {
  private static final int NO_SNAPSHOTS = 1_000_000;

  /** Long enough for several rounds of elections. */
  private static final long ELECTIONS_MILLIS = 2_500;

  @TempDir Path folder;

  @Test
  void aSingleMemberRestartsFromItsSnapshotAndLog() throws Exception {
    try (var group = new RaftGroupFixture(folder, 1, 20)) {
      List<String> words = group.commit("word", 110);
      Node only = group.nodes.getFirst();

      only.stop();
      only.start();

      assertThat(group.settle().words).isEqualTo(words);
      assertThat(only.restored).isTrue();
    }
  }

  @ParameterizedTest(name = "its start is lost: {0}")
  @ValueSource(booleans = {false, true})
  void aSingleMemberStartsAfterItsLastWriteWasTorn(boolean startIsLost) throws Exception {
    try (var group = new RaftGroupFixture(folder, 1, NO_SNAPSHOTS)) {
      List<String> words = group.commit("word", 5);
      Path mark = folder.resolve("c0").resolve(CommitMark.NAME);
      byte[] markBeforeTheWrite = Files.readAllBytes(mark);
      Node only = stopAndDamageALastEntry(group, startIsLost);
      Files.write(mark, markBeforeTheWrite);

      only.start();

      assertThat(group.settle().words).isEqualTo(words);
    }
  }

  @ParameterizedTest(name = "its start is lost: {0}")
  @ValueSource(booleans = {false, true})
  void aSingleMemberRefusesALogThatLostAConfirmedEnd(boolean startIsLost) throws Exception {
    try (var group = new RaftGroupFixture(folder, 1, NO_SNAPSHOTS)) {
      List<String> words = group.commit("word", 5);
      Node only = stopAndDamageALastEntry(group, startIsLost);

      for (int start = 0; start < 3; start++) {
        only.start();
        await(() -> group.takeFailure() || group.leaderNow().isPresent());
        assertThat(group.leaderNow()).isEmpty();
        only.stop();
      }
      Files.createFile(folder.resolve("accept-loss"));
      only.start();
      assertThat(group.settle().words).isEqualTo(words);
      words = Stream.concat(words.stream(), group.commit("later", 1).stream()).toList();
      only.stop();
      Files.delete(folder.resolve("accept-loss"));
      only.start();

      assertThat(group.settle().words).isEqualTo(words);
    }
  }

  private Node stopAndDamageALastEntry(RaftGroupFixture group, boolean startIsLost)
      throws Exception {
    group.commit("x".repeat(10_000), 1);
    Node only = group.nodes.getFirst();
    only.stop();
    Path log = TornTail.openFiles(folder).getFirst();
    byte[] bytes = Files.readAllBytes(log);
    int start = new String(bytes, ISO_8859_1).indexOf("xxxx");
    byte[] torn = Arrays.copyOf(bytes, 1 << 20);
    Arrays.fill(torn, startIsLost ? start : 8192, startIsLost ? 4096 : torn.length, (byte) 0);
    Files.write(log, torn);
    return only;
  }

  @Test
  void aSingleMemberRefusesALogThatIsDamagedBeforeItsEnd() throws Exception {
    try (var group = new RaftGroupFixture(folder, 1, NO_SNAPSHOTS)) {
      group.commit("word", 5);
      Node only = group.nodes.getFirst();
      only.stop();
      Path log = TornTail.openFiles(folder).getFirst();
      Files.writeString(
          log, Files.readString(log, ISO_8859_1).replace("word2", "ward2"), ISO_8859_1);

      only.start();

      await(group::takeFailure);
      assertThat(group.leaderNow()).isEmpty();
    }
  }

  @Test
  void anEntryOverRatisLimitCommitsWholeAndSurvivesARestart() throws Exception {
    try (var group = new RaftGroupFixture(folder, 3, NO_SNAPSHOTS)) {
      List<String> words = group.commit("0123456".repeat(2_500_000), 1);
      Node follower = group.followersOf(group.settle()).getFirst();
      await(() -> follower.words.equals(words));

      follower.stop();
      follower.start();

      await(() -> follower.words.equals(words));
    }
  }

  @Test
  void aNewLeaderHasAppliedEverything() throws Exception {
    try (var group = new RaftGroupFixture(folder, 3, NO_SNAPSHOTS)) {
      List<String> words = group.commit("word", 50);
      Node first = group.settle();
      Node second = group.followersOf(first).getFirst();

      await(() -> {
        first.handOverTo(second);
        return second.leading;
      });
      assertThat(second.words).isEqualTo(words);

      second.stop();
      assertThat(group.settle().words).isEqualTo(words);
    }
  }

  /** Ratis freezes for 5 s when a leader hears of a later term while it is stepping down. */
  @Test
  void aDeposedLeaderFollowsAsSoonAsItWakes() throws Exception {
    try (var group = new RaftGroupFixture(folder, 3, NO_SNAPSHOTS)) {
      for (int round = 0; round < 3; round++) {
        Node deposed = group.settle();
        String word = "word" + round;
        CompletableFuture<Void> wake = deposed.stall();
        deposed.proposeWithoutWaiting("abandoned");
        await(() -> group.followersOf(deposed).stream().anyMatch(other -> other.tryCommit(word)));

        // The step down queues for the lock ahead of the refusals, as after a stall of the process.
        synchronized (deposed.ratisLock()) {
          Thread.sleep(900);
          wake.complete(null);
          Thread.sleep(900);
        }

        assertTimeout(Duration.ofSeconds(4), () -> await(() -> deposed.words.contains(word)));
      }
    }
  }

  /** HBASE-29251. The loss shows when the log needs its next file. */
  @Test
  void aLeaderWhoseDiskFailsAsksToBeStopped() throws Exception {
    try (var group = new RaftGroupFixture(folder, 3, NO_SNAPSHOTS)) {
      List<String> words = group.commit("word", 5);
      Node leader = group.settle();

      leader.wipe();
      IntStream.range(0, 8).forEach(_ -> leader.proposeWithoutWaiting("x".repeat(512 << 10)));
      await(group::takeFailure);
      leader.stop();
      group.takeFailure();

      group.commit("later", 1);
      assertThat(group.settle().words).containsAll(words).contains("later0");
    }
  }

  @ParameterizedTest(name = "empty disk: {0}")
  @ValueSource(booleans = {false, true})
  void aMemberThatForgotEntriesCannotHelpALaggardWin(boolean empty) throws Exception {
    try (var group = new RaftGroupFixture(folder, 3, NO_SNAPSHOTS)) {
      Node b = group.followersOf(group.settle()).getFirst();
      b.stop();
      Path old = b.backUp();
      b.start();
      group.settle();
      Node a = group.followersOf(b).getFirst();
      Node c = group.followersOf(b).getLast();
      c.stop();
      List<String> words = group.commit("word", 100);
      a.stop();
      b.stop();
      if (empty) {
        b.wipe();
      } else {
        b.rollBackTo(old);
      }

      b.start();
      c.start();
      Thread.sleep(ELECTIONS_MILLIS);
      assertThat(group.leaderNow()).isEmpty();

      a.start();
      assertThat(group.settle().words).isEqualTo(words);
      await(() -> b.words.equals(words) && c.words.equals(words));
    }
  }

  /** A long absence takes an hour here, so only the early pact lets the two go on. */
  @ParameterizedTest(name = "the leader stops: {0}")
  @ValueSource(booleans = {false, true})
  void aMemberRestartsSoonAfterAnotherHasStopped(boolean leaderStops) throws Exception {
    try (var group = new RaftGroupFixture(folder, 3, NO_SNAPSHOTS)) {
      group.addWitnesses(4);
      List<String> words = new ArrayList<>(group.commit("word", 5));
      Node leader = group.settle();
      Node absent = leaderStops ? leader : group.followersOf(leader).getFirst();
      List<Node> pair = group.followersOf(absent);
      absent.stop();
      await(() -> pair.stream().allMatch(Node::vouches));

      Node restarted = group.settle();
      restarted.stop();
      restarted.start();

      words.addAll(group.commit("after", 1));
      await(() -> restarted.words.equals(words));
    }
  }

  @Test
  @ExpectedToFail(
      value = "a member cannot know that its disk is current",
      withExceptions = AssertionError.class)
  void aMemberRestartsJustAsAnotherStops() throws Exception {
    assertLeaderWithoutTheThirdAfterRestartOf(1);
  }

  @Test
  @ExpectedToFail(
      value = "a member cannot know that its disk is current",
      withExceptions = AssertionError.class)
  void twoMembersStartWithoutTheThird() throws Exception {
    assertLeaderWithoutTheThirdAfterRestartOf(2);
  }

  @Test
  void aPactWaitsForNoCallToTheAbsentMemberAndDropsItsLateReply() throws Exception {
    try (var group = new RaftGroupFixture(folder, 3, NO_SNAPSHOTS)) {
      group.addWitnesses(4);
      Node leader = group.settle();
      Node absent = group.followersOf(leader).getFirst();
      Node partner = group.followersOf(leader).getLast();
      group.links.lose(
          leader.address(), (to, call) -> to.equals(partner.address()) && carriesTheWord(call));
      CompletableFuture<Void> replies =
          group.links.holdReplies(absent.address(), RatisConsensusTest::carriesTheWord);
      leader.proposeWithoutWaiting("late");
      await(group.links::holdsAReply);
      group.followersOf(absent).forEach(absent::cutOffFrom);

      await(leader::hasPromised);
      replies.complete(null);
      Thread.sleep(500);

      assertThat(leader.words).doesNotContain("late");
    }
  }

  private static boolean carriesTheWord(Request<?> call) {
    return call instanceof RaftRequest.Deliver delivery
        && new String(delivery.message(), StandardCharsets.ISO_8859_1).contains("late");
  }

  private void assertLeaderWithoutTheThirdAfterRestartOf(int restarted) throws Exception {
    try (var group = new RaftGroupFixture(folder, 3, NO_SNAPSHOTS)) {
      group.addWitnesses(4);
      group.commit("word", 5);
      Node absent = group.followersOf(group.settle()).getFirst();
      List<Node> pair = group.followersOf(absent).subList(0, restarted);
      pair.forEach(node -> group.followersOf(node).forEach(node::cutOffFrom));
      absent.stop();
      for (Node node : pair) {
        node.stop();
      }
      group.links.heal();
      for (Node node : pair) {
        node.start();
      }
      Thread.sleep(2 * ELECTIONS_MILLIS);

      assertThat(group.leaderNow()).isPresent();
    }
  }

  @Test
  void anEmptyMemberCatchesUpThroughASnapshotAndThenVotes() throws Exception {
    try (var group = new RaftGroupFixture(folder, 3, 8)) {
      // Large enough to fill a log segment, which can then be purged.
      group.commit("x".repeat(200_000), 40);
      List<String> words = List.copyOf(group.settle().words);
      Node wiped = group.followersOf(group.settle()).getFirst();
      wiped.stop();
      wiped.wipe();

      wiped.start();
      await(() -> wiped.words.equals(words));
      assertThat(wiped.restored).isTrue();

      group.settle();
      group.followersOf(wiped).getFirst().stop();
      group.commit("after", 1);
      await(() -> wiped.words.contains("after0"));
    }
  }

  @Test
  void anOldDiskWithAnAbandonedTailCatchesUpUnderTheSameLeader() throws Exception {
    try (var group = new RaftGroupFixture(folder, 3, NO_SNAPSHOTS)) {
      Node deposed = group.settle();
      group.followersOf(deposed).forEach(Node::disconnect);
      IntStream.range(0, 3).forEach(i -> deposed.proposeWithoutWaiting("abandoned" + i));
      await(() -> !deposed.leading);
      group.stopAll();
      Path old = deposed.backUp();
      for (Node other : group.followersOf(deposed)) {
        other.start();
        other.forceStart();
      }
      List<String> words = group.commit("word", 20);
      deposed.start();
      group.settle();

      deposed.stop();
      deposed.rollBackTo(old);
      deposed.start();

      await(() -> deposed.words.equals(words));
    }
  }

  @Test
  void twoMembersRestartInTurnWithEmptyDisksWhileTheThirdIsLongAbsent() throws Exception {
    try (var group = new RaftGroupFixture(folder, 3, NO_SNAPSHOTS, Duration.ofMillis(500))) {
      group.addWitnesses(3);
      Node absent = group.followersOf(group.settle()).getFirst();
      absent.stop();
      group.witnesses.getFirst().stop();
      List<Node> pair = group.followersOf(absent);
      List<String> words = new ArrayList<>();
      for (int round = 0; round < 3; round++) {
        words.addAll(group.commit("round" + round + "-", 10));
        await(() -> pair.stream().allMatch(Node::vouches));
        Node restarted = pair.get(round % 2);
        restarted.stop();
        restarted.wipe();
        restarted.start();
        await(() -> restarted.words.equals(words));
        group.settle();
      }
      absent.start();
      group.settle().stop();
      words.addAll(group.commit("last", 1));
      await(() -> absent.words.equals(words));
    }
  }

  @Test
  void aRollingRestartNeedWaitOnlyUntilEachIsReadyWhileTheThirdIsLongAbsent() throws Exception {
    try (var group = new RaftGroupFixture(folder, 3, NO_SNAPSHOTS, Duration.ofMillis(500))) {
      group.addWitnesses(3);
      Node absent = group.followersOf(group.settle()).getFirst();
      absent.stop();
      var wake = new CompletableFuture<Void>();
      group.witnesses.getFirst().stallUntil(wake);
      List<Node> pair = group.followersOf(absent);
      await(() -> pair.stream().allMatch(Node::vouches));

      try {
        for (Node node : pair) {
          node.stop();
          node.start();
          await(node::isReady);
        }
      } finally {
        wake.complete(null);
      }

      assertThat(group.commit("after", 1)).isNotEmpty();
    }
  }

  @ParameterizedTest(name = "it has restarted: {0}")
  @ValueSource(booleans = {false, true})
  void aMemberThatWasLeftOutGoesOnWithOneOfThePair(boolean restarted) throws Exception {
    try (var group = new RaftGroupFixture(folder, 3, NO_SNAPSHOTS, Duration.ofMillis(500))) {
      group.addWitnesses(4);
      Node a = group.settle();
      Node b = group.followersOf(a).getFirst();
      Node c = group.followersOf(a).getLast();
      CompletableFuture<Void> wake = restarted ? new CompletableFuture<>() : c.stall();
      group.witnesses.getLast().stallUntil(wake);
      if (restarted) {
        c.stop();
      }
      List<String> words = new ArrayList<>(group.commit("before", 5));
      await(() -> a.vouches() && b.vouches());
      a.stop();
      group.witnesses.getFirst().stop();

      wake.complete(null);
      if (restarted) {
        c.start();
      }

      words.addAll(group.commit("after", 5));
      await(() -> b.words.equals(words) && c.words.equals(words));
    }
  }

  /** The holder was only paused, and still takes its pact to be in force. */
  @Test
  void aVoidPactVouchesForNobodyThoughThePartnersHostHasLostItsDisks() throws Exception {
    try (var group = new RaftGroupFixture(folder, 3, NO_SNAPSHOTS, Duration.ofSeconds(3))) {
      group.addWitnesses(3);
      Node b = group.settle();
      Node a = group.followersOf(b).getFirst();
      Node c = group.followersOf(b).getLast();
      c.stop();
      await(() -> a.vouches() && b.vouches());
      CompletableFuture<Void> wake = a.stall();
      await(() -> !b.leading);
      c.start();
      List<String> words = group.commit("word", 20);
      c.stop();
      b.stop();
      b.wipe();
      group.witnesses.getFirst().voided.clear();

      wake.complete(null);
      b.start();
      Thread.sleep(ELECTIONS_MILLIS);
      assertThat(a.vouches()).isTrue();
      assertThat(group.leaderNow()).isEmpty();

      c.start();
      assertThat(group.settle().words).isEqualTo(words);
    }
  }

  /** The third was left out, came back, and then held entries that the first lacks. */
  @Test
  void nobodyVouchesForAMemberThatHasComeBack() throws Exception {
    try (var group = new RaftGroupFixture(folder, 3, NO_SNAPSHOTS, Duration.ofMillis(500))) {
      Node c = group.followersOf(group.settle()).getFirst();
      Node a = group.followersOf(c).getFirst();
      Node b = group.followersOf(c).getLast();
      c.stop();
      await(() -> a.vouches() && b.vouches());
      c.start();
      group.settle();
      assertThat(a.vouches()).isFalse();
      a.stop();
      List<String> words = group.commit("word", 20);
      c.stop();
      b.stop();
      b.wipe();
      a.start();
      b.start();
      Thread.sleep(ELECTIONS_MILLIS);
      assertThat(group.leaderNow()).isEmpty();
      c.start();
      assertThat(group.settle().words).isEqualTo(words);
    }
  }

  @Test
  void aMemberMovesWithoutTheOthersBeingTold() throws Exception {
    try (var group = new RaftGroupFixture(folder, 3, NO_SNAPSHOTS)) {
      List<String> words = group.commit("word", 20);
      Node moved = group.settle();
      moved.stop();
      moved.wipe();
      moved.moveToANewAddress();
      moved.start();
      await(() -> moved.words.equals(words));
      group.settle();
      group.followersOf(moved).getFirst().stop();
      group.commit("after", 1);
      await(() -> moved.words.contains("after0"));
    }
  }

  @Test
  void aLeaderReplacesItsDamagedSnapshotForAnEmptyMember() throws Exception {
    try (var group = new RaftGroupFixture(folder, 3, NO_SNAPSHOTS)) {
      // Their bytes alone cause snapshots, and enough follow for the log's start to be purged.
      group.commit("x".repeat(100_000), 120);
      Node leader = group.settle();
      Node wiped = group.followersOf(leader).getFirst();
      wiped.stop();
      wiped.wipe();
      List<String> words = List.copyOf(leader.words);
      for (Node holder : group.followersOf(wiped)) {
        try (Stream<Path> files = Files.walk(holder.folder())) {
          for (Path file :
              files.filter(path -> path.toString().matches(".*snapshot.\\d+_\\d+")).toList()) {
            byte[] bytes = Files.readAllBytes(file);
            bytes[bytes.length / 2] ^= 1;
            Files.write(file, bytes);
          }
        }
      }
      wiped.start();
      await(() -> wiped.words.equals(words));
      assertThat(wiped.restored).isTrue();
    }
  }

  @Test
  void twoEmptyMembersElectTheOneThatHasEverything() throws Exception {
    try (var group = new RaftGroupFixture(folder, 3, NO_SNAPSHOTS)) {
      List<String> words = group.commit("word", 20);
      Node survivor = group.settle();
      group.stopAll();
      for (Node lost : group.followersOf(survivor)) {
        lost.wipe();
        lost.start();
      }

      survivor.start();

      assertThat(group.settle().words).isEqualTo(words);
    }
  }

  @Test
  void twoMembersStartWithoutTheThirdWhenForced() throws Exception {
    try (var group = new RaftGroupFixture(folder, 3, NO_SNAPSHOTS)) {
      List<String> words = group.commit("word", 20);
      Node absent = group.followersOf(group.settle()).getFirst();
      group.stopAll();

      for (Node present : group.followersOf(absent)) {
        present.start();
        present.forceStart();
      }

      assertThat(group.settle().words).isEqualTo(words);
    }
  }

  /**
   * A leader that steps down closes the semaphore of its pending requests, and one may end later.
   */
  @Test
  @ExpectedToFail(
      value = "Ratis 3.3.0 then finds that `available = -2 < 0`",
      withExceptions = IllegalStateException.class)
  void ratisLetsARequestEndAfterItsLeaderHasSteppedDown() {
    var pending = new ResourceSemaphore(10);
    assertThat(pending.tryAcquire(2)).isTrue();
    pending.close();
    pending.release(1);
  }
}
