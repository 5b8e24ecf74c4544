package io.tallow.disk.backup;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.netty.NettyLoop;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class HungFolderTest {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  /** Opening a pipe that has no writer blocks, as on a share that hangs. */
  @Test
  void aFolderThatHangsHoldsUpNothingElse(@TempDir Path top) throws Exception {
    Path pipe = Files.createDirectories(top.resolve("hung/data")).resolve("index");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    try (var loop = new NettyLoop("node")) {
      var hung = new BackupFolder(loop, top.resolve("hung").toString());
      var reads =
          CompletableFuture.allOf(
              Stream.generate(() -> hung.read("index"))
                  .limit(200)
                  .toArray(CompletableFuture<?>[]::new));
      try {
        assertThat(loop.offload(() -> "a sync")).succeedsWithin(PATIENCE);
        assertThat(new BackupFolder(loop, top.resolve("sound").toString()).create())
            .succeedsWithin(PATIENCE);
        assertThat(reads).isNotDone();
      } finally {
        try (var _ = FileChannel.open(pipe, READ, WRITE)) {
          Files.delete(pipe);
        }
      }
    }
  }
}
