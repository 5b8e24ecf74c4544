package io.tallow.acceptance.platform;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.check.cluster.LocalCluster;
import io.tallow.client.Folders;
import io.tallow.client.Pause;
import io.tallow.client.Ports;
import io.tallow.client.Programs;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A lone coordinator goes on from an older folder, while the other nodes keep running. */
@Timeout(400)
class AcceptedLossTest {
  private static final Duration LIMIT = Duration.ofMinutes(2);

  @Test
  void aNewDatabaseHasItsOwnRowsAndNoneOfALostOne(@TempDir Path top) throws Exception {
    LocalCluster cluster = LocalCluster.attach(top.resolve("cluster"));
    String port = "--port=" + Ports.freeRange(8);
    cluster.run("up", "--memory=3g", port, "--coordinators=1", "--disk=1", "--storage=1");
    try {
      TallowClient client = cluster.client();
      Path own = cluster.folder().resolve("nodes/coordinator-1");
      Path older = top.resolve("older");
      cluster.kill("coordinator-1");
      Programs.run(List.of("cp", "-r", own.toString(), older.toString()));
      cluster.restart("coordinator-1");
      client.execute(null, "CREATE DATABASE north");
      client.store("north", "t,k=north v=1 1");
      // Two of the periods in which the disk node renews its stamp.
      Pause.sleep(Duration.ofSeconds(4));
      cluster.kill("coordinator-1");
      Folders.delete(own);
      Files.move(older, own);
      Files.createFile(own.resolve("accept-loss"));
      cluster.restart("coordinator-1");

      Pause.until(
          "a new database",
          LIMIT,
          () -> client.sql(null, "CREATE DATABASE IF NOT EXISTS south").succeeded());
      client.store("south", "t,k=south v=2 2");
      assertOnlyItsOwnRow(client);
      cluster.down();
      cluster.run("up");
      assertOnlyItsOwnRow(client);
    } finally {
      cluster.blackOut();
    }
  }

  private static void assertOnlyItsOwnRow(TallowClient client) throws IOException {
    assertThat(client.execute("south", "SELECT sum(v) FROM t").real(0, 0)).isEqualTo(2);
    assertThat(client.sql("north", "SELECT * FROM t").succeeded()).isFalse();
  }
}
