package io.tallow.acceptance.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.check.cluster.LocalCluster;
import io.tallow.client.Ports;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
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

    try (var cluster = LocalCluster.start(StoredCluster.SHAPE, folder, port)) {
      assertThat(cluster.client().execute("north", "SELECT count(*) FROM fleet").integer(0, 0))
          .isEqualTo(StoredCluster.TURBINES * StoredCluster.SECONDS);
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
