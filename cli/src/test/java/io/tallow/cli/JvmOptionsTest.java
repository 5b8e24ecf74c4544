package io.tallow.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@code bin/jvm.options} does to a real JVM. */
class JvmOptionsTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"4g", "64g", "2000g"})
  void pointersStaySmallWhateverTheHostsMemory(String memory) throws IOException {
    assertThat(java("-XX:MaxRAM=" + memory, "-XX:+PrintFlagsFinal", "-version"))
        .containsPattern("UseCompressedOops +=.true");
  }

  @ParameterizedTest
  @ValueSource(strings = {"jdk", "netty"})
  void runningOutOfDirectMemoryEndsTheProcessThoughTheErrorIsCaught(String allocator)
      throws IOException {
    String classes = System.getProperty("java.class.path");
    assertThat(
            java("-XX:MaxDirectMemorySize=8m", "-cp", classes, Greedy.class.getName(), allocator))
        .contains("MemoryError")
        .doesNotContain("survived");
  }

  @ParameterizedTest
  @CsvSource({"storage, 140, 160", "all, 230, 256"})
  void aHeapThatIsTooSmallIsRefusedBeforeAnythingIsStored(String role, int heap, int least)
      throws IOException {
    String classes = System.getProperty("java.class.path");
    assertThat(
            java(
                "-Xmx" + heap + "m",
                "-cp",
                classes,
                Tallow.class.getName(),
                "server",
                "--role",
                role,
                "--dir",
                "data"))
        .contains("too small for --role " + role, "-Xmx" + least + "m");
    assertThat(folder.resolve("data")).doesNotExist();
  }

  /** Futures and Netty's handlers catch every error, as this does. */
  static final class Greedy {
    private Greedy() {}

    static void main(String[] allocator) {
      try {
        var _ =
            allocator[0].equals("jdk")
                ? ByteBuffer.allocateDirect(64 << 20)
                : Unpooled.directBuffer(64 << 20);
      } catch (OutOfMemoryError error) {
        System.out.println("survived " + error);
      }
    }
  }

  private String java(String... arguments) throws IOException {
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("@" + Path.of("../bin/jvm.options").toAbsolutePath());
    command.addAll(List.of(arguments));
    Process process =
        new ProcessBuilder(command).directory(folder.toFile()).redirectErrorStream(true).start();
    return new String(process.getInputStream().readAllBytes(), UTF_8);
  }
}
