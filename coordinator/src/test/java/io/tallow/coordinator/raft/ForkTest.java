package io.tallow.coordinator.raft;

import static io.tallow.coordinator.raft.RaftGroupFixture.await;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.raft.RaftGroupFixture.Node;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** No two members may apply different entries, and one that has done so must stop. */
@Timeout(90)
class ForkTest {
  private static final int NO_SNAPSHOTS = 1_000_000;

  @TempDir Path folder;

  /** RATIS-2644. */
  @Test
  void aFollowerDoesNotVoteInTheMiddleOfAnAppend() throws Exception {
    try (var group = new RaftGroupFixture(folder, 3, NO_SNAPSHOTS)) {
      group.commit("before", 1);
      Node leader = group.settle();
      Node voter = group.followersOf(leader).getFirst();
      Node rival = group.followersOf(leader).getLast();
      var release = new CompletableFuture<Void>();
      AppendPauses.install(voter.ratisLock(), release::join);
      leader.cutOffFrom(rival);
      leader.proposeWithoutWaiting("contested");

      release.completeOnTimeout(null, 3, SECONDS);
      await(() -> rival.leading || release.isDone());
      release.complete(null);
      await(() -> leader.words.contains("contested") || !leader.leading);
      List<String> applied = List.copyOf(leader.words);
      leader.stop();

      group.commit("after", 1);
      await(() -> rival.words.contains("after0"));
      assertThat(rival.words).containsSequence(applied);
    }
  }

  @Test
  void aMemberThatHasAppliedWhatTheLeaderLacksStops() throws Exception {
    try (var group = new RaftGroupFixture(folder, 3, NO_SNAPSHOTS)) {
      Node outcast = group.settle();
      List<Node> others = group.followersOf(outcast);
      Map<Node, Path> oldDisks = new HashMap<>();
      for (Node other : others) {
        other.stop();
        oldDisks.put(other, other.backUp());
        other.start();
        group.settle();
      }
      group.commit("word", 5);
      await(() -> outcast.words.size() == 5);
      for (Node other : others) {
        outcast.cutOffFrom(other);
        other.stop();
        other.rollBackLogTo(oldDisks.get(other));
      }
      await(() -> !outcast.leading);
      for (Node other : others) {
        other.start();
        other.forceStart();
      }
      List<String> words = group.commit("other", 20);

      group.links.heal();
      await(() -> !group.failures().isEmpty() || outcast.words.contains(words.getLast()));
      assertThat(group.failures()).singleElement().asString().contains("the leader's log lacks");
      assertThat(outcast.words).doesNotContainAnyElementsOf(words);
      outcast.stop();
      group.takeFailure();

      outcast.wipe();
      outcast.start();
      await(() -> outcast.words.equals(words));
    }
  }
}
