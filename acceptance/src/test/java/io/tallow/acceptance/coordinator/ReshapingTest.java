package io.tallow.acceptance.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.cluster.LocalCluster;
import io.tallow.client.Programs;
import io.tallow.client.Rows;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** The operators' procedures, on real processes. */
@Timeout(300)
class ReshapingTest {
  private static final int FARMS = 40;
  private static final int ROWS_A_BATCH = 50;

  private int rowsOfAFarm;

  @Test
  void answersSurviveSplitsADrainAndARestoreElsewhere(@TempDir Path backup) throws IOException {
    Files.delete(backup);
    try (var cluster = LocalCluster.start(new ClusterShape(1, 3, 2, 1, 3))) {
      TallowClient client = cluster.client();
      client.execute(null, "CREATE DATABASE north");
      client.execute(
          "north",
          "CREATE TABLE fleet (time TIMESTAMP, farm TEXT, n BIGINT, PRIMARY KEY (farm, time))"
              + " WITH (regions = 1)");
      for (int regions = 2; regions <= 4; regions++) {
        writeBatch(client);
        long oldest =
            client.execute(null, "SELECT min(region_id) FROM system.regions").integer(0, 0);
        operate(client, "/admin/regions/split?region=" + oldest);
        assertThat(client.execute(null, "SELECT region_id FROM system.regions").size())
            .isEqualTo(regions);
        checkRows(client, "north");
      }

      writeBatch(client);
      operate(client, "/admin/nodes/drain?node=storage-1");
      assertThat(client.execute(null, "SELECT DISTINCT node FROM system.regions").rows())
          .containsExactly(List.of("storage-2"));
      checkRows(client, "north");

      writeBatch(client);
      client.execute("north", "ALTER TABLE fleet ADD COLUMN later BIGINT");
      Programs.run(
          Programs.tallow(
              List.of("backup", "--url=" + client.url(), "--db=north", backup.toString())));
    }
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(backup)))
        .isEqualTo("rwx------");

    try (var cluster = LocalCluster.start(new ClusterShape(1, 1, 1, 1, 1))) {
      TallowClient client = cluster.client();
      Programs.run(
          Programs.tallow(
              List.of("restore", "--url=" + client.url(), "--db=copy", backup.toString())));
      checkRows(client, "copy");
      assertThat(client.execute("copy", "SELECT count(later) FROM fleet").integer(0, 0)).isZero();
    }
  }

  /** It exits with an error if a region is misplaced or an acknowledged change is lost. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void theCoordinatorBenchmarkRunsAtASmallSize() throws IOException {
    String printed =
        Programs.run(
            Programs.tallow(
                List.of(
                    "bench",
                    "coordinator",
                    "--hosts=10",
                    "--regions=400",
                    "--changes=600",
                    "--seconds=1")));

    assertThat(printed).contains("with stand-ins", "leader killed until a schema change is done");
  }

  private static void operate(TallowClient client, String target) throws IOException {
    assertThat(client.post(target, new byte[0]).text()).contains("\"succeeded\"");
  }

  /** Each farm's row {@code i} has the value {@code i} times the farm's number. */
  private void writeBatch(TallowClient client) throws IOException {
    var lines = new StringBuilder();
    for (int end = rowsOfAFarm + ROWS_A_BATCH; rowsOfAFarm < end; rowsOfAFarm++) {
      for (int farm = 0; farm < FARMS; farm++) {
        lines.append(
            "fleet,farm=f%02d n=%di %d\n".formatted(farm, farm * rowsOfAFarm, rowsOfAFarm));
      }
    }
    client.store("north", lines.toString());
  }

  private void checkRows(TallowClient client, String database) throws IOException {
    Rows farms =
        client.execute(database, "SELECT count(*), max(n) FROM fleet GROUP BY farm ORDER BY farm");
    assertThat(farms.size()).isEqualTo(FARMS);
    for (int farm = 0; farm < FARMS; farm++) {
      assertThat(farms.integer(farm, 0)).isEqualTo(rowsOfAFarm);
      assertThat(farms.integer(farm, 1)).isEqualTo(farm * (rowsOfAFarm - 1L));
    }
  }
}
