package io.tallow.coordinator.raft;

import static io.tallow.coordinator.raft.RaftGroupFixture.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.raft.RaftGroupFixture.Node;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The real Raft code, files and sockets under seeded faults. Messages are lost, late and repeated
 * throughout. Even seeds add an arbiter on the way. {@code -Dtallow.raft.seeds=N} runs more.
 *
 * <p>Threads and time-outs are real, so a seed fixes the faults but not the run. Nothing is
 * required to happen while faults last. A slow machine thus tests less, and never fails for being
 * slow.
 */
@Timeout(180)
class RaftFaultsTest {
  private static final int FAULTS = 10;

  @TempDir Path folder;

  private RaftGroupFixture group;
  private SplittableRandom random;
  private Node forgetful;
  private Path oldDisk;
  private int proposed;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("tallow.raft.seeds", 2));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void allMembersApplyOneSequenceAndEndWithAllOfIt(long seed) throws Exception {
    random = new SplittableRandom(seed);
    try (var members = new RaftGroupFixture(folder, 3, 40)) {
      group = members;
      group.settle();
      forgetful = any();
      group.requireOneSequence();
      group.links.disturb(new Random(seed));
      for (int fault = 0; fault < FAULTS; fault++) {
        if (fault == 1 && seed % 2 == 0) {
          group.addArbiter();
          proposeFor(1500, () -> false);
        }
        proposeFor(2000, () -> group.leaderNow().isPresent());
        proposeFor(random.nextInt(300), () -> false);
        inject(fault % 2 == 0 ? random.nextInt(4) : 4);
        group.links.heal();
        assertThat(group.failures()).isEmpty();
      }

      group.links.disturb(null);
      group.settle();
      group.commit("last", 1);
      await(() ->
          !group.failures().isEmpty()
              || group.nodes.stream().allMatch(node -> node.words.contains("last0")));
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void threeOfFourVotersRestartInAnyOrderAndThenDecideWithoutTheFourth(long seed) throws Exception {
    random = new SplittableRandom(seed);
    try (var members = new RaftGroupFixture(folder, 3, 40)) {
      group = members;
      group.addArbiter();
      group.settle();
      group.requireOneSequence();
      Node absent = group.nodes.get(random.nextInt(4));
      absent.stop();
      List<String> words = group.commit("word", 5);
      List<Node> three = group.followersOf(absent);

      List<Node> down = new ArrayList<>();
      for (int step = 0; step < FAULTS; step++) {
        Node node = three.get(random.nextInt(3));
        if (down.remove(node)) {
          node.start();
        } else {
          node.stop();
          down.add(node);
        }
        proposeFor(random.nextInt(1 << random.nextInt(11)), () -> false);
      }
      for (Node node : down) {
        node.start();
      }

      group.commit("last", 1);
      await(() -> three.stream().allMatch(node -> node.words.contains("last0")));
      assertThat(three).allSatisfy(node -> assertThat(node.words).containsAll(words));
    }
  }

  private void inject(int fault) throws Exception {
    Node leader = group.leaderNow().orElseGet(this::any);
    switch (fault) {
      case 0 -> {
        group.followersOf(leader).stream()
            .filter(_ -> random.nextInt(4) > 0)
            .forEach(leader::cutOffFrom);
        proposeFor(random.nextInt(1500), () -> false);
      }
      case 1 -> {
        CompletableFuture<Void> wake = leader.stall();
        proposeFor(random.nextInt(1500), () -> false);
        wake.complete(null);
      }
      case 2 -> {
        leader.stop();
        leader.start();
      }
      case 3 -> forget();
      default -> holdAnAppendThroughAnElection(leader);
    }
  }

  /** Only one member ever loses its disk, as the fault model says. */
  private void forget() throws Exception {
    forgetful.stop();
    if (oldDisk == null) {
      oldDisk = forgetful.backUp();
      forgetful.wipe();
    } else {
      forgetful.rollBackTo(oldDisk);
      oldDisk = null;
    }
    forgetful.start();
  }

  private void holdAnAppendThroughAnElection(Node leader) throws Exception {
    List<Node> followers = group.followersOf(leader);
    Node rival = followers.get(random.nextInt(2));
    var release = new CompletableFuture<Void>();
    for (Node voter : followers) {
      AppendPauses.install(voter.ratisLock(), voter.equals(rival) ? () -> {} : release::join);
    }
    leader.cutOffFrom(rival);
    proposeFor(2000, () -> rival.leading);
    release.complete(null);
    proposeFor(100, () -> false);
  }

  /** Every member that takes itself for the leader proposes, until the time is up or it is over. */
  private void proposeFor(int millis, BooleanSupplier isOver) throws InterruptedException {
    long end = System.nanoTime() + Duration.ofMillis(millis).toNanos();
    while (System.nanoTime() < end && !isOver.getAsBoolean()) {
      group.nodes.stream()
          .filter(node -> node.leading)
          .forEach(node -> node.proposeWithoutWaiting(proposed++ + "x".repeat(20_000)));
      Thread.sleep(30);
    }
  }

  private Node any() {
    return group.nodes.get(random.nextInt(3));
  }
}
