package io.tallow.coordinator.raft;

import static io.tallow.coordinator.raft.RaftGroupFixture.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.raft.RaftGroupFixture.Node;
import io.tallow.wire.RaftRequest;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The leader still answers some of its peers' calls, but cannot do its work. */
@Timeout(60)
class PartlyCutLeaderTest {
  private static final int NO_SNAPSHOTS = 1_000_000;

  @TempDir Path folder;

  @Test
  void othersElectThoughOnlyTheArbiterGotItsLastEntry() throws Exception {
    try (var group = new RaftGroupFixture(folder, 3, NO_SNAPSHOTS)) {
      group.addArbiter();
      Node leader = group.settle();
      List<Node> others = group.followersOf(leader).subList(0, 2);
      others.forEach(leader::cutOffFrom);
      assertThat(leader.tryCommit("for the arbiter")).isFalse();

      await(() -> others.stream().anyMatch(node -> node.leading && node.tryCommit("after")));
    }
  }

  @Test
  void aFavouriteThatNeverWinsIsPassedOver() throws Exception {
    try (var group = new RaftGroupFixture(folder, 3, NO_SNAPSHOTS)) {
      Node arbiter = group.addArbiter();
      Node leader = group.settle();
      List<Node> others = group.followersOf(leader).subList(0, 2);
      group.links.lose(
          leader.address(),
          (to, request) -> request instanceof RaftRequest.Deliver && !to.equals(arbiter.address()));
      assertThat(leader.tryCommit("for the arbiter")).isFalse();

      await(() -> others.stream().anyMatch(node -> node.leading && node.tryCommit("after")));
    }
  }

  @Test
  void aRaisedPatienceDoesNotKeepALeaderWhoseLastEntryIsTooLargeToLeave() throws Exception {
    try (var group = new RaftGroupFixture(folder, 3, NO_SNAPSHOTS)) {
      Node leader = group.settle();
      group.links.tellOfElections();
      group.links.loseLargePackets(leader.address());
      Thread.startVirtualThread(() -> leader.tryCommit("x".repeat(5_000)));

      await(() ->
          group.followersOf(leader).stream()
              .anyMatch(node -> node.leading && node.tryCommit("y".repeat(5_000))));
    }
  }

  @ParameterizedTest(name = "with an arbiter: {0}")
  @ValueSource(booleans = {false, true})
  void aLeaderThatLosesLargePacketsHandsOver(boolean withArbiter) throws Exception {
    try (var group = new RaftGroupFixture(folder, 3, NO_SNAPSHOTS)) {
      if (withArbiter) {
        group.addArbiter();
      }
      Node leader = group.settle();
      List<Node> others = group.followersOf(leader).subList(0, 2);
      group.links.loseLargePackets(leader.address());

      await(() ->
          others.stream().anyMatch(node -> node.leading && node.tryCommit("x".repeat(5_000))));
    }
  }
}
