package io.tallow.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class LogFolderTest {
  @TempDir Path folder;

  @Test
  void theFolderIsSyncedOnceForEachNewFile() throws IOException {
    var syncs = new AtomicInteger();
    var log = new LogFolder(folder, () -> -1, syncs::incrementAndGet);
    Path first = Files.createFile(folder.resolve("log_inprogress_0"));
    log.secure(3);
    log.secure(4);
    assertThat(syncs).hasValue(1);

    Files.move(first, folder.resolve("log_0-4"));
    Files.createFile(folder.resolve("log_inprogress_5"));
    log.secure(5);
    assertThat(syncs).hasValue(2);
  }

  @Test
  void onlyASnapshotMakesUpForAMissingFile() throws IOException {
    Files.createFile(folder.resolve("log_0-4"));
    Files.createFile(folder.resolve("log_inprogress_9"));
    new LogFolder(folder, () -> 8).secure(12);
    assertThatThrownBy(() -> new LogFolder(folder, () -> 7).secure(12))
        .hasMessageContaining("entry 8");
  }

  @Test
  void aLoneMemberCommitsNothingToADeletedFile() throws Exception {
    try (var group = new RaftGroupFixture(folder, 1, 1000)) {
      RaftGroupFixture.Node member = group.settle();
      group.commit("kept", 1);
      deleteOpenFile(folder);
      assertThat(member.tryCommit("lost")).isFalse();
      assertThat(member.words).containsExactly("kept0");
      RaftGroupFixture.await(group::takeFailure);
      member.stop();
      group.takeFailure();
    }
  }

  @Test
  void anIdleFollowerWhoseFileIsDeletedAsksToBeStopped() throws Exception {
    try (var group = new RaftGroupFixture(folder, 3, 1000)) {
      group.commit("kept", 1);
      RaftGroupFixture.Node follower = group.followersOf(group.settle()).getFirst();
      deleteOpenFile(folder.resolve("c" + group.nodes.indexOf(follower)));
      RaftGroupFixture.await(group::takeFailure);
      follower.stop();
      group.takeFailure();
      assertThat(group.commit("later", 1)).containsExactly("later0");
    }
  }

  private static void deleteOpenFile(Path member) throws IOException {
    Files.delete(TornTail.openFiles(member).getFirst());
  }
}
