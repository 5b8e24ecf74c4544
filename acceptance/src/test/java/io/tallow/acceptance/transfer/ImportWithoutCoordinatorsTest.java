package io.tallow.acceptance.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.cluster.LocalCluster;
import io.tallow.client.Programs;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An import that changes no schema goes on without a leader, as other writes do. */
class ImportWithoutCoordinatorsTest {
  @TempDir Path folder;

  @Test
  void theFileIsStillCheckedAndStored() throws IOException {
    try (var cluster = LocalCluster.start(new ClusterShape(1, 1, 1, 1, 1))) {
      TallowClient client = cluster.client();
      client.execute(null, "CREATE DATABASE d WITH (max_future = '2 days')");
      client.execute("d", "CREATE TABLE t (time TIMESTAMPTZ PRIMARY KEY, x FLOAT8)");
      client.store("d", "t x=0 1");
      Path file =
          Files.writeString(
              folder.resolve("t.csv"), "time,x\n2026-01-01T00:00:00Z,1\n2250-01-01T00:00:00Z,2\n");
      var command =
          new ArrayList<>(
              List.of("import", file.toString(), "--db=d", "--table=t", "--url=" + client.url()));
      cluster.kill("coordinator-1");

      assertThatThrownBy(() -> Programs.run(Programs.tallow(command)))
          .hasMessageContainingAll("line 3", "max_future");
      assertThat(client.execute("d", "SELECT * FROM t").size()).isEqualTo(1);
      command.add("--skip-bad-rows");
      assertThat(Programs.run(Programs.tallow(command))).contains("imported 1 rows");
      assertThat(client.execute("d", "SELECT * FROM t").size()).isEqualTo(2);

      Path lines = Files.writeString(folder.resolve("t.lp"), "t x=3 3\n");
      Programs.run(
          Programs.tallow(List.of("import", lines.toString(), "--db=d", "--url=" + client.url())));
      assertThat(client.execute("d", "SELECT * FROM t").size()).isEqualTo(3);
    }
  }
}
