package io.tallow.acceptance.formats;

import static io.tallow.acceptance.formats.StoredProcedures.BACKUPS;
import static io.tallow.acceptance.formats.StoredProcedures.ROWS;
import static io.tallow.acceptance.formats.StoredProcedures.administer;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.check.cluster.LocalCluster;
import io.tallow.client.Folders;
import io.tallow.client.Pause;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Today's code must finish what 0.1.0 began, and read its tokens and backups. */
class StoredProceduresTest {
  private static final Path ARCHIVE = Path.of("src/test/resources/procedures-format-1.zip");

  @Test
  void finishesEveryKindOfProcedure(@TempDir Path folder) throws IOException {
    StoredCluster.unpack(ARCHIVE, folder);
    Folders.delete(Path.of(BACKUPS));
    try (FileSystem zip = FileSystems.newFileSystem(ARCHIVE)) {
      StoredCluster.copy(zip.getPath("/backups"), Path.of(BACKUPS));
    }
    try (LocalCluster cluster = LocalCluster.start(StoredProcedures.SHAPE, folder, 0)) {
      TallowClient client = cluster.client();
      cluster.kill("disk-4");
      administer(client, "steps/release?step=commit");
      administer(client, "steps/release?step=plan&db=made");
      administer(client, "steps/release?step=plan&db=altered");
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
    }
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
