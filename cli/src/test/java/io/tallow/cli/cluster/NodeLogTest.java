package io.tallow.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeLogTest {
  private static final byte[] FULL = new byte[(int) NodeLog.MOST_BYTES];

  @Test
  void aNodeGoesOnAtTheStartOfItsEmptiedLog(@TempDir Path dir) throws IOException {
    Path log = dir.resolve("disk-1.log");
    Path old = dir.resolve("disk-1.log.old");
    try (var node = Files.newOutputStream(log, CREATE, APPEND)) {
      node.write(FULL);
      NodeLog.rotateIfLarge(log);
      assertThat(old).doesNotExist();

      node.write('\n');
      NodeLog.rotateIfLarge(log);
      node.write("later\n".getBytes(UTF_8));
      assertThat(log).hasSize(6).hasContent("later\n");
      assertThat(old).hasSize(FULL.length + 1);

      for (int part = 0; part < 3; part++) {
        node.write(FULL);
      }
      node.write("last\n".getBytes(UTF_8));
      NodeLog.rotateIfLarge(log);
      assertThat(log).isEmptyFile();
      assertThat(old).hasSize(2L * FULL.length);
      assertThat(Files.readString(old).endsWith("last\n")).isTrue();
    }
  }

  @Test
  void aLogIsEmptiedEvenIfItsEndCannotBeKept(@TempDir Path dir) throws IOException {
    Path log = Files.write(dir.resolve("disk-1.log"), new byte[FULL.length + 1]);
    Files.createDirectories(dir.resolve("disk-1.log.old/in-the-way"));

    NodeLog.rotateIfLarge(log);

    assertThat(log).isEmptyFile();
  }
}
