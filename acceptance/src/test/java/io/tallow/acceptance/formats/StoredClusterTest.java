package io.tallow.acceptance.formats;

import static io.tallow.acceptance.formats.StoredCluster.DATABASE;
import static io.tallow.acceptance.formats.StoredCluster.SECONDS;
import static io.tallow.acceptance.formats.StoredCluster.TURBINES;
import static io.tallow.acceptance.formats.StoredProcedures.administer;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.check.cluster.LocalCluster;
import io.tallow.client.Rows;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Today's code must open what earlier code stored. If this fails, a stored format has changed. */
class StoredClusterTest {
  @ParameterizedTest
  @ValueSource(strings = {"1", "2", "3", "4", "5", "5.1", "6"})
  void opensAClusterWhole(String format, @TempDir Path folder) throws IOException {
    Path backups = folder.resolve("backups");
    StoredCluster.unpack("cluster-format-" + format + ".zip", folder, backups);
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
      if (Double.parseDouble(format) >= 5) {
        StoredCorrections.assertHeld(client, backups);
      }
      if (!format.equals("1")) {
        assertHoldsTheArchive(client);
        assertRestoresTheArchive(client, backups);
      }
    }
  }

  private static void assertHoldsTheArchive(TallowClient client) throws IOException {
    assertHistory(client, StoredArchive.DATABASE, StoredArchive.ROWS);
    assertThat(
            client
                .execute(StoredArchive.DATABASE, "SELECT k, count(*) FROM pulse GROUP BY k")
                .rows())
        .hasToString("[[a, 3]]");
    client.execute(StoredArchive.DATABASE, "UNDROP TABLE dropped");
    client.execute(StoredArchive.DATABASE, "UNDROP TABLE truncated");
    assertThat(
            client
                .execute(
                    StoredArchive.DATABASE, "SELECT dropped.n, truncated.n FROM dropped, truncated")
                .rows())
        .hasToString("[[1, 2]]");
    assertThat(client.get("/admin/tokens").text()).contains("readers", "archive", "read");
  }

  private static void assertRestoresTheArchive(TallowClient client, Path backups)
      throws IOException {
    String incremental = "&folder=" + backups.resolve("archive");
    administer(client, "restore?db=first&number=1" + incremental);
    assertHistory(client, "first", StoredArchive.FIRST_ROWS);
    administer(client, "backup?db=archive&incremental=true&keep=2" + incremental);
    administer(client, "restore?db=second&number=2" + incremental);
    assertHistory(client, "second", StoredArchive.BACKED_UP_ROWS);
    administer(client, "restore?db=third&number=3" + incremental);
    assertHistory(client, "third", StoredArchive.ROWS);

    client.execute(null, "DROP DATABASE archive");
    assertThat(client.get("/admin/tokens").text()).doesNotContain("readers");
    administer(client, "restore?all=true&folder=" + backups.resolve("all"));
    assertHistory(client, StoredArchive.DATABASE, StoredArchive.BACKED_UP_ROWS);
    assertThat(client.get("/admin/tokens").text()).contains("readers");
  }

  /** Reads every row through the view, and the last through the digest. */
  private static void assertHistory(TallowClient client, String database, int rows)
      throws IOException {
    String query =
        "SELECT count(DISTINCT n), min(rated), (SELECT last(n, time) FROM history),"
            + " (SELECT count(*) FROM history WHERE n <> extract(epoch FROM time)) FROM rated";
    assertThat(client.execute(database, query).rows())
        .as(database)
        .hasToString("[[%d, 2050, %d, 0]]".formatted(rows, rows - 1));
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
