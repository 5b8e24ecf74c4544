package io.tallow.coordinator.raft;

import static io.tallow.coordinator.raft.RaftGroupFixture.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.raft.RaftGroupFixture.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(90)
final class TermFileTest {
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({"1, 1, 1000", "1, 1, 3", "3, 1, 1000", "3, 3, 1000", "3, 3, 3"})
  void membersWhoseTermsWereEmptiedGoOnWithEveryEntry(int size, int emptied, int snapshotEntries)
      throws Exception {
    try (var group = new RaftGroupFixture(folder, size, snapshotEntries)) {
      List<String> words = new ArrayList<>(group.commit("first", 8));
      for (int round = 0; round < 2; round++) {
        group.stopAll();
        for (Node node : group.nodes.subList(0, emptied)) {
          emptyTermOf(node);
        }
        for (Node node : group.nodes) {
          node.start();
        }
        words.addAll(group.commit("round" + round, 2));
      }

      assertThat(group.settle().words).isEqualTo(words);
    }
  }

  @Test
  void aFollowerThatIsAheadInTermsRejoinsASittingLeader() throws Exception {
    try (var group = new RaftGroupFixture(folder, 3, 1000)) {
      List<String> words = group.commit("first", 3);
      Node follower = group.followersOf(group.settle()).getFirst();
      follower.stop();
      emptyTermOf(follower);

      follower.start();

      await(() -> follower.words.equals(words));
      assertThat(group.settle().words).isEqualTo(words);
    }
  }

  @Test
  void aMemberWhoseTermIsEmptiedStops() throws Exception {
    try (var group = new RaftGroupFixture(folder, 1, 1000)) {
      emptyTermOf(group.settle());

      await(group::takeFailure);
    }
  }

  private static void emptyTermOf(Node node) throws IOException {
    String name = RatisSettings.GROUP.getUuid() + "/current/raft-meta";
    Files.write(node.folder().resolve(name), new byte[0]);
  }
}
