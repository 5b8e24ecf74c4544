package io.tallow.acceptance.formats;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.check.cluster.LocalCluster;
import io.tallow.client.Pause;
import io.tallow.client.Ports;
import io.tallow.client.Programs;
import io.tallow.model.version.VersionRange;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The last step of an upgrade. It needs a stored cluster, for a new one has nothing to turn on. */
@Timeout(300)
class StoredVersionTest {
  @TempDir Path folder;

  @Test
  void theVersionIsTurnedOnThroughTheClustersFolder() throws IOException {
    try (var _ = startVersion3(0)) {
      assertTurnsOn("cluster", "version", "--dir=" + folder);
    }
  }

  @Test
  void theVersionIsTurnedOnWithoutAClustersFolder() throws IOException {
    int port = Ports.freeRange(20);
    try (var _ = startVersion3(port)) {
      assertTurnsOn(
          "coordinators",
          "version",
          "--coordinators=127.0.0.1:%d,127.0.0.1:%d,127.0.0.1:%d"
              .formatted(port + 3, port + 5, port + 7));
    }
  }

  private LocalCluster startVersion3(int port) throws IOException {
    StoredCluster.unpack("cluster-format-3.zip", folder, folder.resolve("backups"));
    return LocalCluster.start(StoredCluster.SHAPE, folder, port);
  }

  private static void assertTurnsOn(String... command) throws IOException {
    List<String> show = Programs.tallow(List.of(command));
    List<String> turnOn = Stream.concat(show.stream(), Stream.of("--turn-on")).toList();
    String newest = "runs at version " + VersionRange.OF_THIS_BUILD.newest();
    Pause.until(
        "every node's build",
        Duration.ofMinutes(1),
        () -> !Programs.run(show).contains("not known"));

    assertThat(Programs.run(show))
        .contains("disk-1", "runs at version " + VersionRange.OF_THIS_BUILD.oldest());
    assertThat(Programs.run(turnOn)).contains("disk-1", newest);
    assertThat(Programs.run(show)).contains(newest);
  }
}
