package io.tallow.acceptance.formats;

import static io.tallow.acceptance.formats.StoredProcedures.BACKUPS;
import static io.tallow.acceptance.formats.StoredProcedures.ROWS;
import static io.tallow.acceptance.formats.StoredProcedures.administer;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.check.cluster.LocalCluster;
import io.tallow.client.Pause;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Today's code must finish what each release began, and read its tokens and backups. */
class StoredProceduresTest {
  @ParameterizedTest
  @ValueSource(strings = {"1", "2", "3", "4", "5", "5.1", "6"})
  void finishesEveryKindOfProcedure(String format, @TempDir Path folder) throws IOException {
    StoredCluster.unpack("procedures-format-" + format + ".zip", folder, Path.of(BACKUPS));
    try (LocalCluster cluster = LocalCluster.start(StoredProcedures.SHAPE, folder, 0)) {
      TallowClient client = cluster.client();
      cluster.kill("disk-4");
      administer(client, "steps/release?step=commit");
      administer(client, "steps/release?step=plan&db=made");
      administer(client, "steps/release?step=plan&db=altered");
      administer(client, "steps/release?step=plan&db=later");
      Pause.until(
          "all procedures to finish",
          Duration.ofMinutes(2),
          () -> kinds(client, "state IN ('queued', 'running')").isEmpty());
      assertThat(kinds(client, "state = 'succeeded'"))
          .containsAll(StoredProcedures.CHANGES.keySet())
          .contains("ensure_table", "failover", "drain", "backup", "restore");
      assertThat(kinds(client, "state IN ('succeeded', 'rolled_back', 'failed')"))
          .containsAll(StoredProcedures.OTHER_KINDS);

      administer(client, "restore?db=second&folder=" + BACKUPS + "/unfinished");
      for (String database : List.of("north", "south", "altered", "restored", "second")) {
        assertWhole(client, database, "power", "fleet");
      }
      assertWhole(client, "north", "kilowatts", "altered");
      assertThat(count(client, "north", "truncated")).isZero();
      assertThat(count(client, "north", "made")).isZero();
      assertThat(client.sql("north", "SELECT pitch FROM widened").status()).isEqualTo(200);
      assertThat(client.sql("north", "SELECT * FROM dropped").status()).isEqualTo(404);
      assertThat(client.sql("dropped", "SELECT * FROM fleet").status()).isEqualTo(404);
      client.store("made", "fleet,farm=a power=1");
      assertThat(client.get("/admin/tokens").text()).contains("collectors", "north", "write");
      if (!format.equals("1")) {
        assertLaterKindsFinished(client);
      }
    }
  }

  private static void assertLaterKindsFinished(TallowClient client) throws IOException {
    assertThat(kinds(client, "state = 'succeeded'"))
        .containsAll(StoredProcedures.LATER_CHANGES.keySet());
    assertWhole(client, "later", "power", "undropped");
    assertWhole(client, "later", "power", "made");
    assertThat(client.sql("later", "SELECT * FROM dropped").status()).isEqualTo(404);
    assertThat(count(client, "later", "system.dropped_tables WHERE database = 'later'")).isZero();

    assertWhole(client, "whole", "power", "fleet");
    administer(client, "restore?db=grown&number=2&folder=" + BACKUPS + "/growing");
    assertWhole(client, "grown", "power", "fleet");
  }

  private static List<String> kinds(TallowClient client, String condition) throws IOException {
    return client
        .execute(null, "SELECT type FROM system.procedures WHERE " + condition)
        .rows()
        .stream()
        .map(row -> String.valueOf(row.getFirst()))
        .toList();
  }

  private static void assertWhole(TallowClient client, String database, String field, String table)
      throws IOException {
    assertThat(count(client, database, table + " WHERE farm = 'f' || " + field + "::text"))
        .as(database + "." + table)
        .isEqualTo(ROWS);
  }

  private static long count(TallowClient client, String database, String from) throws IOException {
    return client.execute(database, "SELECT count(*) FROM " + from).integer(0, 0);
  }
}
