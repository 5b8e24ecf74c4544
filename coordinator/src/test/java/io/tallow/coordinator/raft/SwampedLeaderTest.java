package io.tallow.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.raft.RaftGroupFixture.Node;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** In a large cluster, the calls that follow an election can fill the new leader's link. */
@Timeout(90)
class SwampedLeaderTest {
  private static final Duration BACKLOG = Duration.ofSeconds(10);
  private static final int ELECTIONS_TO_LEARN_FROM = 5;

  @Test
  void leadershipSettlesThoughEveryNewLeaderIsHeldUp(@TempDir Path folder) throws Exception {
    try (var group = new RaftGroupFixture(folder, 3, 1_000_000)) {
      boolean replaced = true;
      for (int i = 0; replaced && i <= ELECTIONS_TO_LEARN_FROM; i++) {
        replaced = isReplacedWhileHeldUp(group, group.settle());
      }
      assertThat(replaced).isFalse();
    }
  }

  private static boolean isReplacedWhileHeldUp(RaftGroupFixture group, Node leader)
      throws InterruptedException {
    CompletableFuture<Void> wake = leader.stall();
    long end = System.nanoTime() + BACKLOG.toNanos();
    boolean replaced = false;
    while (!replaced && System.nanoTime() < end) {
      Thread.sleep(10);
      replaced = group.followersOf(leader).stream().anyMatch(node -> node.leading);
    }
    wake.complete(null);
    if (replaced) {
      RaftGroupFixture.await(() -> !leader.leading);
    }
    return replaced;
  }
}
