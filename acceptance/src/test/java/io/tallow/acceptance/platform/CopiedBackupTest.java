package io.tallow.acceptance.platform;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.check.cluster.LocalCluster;
import io.tallow.client.Pause;
import io.tallow.client.Ports;
import io.tallow.client.Programs;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A cluster is copied in the middle of a backup by passes. The two take turns, with one backup
 * folder. The scenario {@code copied-backups} does so with a checkpoint.
 */
@Timeout(600)
class CopiedBackupTest {
  private static final Duration LIMIT = Duration.ofMinutes(2);

  @TempDir Path top;
  private LocalCluster cluster;
  private TallowClient client;
  private long backup;

  @BeforeEach
  void foundAtVersion5() throws Exception {
    cluster = LocalCluster.attach(top.resolve("cluster"));
    Path launcher = new Releases(top).installOneThatSpeaksUpTo(5).resolve("bin/tallow");
    Programs.run(
        List.of(
            launcher.toString(),
            "cluster",
            "up",
            "--dir=" + cluster.folder(),
            "--port=" + Ports.freeRange(8),
            "--memory=3g",
            "--coordinators=1",
            "--disk=1",
            "--storage=1"));
    cluster.down();
    cluster.run("up");
  }

  private void copyInTheMiddleOfABackup() throws IOException {
    client = cluster.client();
    client.execute(null, "CREATE DATABASE north WITH (regions = 1)");
    client.store("north", "first,k=a v=1 1");
    client.store("north", "second,k=a v=1 1");
    String add = "backup?db=north&incremental=true&folder=" + top.resolve("backups");
    order(add);

    Path stall = stallAt("first");
    order(add + "&wait=0");
    backup =
        client
            .execute(null, "SELECT max(id) FROM system.procedures WHERE type = 'backup'")
            .integer(0, 0);
    awaitCopyOf("first");
    order("procedures/suspend?id=" + backup);
    cluster.blackOut();
    Files.delete(stall);
    Programs.run(List.of("cp", "-a", nodes().toString(), top.resolve("other").toString()));
    cluster.run("up");
  }

  @AfterEach
  void stop() throws IOException {
    cluster.blackOut();
  }

  @Test
  void theCopyLeavesABackupThatTheOriginalHasFinished() throws IOException {
    copyInTheMiddleOfABackup();
    resume();
    assertThat(outcome()).isEqualTo("succeeded");

    changeTurns();
    resume();
    outcome();

    assertThat(restoredValue()).isEqualTo(1);
  }

  @Test
  void theOriginalsBackupGetsNoRowsOfTheCopy() throws IOException {
    copyInTheMiddleOfABackup();
    Path stall = stallAt("second");
    resume();
    awaitCopyOf("second");
    cluster.blackOut();
    Files.delete(stall);

    letTheCopyBackUpItsFirstTable();

    assertThat(outcome()).isEqualTo("succeeded");
    assertThat(restoredValue()).isEqualTo(1);
  }

  /** Both have restarted once, so their flushes give one name to different rows. */
  @Test
  void theCopysObjectsFailNoBackupOfTheOriginal() throws IOException {
    copyInTheMiddleOfABackup();
    client.store("north", "first,k=a v=2 1");
    order("flush?db=north&table=first");

    letTheCopyBackUpItsFirstTable();

    resume();
    assertThat(outcome()).as(about("error")).isEqualTo("succeeded");
    order("backup?db=north&incremental=true&keep=1&folder=" + top.resolve("backups"));
    assertThat(restoredValue()).isEqualTo(2);
  }

  /** Its backup then waits for a table that is being made again. */
  private void letTheCopyBackUpItsFirstTable() throws IOException {
    Files.writeString(top.resolve("other/coordinator-1/place"), "another machine");
    changeTurns();
    client.store("north", "first,k=a v=999 1");
    client.execute("north", "DROP TABLE \"second\"");
    order("steps/hold?step=commit");
    client.sql("north", "CREATE TABLE \"second\" (time TIMESTAMP, k TEXT, PRIMARY KEY (k, time))");
    String held = "SELECT id FROM system.procedures WHERE waiting_for LIKE '%held%'";
    Pause.until("the hold", LIMIT, () -> client.execute(null, held).size() > 0);
    resume();
    awaitCopyOf("second");
    changeTurns();
  }

  /** The original will give the same names to other objects. */
  @Test
  void theCopyAddsNoObjectsOnceTheOriginalHasFinished() throws IOException {
    copyInTheMiddleOfABackup();
    resume();
    assertThat(outcome()).isEqualTo("succeeded");
    List<Path> before = objects();
    Files.writeString(top.resolve("other/coordinator-1/place"), "another machine");
    changeTurns();
    client.store("north", "first,k=a v=999 1");

    resume();

    assertThat(outcome()).isNotEqualTo("succeeded");
    assertThat(about("error")).contains("another backup was added");
    assertThat(objects()).isEqualTo(before);
  }

  private List<Path> objects() throws IOException {
    try (Stream<Path> files = Files.walk(top.resolve("backups/data/regions"))) {
      return files.sorted().toList();
    }
  }

  /** A backup reads each object that the folder has, and waits for ever for a pipe. */
  private Path stallAt(String table) throws IOException {
    String query = "SELECT region_id FROM system.regions WHERE table_name = '" + table + "'";
    Path objects = top.resolve("backups/data/regions/" + client.execute(null, query).integer(0, 0));
    try (Stream<Path> files = Files.list(objects)) {
      Path object = files.findFirst().orElseThrow();
      Files.delete(object);
      Programs.run(List.of("mkfifo", object.toString()));
      return object;
    }
  }

  private void resume() throws IOException {
    order("procedures/resume?id=" + backup);
  }

  private void changeTurns() throws IOException {
    cluster.blackOut();
    Files.move(nodes(), top.resolve("stopped"));
    Files.move(top.resolve("other"), nodes());
    Files.move(top.resolve("stopped"), top.resolve("other"));
    cluster.run("up");
  }

  private Path nodes() {
    return cluster.folder().resolve("nodes");
  }

  private void awaitCopyOf(String table) throws IOException {
    Pause.until("the copy of " + table, LIMIT, () -> about("waiting_for").contains(table));
  }

  private String outcome() throws IOException {
    Pause.until("its end", LIMIT, () -> !List.of("queued", "running").contains(about("state")));
    return about("state");
  }

  private String about(String column) throws IOException {
    String query =
        "SELECT coalesce(" + column + ", '') FROM system.procedures WHERE id = " + backup;
    return client.execute(null, query).text(0, 0);
  }

  private double restoredValue() throws IOException {
    order("restore?db=restored&folder=" + top.resolve("backups"));
    return client.execute("restored", "SELECT v FROM \"first\"").real(0, 0);
  }

  private void order(String order) throws IOException {
    TallowClient.retrying(() -> client.post("/admin/" + order, new byte[0])).orThrow();
  }
}
