package io.tallow.wire.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.wire.runtime.Volume;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileVolumeTest {
  @TempDir Path folder;

  @Test
  void movesWholeBuffersAndReportsAShortFile() throws IOException {
    byte[] bytes = new byte[1_000_003];
    new Random(1).nextBytes(bytes);
    try (Volume.File file = new FileVolume(folder).create("a/b/file")) {
      file.write(7, ByteBuffer.wrap(bytes));
      byte[] read = new byte[bytes.length];
      file.read(7, ByteBuffer.wrap(read));

      assertThat(read).isEqualTo(bytes);
      assertThatThrownBy(() -> file.read(8, ByteBuffer.wrap(read)))
          .isInstanceOf(EOFException.class);
    }
  }

  @Test
  void aLinkOutlivesTheReplacementAndDeletionOfItsSource() throws IOException {
    Volume volume = new FileVolume(folder);
    try (Volume.File file = volume.create("parent/object")) {
      file.write(0, ByteBuffer.allocate(10));
    }
    volume.link("parent/object", "child/object");
    volume.link("parent/object", "child/object");
    volume.create("parent/object").close();
    volume.delete("parent");

    assertThat(volume.list("")).containsExactly("child");
    assertThat(volume.list("parent")).isEmpty();
    try (Volume.File file = volume.open("child/object")) {
      assertThat(file.size()).isEqualTo(10);
    }
  }

  @Test
  void refusesPathsOutsideItsFolder() throws IOException {
    Volume volume = new FileVolume(folder.resolve("inner"));

    assertThatThrownBy(() -> volume.create("../outer")).hasMessageContaining("outside the volume");
  }
}
