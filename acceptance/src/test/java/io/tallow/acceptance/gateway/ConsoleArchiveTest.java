package io.tallow.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.check.cluster.ClusterShape;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the console says of a gap in the archive, and of a site that has handed over. */
class ConsoleArchiveTest extends ConsoleOnCluster {
  private Path archive;

  @BeforeAll
  void startAndArchive(@TempDir Path folder) throws Exception {
    start(new ClusterShape(1, 1, 1, 1, 1), folder);
    archive = folder.resolve("archive");
    root.execute(null, "CREATE DATABASE north");
    root.store("north", "turbines,farm=marge power=817.6");
    startArchive();
  }

  @Test
  void showsAGap() throws IOException {
    admin("archive/stop");
    root.store("north", "turbines,farm=marge power=12.5");
    startArchive();
    signIn(cluster.rootToken());
    page.awaitText("#archive-trouble", "No moment from");
  }

  @Test
  void tellsEveryTokenOfAHandOverAndThatItsInsertWasRefused() throws IOException {
    String tenant = cluster.createToken("north-admin", "north", "admin");
    admin("archive/hand-over");
    try {
      signIn(cluster.rootToken());
      page.awaitText("#status", "Handed over");
      page.awaitText("#summary", "0 of");
      assertThat(cluster.client(tenant).sql("north", "SELECT * FROM system.archive").text())
          .contains("complete")
          .doesNotContain(archive.toString());

      signIn(tenant);
      page.open("SQL");
      page.awaitText("#status", "Handed over");
      page.run("INSERT INTO turbines (time, farm, power) VALUES (now(), 'marge', 1)");
      page.awaitText("#outcome", "hands over to another site");
      assertThat(page.text("#outcome")).doesNotContain("unknown");
    } finally {
      admin("archive/hand-over?cancel=true");
    }
    page.awaitText("#status", "All serving");
  }

  private void startArchive() throws IOException {
    admin("archive/start?folder=" + archive);
    page.await(
        "a round",
        () ->
            root.execute(null, "SELECT 1 FROM system.archive WHERE recoverable_to IS NOT NULL")
                    .size()
                > 0);
  }

  private void admin(String path) throws IOException {
    root.post("/admin/" + path, new byte[0]).orThrow();
  }
}
