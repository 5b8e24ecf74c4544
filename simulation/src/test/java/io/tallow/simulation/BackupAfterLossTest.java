package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.Archived;
import io.tallow.wire.Operation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** After an accepted loss, a backup holds what queries show, though the logs may hold more. */
final class BackupAfterLossTest extends SqlStage {
  @TempDir Path folder;

  BackupAfterLossTest() {
    super(new Stage(1, Duration.ofMinutes(3), SimulatedCluster::keepOneCoordinator));
    run(
        "CREATE TABLE idle (id BIGINT PRIMARY KEY)",
        "CREATE TABLE farms (id INTEGER PRIMARY KEY, name TEXT UNIQUE, mw BIGINT)",
        "INSERT INTO farms VALUES (1, 'north', 10), (2, 'south', 10)");
  }

  @Test
  void itsLogsUndoNoCorrection() throws IOException {
    loseTheRecordOfCorrections();

    restoreAfter(startBackup());

    assertThat(rows("SELECT * FROM copy.farms ORDER BY id"))
        .hasToString("[[2, south, 20], [3, north, 30]]");
  }

  @Test
  void itWaitsForARefusedTableUntilThatIsEmptied() throws IOException {
    stage.cluster.omitFlushMarks();
    loseTheRecordOfCorrections();
    assertThat(stage.await(client.sql(DATABASE, "SELECT * FROM farms")).error())
        .contains("could not prove");
    long backup = startBackup();
    stage.world.runFor(Duration.ofSeconds(30));
    assertThat(stage.ledger().result(backup)).isNull();

    run("TRUNCATE farms");

    restoreAfter(backup);
    assertThat(count("copy.farms")).isZero();
  }

  @Test
  void anArchiveBeginsANewHistoryAndKeepsWhatWasLost() throws IOException {
    var archive = StageArchive.start(stage, folder);
    String before = archive.history();
    Runnable loseLaterEntries = stage.consensus.rollBackLater();
    run(
        "CREATE TABLE lost (id BIGINT PRIMARY KEY)",
        "INSERT INTO lost VALUES (1)",
        "DELETE FROM farms WHERE id = 1");
    archive.awaitRound();
    stage.acceptLoss(stage.leader(), loseLaterEntries);
    stage.world.runFor(Duration.ofSeconds(15));
    run("INSERT INTO farms VALUES (3, 'north', 30)");
    stage.world.runFor(Duration.ofMinutes(4));
    assertThat(archive.report().otherClaims()).containsExactly(before);
    archive.restore("copy", DATABASE, archive.latest(), null);
    assertThat(rows("SELECT id FROM copy.farms ORDER BY id")).hasToString("[[2], [3]]");
    archive.restore("former", DATABASE, new Archived.Wish(before, null, 0), null);
    assertThat(count("former.lost")).isEqualTo(1);
  }

  @Test
  void aRefusedTableHoldsUpOnlyTheRestoreOfItsOwnDatabaseFromAnArchive() throws IOException {
    stage.cluster.omitFlushMarks();
    var archive = StageArchive.start(stage, folder);
    loseTheRecordOfCorrections();
    stage.world.runFor(Duration.ofMinutes(4));
    assertThat(archive.report().lagMillis()).isLessThan(15_000);
    assertThat(archive.tryRestore("copy", DATABASE, archive.latest(), null))
        .contains("\"farms\" had yet to recover");
    archive.restore("other", Stage.DATABASE, archive.latest(), null);
  }

  private void loseTheRecordOfCorrections() throws IOException {
    Runnable loseLaterEntries = stage.consensus.rollBackLater();
    run(
        "DELETE FROM farms WHERE id = 1",
        "UPDATE farms SET mw = 20 WHERE id = 2",
        "INSERT INTO farms VALUES (3, 'north', 30)");
    stage.world.runFor(Duration.ofSeconds(5));
    stage.acceptLoss(stage.leader(), loseLaterEntries);
    stage.world.runFor(Duration.ofSeconds(15));
  }

  private long startBackup() {
    return stage.await(stage.start(new Operation.Backup(DATABASE, folder.toString()))).id();
  }

  private void restoreAfter(long backup) {
    awaitUpkeep();
    stage.until("the backup", () -> stage.ledger().result(backup) != null);
    assertThat(stage.ledger().result(backup).failure()).isNull();
    assertThat(stage.run(new Operation.Restore("copy", folder.toString(), null)).failure())
        .isNull();
  }
}
