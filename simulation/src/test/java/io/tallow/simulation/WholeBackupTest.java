package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.procedures.Backup;
import io.tallow.model.version.VersionRange;
import io.tallow.simulation.TextClient.Answer;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.Operation;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup that succeeds restores every row and constraint, or its restore is refused at once. */
@ParameterizedClass
@ValueSource(ints = {5, 6})
final class WholeBackupTest {
  private static final String DATABASE = "south";

  private final Stage stage;
  private final TextClient client;

  WholeBackupTest(int version) {
    stage =
        new Stage(
            1,
            Duration.ofMinutes(5),
            cluster ->
                cluster.install(
                    cluster.machines(Role.COORDINATOR).getLast(), new VersionRange(5, version)));
    client = new TextClient(stage.world, stage.cluster);
  }

  @TempDir Path folder;

  @BeforeEach
  void createDatabase() {
    stage.stopLoad();
    sql("CREATE DATABASE south WITH (regions = 16)");
  }

  /** The rows are not yet flushed, so a checkpoint names their objects itself. */
  @Test
  void restoredRowsOutliveARestartOfEveryNode() {
    sql("CREATE TABLE t (id BIGINT PRIMARY KEY)");
    sql("INSERT INTO t SELECT generate_series(1, 100)");
    restoreAfter(startBackup());

    List<Machine> all = stage.cluster.machines();
    all.forEach(Machine::losePower);
    all.forEach(stage.cluster::bootIfDown);
    stage.world.runFor(Duration.ofSeconds(20));

    assertThat(sql("SELECT count(*) FROM copy.t")).isEqualTo("[[100]]");
  }

  @Test
  void itWaitsForTheRowsOfABlockThatHasCommitted() {
    sql("CREATE TABLE closed (id BIGINT PRIMARY KEY, note TEXT)");
    sql("CREATE TABLE open (id BIGINT PRIMARY KEY, note TEXT)");
    sql("INSERT INTO open VALUES (1, 'moved')");
    List<Machine> disks = stage.cluster.machines(Role.DISK);
    var backup = new CompletableFuture<Long>();
    stage.atCommit(
        () -> stage.isAt("block", "store_rows"),
        () -> {
          disks.forEach(Machine::pause);
          stage.world.schedule(Duration.ofMillis(700), () -> disks.forEach(Machine::resume));
          stage
              .start(new Operation.Backup(DATABASE, folder.toString()))
              .thenAccept(started -> backup.complete(started.id()));
        });

    sql("BEGIN; INSERT INTO closed SELECT * FROM open; TRUNCATE open; COMMIT");

    restoreAfter(stage.await(backup));
    assertThat(sql("SELECT note FROM copy.closed")).isEqualTo("[[moved]]");
    assertThat(sql("SELECT note FROM copy.open")).isEqualTo("[]");
  }

  @Test
  void aUniqueValueThatChangesRowsBetweenTwoRegionsCopiesIsRestoredOnce() {
    sql("CREATE TABLE t (id BIGINT PRIMARY KEY, modem BIGINT UNIQUE) WITH (regions = 64)");
    sql("INSERT INTO t SELECT n, n FROM generate_series(1, 200) n");
    stage.atCommit(
        () ->
            stage.isAt("backup", "copy")
                && !(stage.running("backup").step() instanceof Backup.Copy pass
                    && pass.parts().isEmpty()),
        () -> stage.ask(new AdminRequest.SuspendProcedure(stage.running("backup").id(), true)));
    long backup = startBackup();
    stage.world.runFor(Duration.ofSeconds(5));

    sql("INSERT INTO t SELECT n, 201 - n FROM generate_series(1, 200) n");

    stage.await(stage.ask(new AdminRequest.SuspendProcedure(backup, false)));
    restoreAfter(backup);
    assertThat(sql("SELECT count(DISTINCT modem) FROM copy.t")).isEqualTo("[[200]]");
  }

  @Test
  void aRestoreAsksOnlyOnceAViewsBucketHasExpired() {
    sql("CREATE TABLE t (time TIMESTAMP, k TEXT, n BIGINT, PRIMARY KEY (k, time))");
    sql("INSERT INTO t VALUES (now() - INTERVAL '7170 seconds', 'a', 1)");
    sql(
        "CREATE MATERIALIZED VIEW v WITH (ttl = '2 hours') AS"
            + " SELECT date_bin(INTERVAL '1 second', time) AS time, sum(n) FROM t GROUP BY 1");
    sql("ALTER TABLE t SET (ttl = '1 hour')");
    finish(startBackup());
    stage.world.runFor(Duration.ofSeconds(5));
    assertThat(stage.run(new Operation.Restore("early", folder.toString(), null)).failure())
        .isNull();

    stage.world.runFor(Duration.ofSeconds(40));

    assertThat(
            String.valueOf(
                stage.run(new Operation.Restore("late", folder.toString(), null)).failure()))
        .contains("view \"v\"", "--ttl none");
  }

  @Test
  void aCorrectionThatWasStagedInTheBackupHoldsUpNoWrite() {
    sql(
        "CREATE TABLE t (time TIMESTAMP, k TEXT, n BIGINT NOT NULL, m BIGINT, PRIMARY KEY (k, time))");
    assertThat(stage.await(client.write(DATABASE, "t,k=a n=1i 1")).error()).isEmpty();
    stage.hold("commit", true);
    var update = client.sql(DATABASE, "UPDATE t SET n = 2");
    stage.world.runFor(Duration.ofSeconds(1));
    long backup = startBackup();
    finish(backup);
    assertThat(update).isNotDone();
    stage.hold("commit", false);
    restoreAfter(backup);

    assertThat(stage.await(client.write("copy", "t,k=a m=3i 1")).error()).isEmpty();
    assertThat(sql("SELECT n, m FROM copy.t")).isEqualTo("[[1, 3]]");
  }

  /** Its regions may hold a correction that was staged under the id of any of its ancestors. */
  @Test
  void aRestoredTableGetsAHigherIdThanItsSource() {
    sql("CREATE TABLE wide (k TEXT PRIMARY KEY)");
    sql("DROP TABLE wide PURGE");
    sql("CREATE TABLE t (k TEXT PRIMARY KEY)");
    finish(startBackup());
    Stage other = new Stage(2);

    assertThat(other.run(new Operation.Restore(DATABASE, folder.toString(), null)).failure())
        .isNull();

    assertThat(idOfTableIn(other)).isGreaterThan(idOfTableIn(stage));
    assertThat(other.state().nextId()).isGreaterThan(idOfTableIn(other));
  }

  private static long idOfTableIn(Stage cluster) {
    var catalog = cluster.state().catalog();
    return catalog.findTable(catalog.database(DATABASE).id(), "t").id();
  }

  private long startBackup() {
    return stage.await(stage.start(new Operation.Backup(DATABASE, folder.toString()))).id();
  }

  private void finish(long backup) {
    stage.until("the backup", () -> stage.ledger().result(backup) != null);
    assertThat(stage.ledger().result(backup).failure()).isNull();
  }

  private void restoreAfter(long backup) {
    finish(backup);
    var restore = new Operation.Restore("copy", folder.toString(), Operation.Restore.Ttl.NONE);
    assertThat(stage.run(restore).failure()).isNull();
  }

  private String sql(String statements) {
    Answer answer = client.decide(DATABASE, statements);
    assertThat(answer.error()).as(statements).isEmpty();
    return answer.rows().rows().toString();
  }
}
