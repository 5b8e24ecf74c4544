package io.tallow.acceptance.platform;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.cluster.LocalCluster;
import io.tallow.client.ClusterFile;
import io.tallow.client.Pause;
import io.tallow.client.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Restarts that are asked for together share a JVM, and each still acts as if it ran alone. */
@Timeout(300)
class SharedRestartTest {
  @TempDir Path top;
  private final List<Process> commands = new ArrayList<>();

  @AfterEach
  void stop() {
    commands.forEach(Process::destroyForcibly);
  }

  @Test
  void oneJvmServesThoseThatAreAlikeAndStillWanted() throws Exception {
    // No command gets the lock until all have asked.
    Path flock = Files.createDirectory(top.resolve("path")).resolve("flock");
    Files.writeString(
        flock,
        "#!/bin/sh\nuntil [ -e %s/go ]; do sleep 0.1; done\nPATH=${PATH#*:} exec flock \"$@\""
            .formatted(top));
    assertThat(flock.toFile().setExecutable(true)).isTrue();
    try (var cluster = LocalCluster.start(new ClusterShape(1, 1, 4, 1, 1))) {
      ClusterFile before = cluster.file();
      List<String> alike = List.of("gateway-1", "storage-1", "storage-2", "disk-1");
      List<Process> together = new ArrayList<>();
      for (String name : alike) {
        together.add(restart(cluster, name, Map.of()));
      }
      Process interrupted = restart(cluster, "storage-3", Map.of());
      Process unlike =
          restart(cluster, "storage-4", Map.of("TALLOW_STORAGE_JAVA_OPTIONS", "-Dmark=own"));
      Pause.until("all to ask", Duration.ofMinutes(1), () -> requests(cluster).size() == 6);
      interrupted.destroyForcibly().waitFor();
      Files.createFile(top.resolve("go"));

      for (int i = 0; i < alike.size(); i++) {
        String name = alike.get(i);
        assertThat(together.get(i).waitFor()).isZero();
        assertThat(top.resolve(name)).content().startsWith(name + " is ").hasLineCount(1);
        assertThat(cluster.file().node(name).pid()).isNotEqualTo(before.node(name).pid());
        assertThat(commandLine(cluster, name)).doesNotContain("-Dmark");
      }
      assertThat(together.stream().filter(this::ranAJvm)).hasSize(1);
      assertThat(unlike.waitFor()).isZero();
      assertThat(commandLine(cluster, "storage-4")).contains("-Dmark=own");
      assertThat(cluster.file().node("storage-3").pid()).isEqualTo(before.node("storage-3").pid());
      assertThat(requests(cluster)).isEmpty();

      Files.delete(top.resolve("go"));
      Process wrong = restart(cluster, "storage-9", Map.of());
      Process right = restart(cluster, "storage-3", Map.of());
      Pause.until("both to ask", Duration.ofMinutes(1), () -> requests(cluster).size() == 2);
      Files.createFile(top.resolve("go"));
      assertThat(wrong.waitFor()).isOne();
      assertThat(top.resolve("storage-9")).content().contains("there is no node storage-9");
      assertThat(right.waitFor()).isZero();
      assertThat(cluster.file().node("storage-3").pid())
          .isNotEqualTo(before.node("storage-3").pid());
    }
  }

  private Process restart(LocalCluster cluster, String name, Map<String, String> variables)
      throws IOException {
    var command =
        new ProcessBuilder(
            Programs.tallow(List.of("cluster", "restart", name, "--dir=" + cluster.folder())));
    command.environment().put("PATH", top + "/path:" + System.getenv("PATH"));
    command.environment().put("TALLOW_JAVA_OPTIONS", "-Xlog:gc:file=" + top + "/jvm-%p");
    command.environment().putAll(variables);
    commands.add(
        command.redirectErrorStream(true).redirectOutput(top.resolve(name).toFile()).start());
    return commands.getLast();
  }

  private boolean ranAJvm(Process command) {
    return Files.exists(top.resolve("jvm-" + command.pid()));
  }

  private static String commandLine(LocalCluster cluster, String name) throws IOException {
    return ProcessHandle.of(cluster.file().node(name).pid())
        .flatMap(process -> process.info().commandLine())
        .orElseThrow();
  }

  private static List<String> requests(LocalCluster cluster) throws IOException {
    List<String> lines = new ArrayList<>();
    try (Stream<Path> files = Files.list(cluster.folder())) {
      for (Path file : files.filter(each -> each.toString().contains("/restarts-")).toList()) {
        lines.addAll(Files.readAllLines(file));
      }
    }
    return lines;
  }
}
