package io.tallow.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.raft.RaftGroupFixture.Node;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class StoppingTest {
  /** Each term has a segment of the log, and most of them are not in the cache. */
  private static final int TERMS = 8;

  /** Long enough for a thread to reach the lock. Any other order must pass too. */
  private static final long QUEUEING_MILLIS = 500;

  @TempDir Path folder;

  @Test
  void aMemberStopsThoughItsLogIsDueForAnEviction() throws Exception {
    var group = new RaftGroupFixture(folder, 1, 1_000_000);
    Node member = group.settle();
    for (int term = 1; term < TERMS; term++) {
      member.stop();
      member.start();
      group.commit("term" + term, 1);
    }
    var log = (RaftLogBase) member.member().server().getDivision(RatisSettings.GROUP).getRaftLog();

    CompletableFuture<Void> stopped;
    try (var _ = log.writeLock()) {
      stopped = CompletableFuture.runAsync(group::close, Thread.ofPlatform().daemon()::start);
      Thread.sleep(QUEUEING_MILLIS);
      for (long index = 0; index < log.getNextIndex(); index++) {
        assertThat(log.get(index)).isNotNull();
      }
      Thread.sleep(QUEUEING_MILLIS);
    }

    assertThat(stopped).succeedsWithin(Duration.ofSeconds(60));
  }
}
