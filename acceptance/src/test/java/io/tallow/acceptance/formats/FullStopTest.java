package io.tallow.acceptance.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.check.cluster.LocalCluster;
import io.tallow.client.Pause;
import io.tallow.client.Ports;
import io.tallow.client.Programs;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** A cluster below version 5 is taken over only when none of its nodes is left running. */
@Timeout(300)
class FullStopTest {
  @TempDir Path folder;

  @Test
  void anOlderNodeThatStillCallsStopsTheUpgrade() throws IOException {
    StoredCluster.unpack("cluster-format-4.zip", folder, folder.resolve("backups"));
    var label = new Properties();
    try (var reader = Files.newBufferedReader(folder.resolve("nodes/disk-1/node.properties"))) {
      label.load(reader);
    }
    int port = Ports.freeRange(20);

    try (var olderNode = Executors.newSingleThreadScheduledExecutor()) {
      for (int coordinator : new int[] {port + 3, port + 5, port + 7}) {
        var _ =
            olderNode.scheduleWithFixedDelay(
                () -> greetAsVersion4(coordinator, label.getProperty("cluster")),
                0,
                500,
                TimeUnit.MILLISECONDS);
      }
      assertThatThrownBy(() -> LocalCluster.start(StoredCluster.SHAPE, folder, port).close())
          .hasMessageContaining("a node of an earlier release still runs at 127.0.0.1");
    }
    try (var files = Files.walk(folder.resolve("nodes"))) {
      assertThat(files)
          .as("notes that would skip the next check")
          .noneMatch(file -> file.endsWith("joined-7"));
    }

    try (var cluster = LocalCluster.start(StoredCluster.SHAPE, folder, port)) {
      assertThat(cluster.client().execute("north", "SELECT count(*) FROM fleet").integer(0, 0))
          .isEqualTo(StoredCluster.TURBINES * StoredCluster.SECONDS);
    }
  }

  @Test
  @EnabledIfEnvironmentVariable(named = "TALLOW_V5", matches = ".+")
  void noNodeStaysInAClusterOfTheReleaseThatCannotRoll() throws IOException {
    String older = System.getenv("TALLOW_V5");
    String dir = "--dir=" + folder;
    int port = Ports.freeRange(20);
    var cluster = LocalCluster.attach(folder);
    try {
      Programs.run(
          List.of(
              older,
              "cluster",
              "up",
              dir,
              "--port=" + port,
              "--memory=3g",
              "--coordinators=1",
              "--disk=1",
              "--storage=1"));
      assertThatThrownBy(() -> cluster.run("roll")).hasMessageContaining("release 0.5.0 runs on");
      assertThatThrownBy(() -> cluster.restart("storage-1"))
          .hasMessageContaining("release 0.5.0 runs on");

      cluster.kill("coordinator-1", "storage-1");
      Path log = folder.resolve("by-hand.log");
      var command =
          List.of(
              "server",
              "--role=storage",
              "--name=storage-1",
              "--host=host-1",
              "--copies=1",
              "--dir=" + folder.resolve("nodes/storage-1"),
              "--port=" + (port + 15),
              "--coordinators=127.0.0.1:" + (port + 3));
      Process early =
          new ProcessBuilder(Programs.tallow(command))
              .redirectErrorStream(true)
              .redirectOutput(log.toFile())
              .start();
      try {
        Duration limit = Duration.ofSeconds(60);
        Pause.until(
            "the node listens", limit, () -> Files.readString(log).contains("is listening"));
        Programs.run(List.of(older, "cluster", "restart", "coordinator-1", dir));
        Pause.until("the node stops", limit, () -> !early.isAlive());
        assertThat(log).content().contains("release 0.5.0 runs on");
      } finally {
        early.destroyForcibly();
      }
    } finally {
      cluster.blackOut();
    }
  }

  /** The layout of a greeting never changes. */
  private static void greetAsVersion4(int port, String clusterId) {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      var out = new DataOutputStream(socket.getOutputStream());
      out.writeInt(9 + clusterId.length());
      out.write("TALW".getBytes(UTF_8));
      out.writeShort(2);
      out.writeShort(4);
      out.writeBoolean(true);
      out.write(clusterId.getBytes(UTF_8));
      socket.setSoTimeout(1000);
      var _ = socket.getInputStream().read();
    } catch (IOException _) {
      // That coordinator has not started, or has stopped.
    }
  }
}
