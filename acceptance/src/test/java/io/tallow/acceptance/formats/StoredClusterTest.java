package io.tallow.acceptance.formats;

import static io.tallow.acceptance.formats.StoredCluster.DATABASE;
import static io.tallow.acceptance.formats.StoredCluster.SECONDS;
import static io.tallow.acceptance.formats.StoredCluster.TURBINES;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.check.cluster.LocalCluster;
import io.tallow.client.Rows;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Today's code must open what earlier code stored. If this fails, a stored format has changed. */
class StoredClusterTest {
  @Test
  void opensAClusterOfFormatOneWhole(@TempDir Path folder) throws IOException {
    StoredCluster.unpack(Path.of("src/test/resources/cluster-format-1.zip"), folder);
    try (LocalCluster cluster = LocalCluster.start(StoredCluster.SHAPE, folder, 0)) {
      TallowClient client = cluster.client();
      assertHoldsEveryRow(client);
      assertThat(client.execute(DATABASE, "SELECT total::text FROM meters").text(0, 0))
          .isEqualTo("18446744073709551615");
      assertThat(client.sql(DATABASE, "SELECT gone FROM fleet").status()).isEqualTo(400);
      assertThat(
              client
                  .execute(null, "SELECT count(*) FROM system.regions WHERE table_name = 'fleet'")
                  .integer(0, 0))
          .isEqualTo(3);

      client.store(DATABASE, "meters,site=b total=1u");
      assertThat(client.post("/admin/compact?db=" + DATABASE, new byte[0]).status()).isEqualTo(200);
      assertHoldsEveryRow(client);
    }
  }

  private static void assertHoldsEveryRow(TallowClient client) throws IOException {
    Rows rows =
        client.execute(
            DATABASE,
            "SELECT time, power, status, running, note FROM fleet ORDER BY turbine, time");
    assertThat(rows.size()).isEqualTo(TURBINES * SECONDS);
    for (int row = 0; row < rows.size(); row++) {
      int turbine = row / SECONDS;
      int second = row % SECONDS;
      double power =
          second == StoredCluster.OVERWRITTEN_SECOND ? -1 : StoredCluster.power(turbine, second);
      assertThat(rows.time(row, 0))
          .isEqualTo(Instant.ofEpochSecond(StoredCluster.FIRST_SECOND + second));
      assertThat(rows.real(row, 1)).isEqualTo(power);
      assertThat(rows.integer(row, 2)).isEqualTo(StoredCluster.status(turbine, second));
      assertThat(rows.cell(row, 3)).isEqualTo(second % 2 == 0);
      assertThat(rows.cell(row, 4))
          .isEqualTo(second % 10 == 0 ? StoredCluster.note(second / 10) : null);
    }
  }
}
