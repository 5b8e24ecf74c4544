package io.tallow.disk.backup;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.netty.NettyLoop;
import java.lang.ref.WeakReference;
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

  @Test
  void aRecallFreesTheBytesOfACallThatHangs(@TempDir Path top) throws Exception {
    Path pipe = Files.createDirectories(top.resolve("data")).resolve("object");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    try (var loop = new NettyLoop("node")) {
      Parcel parcel = Parcel.of(new byte[8 << 20]);
      var bytes = new WeakReference<>(parcel.loaded());
      var comparing = new BackupFolder(loop, top.toString()).holds("object", parcel);
      try (var share = Files.newOutputStream(pipe)) {
        share.write(new byte[Parcel.PIECE_BYTES]);
        while (parcel.moved() == 0) {
          Thread.sleep(10);
        }
        parcel.recall();
        while (!bytes.refersTo(null)) {
          System.gc();
          Thread.sleep(10);
        }
        assertThat(comparing).isNotDone();
      }
      assertThat(comparing)
          .failsWithin(PATIENCE)
          .withThrowableThat()
          .withCauseInstanceOf(Parcel.RecalledException.class);
    }
  }
}
