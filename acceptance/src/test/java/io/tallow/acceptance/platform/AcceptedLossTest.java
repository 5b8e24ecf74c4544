package io.tallow.acceptance.platform;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tallow.check.cluster.LocalCluster;
import io.tallow.client.Folders;
import io.tallow.client.Pause;
import io.tallow.client.Ports;
import io.tallow.client.Programs;
import io.tallow.client.TallowClient;
import io.tallow.coordinator.procedures.SplitNote;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lone coordinator goes on from an older folder, while storage nodes and gateways run on. */
@Timeout(400)
@Execution(ExecutionMode.CONCURRENT) // Each has a cluster of its own, and mostly waits.
class AcceptedLossTest {
  private static final Duration LIMIT = Duration.ofMinutes(2);
  private static final Path THIS_BUILD = Path.of(System.getProperty("tallow.launcher"));

  @TempDir Path top;
  private LocalCluster cluster;
  private TallowClient client;

  @BeforeEach
  void attach() {
    cluster = LocalCluster.attach(top.resolve("cluster"));
  }

  @AfterEach
  void stop() throws Exception {
    cluster.blackOut();
  }

  @Test
  void aNewDatabaseHasItsOwnRowsAndNoneOfALostOne() throws Exception {
    found(THIS_BUILD);
    copyTheFolder();
    client.execute(null, "CREATE DATABASE north");
    client.store("north", "t,k=north v=1 1");
    goOnFromTheCopy();

    client.store("south", "t,k=south v=2 2");
    assertOnlyItsOwnRow();
    cluster.down();
    cluster.run("up");
    assertOnlyItsOwnRow();
  }

  @Test
  void aRefusedCoordinatorGoesOnOnceItsFileIsRenamed() throws Exception {
    found(THIS_BUILD);
    copyTheFolder();
    client.execute(null, "CREATE DATABASE north");
    client.store("north", "t,k=north v=1 1");
    Pause.sleep(Duration.ofSeconds(4));
    putTheCopyBack();
    Files.delete(own().resolve("accept-loss"));
    var _ = catchThrowable(() -> cluster.restart("coordinator-1"));
    Pause.until("the refusal", LIMIT, () -> Files.exists(own().resolve("outdated")));

    cluster.blackOut();
    Files.move(own().resolve("outdated"), own().resolve("accept-loss"));
    cluster.run("up");

    client.execute(null, "CREATE DATABASE south");
    client.store("south", "t,k=south v=2 2");
    assertOnlyItsOwnRow();
    assertThat(own().resolve("accept-loss")).doesNotExist();
  }

  @Test
  void aNewFlushIsNotTakenForALostOne() throws Exception {
    found(THIS_BUILD);
    assertANewFlushOutlivesLostOnes(1);
  }

  @Test
  void norIsItInTheMiddleOfAnUpgrade() throws Exception {
    foundAtVersionFive();
    assertThat(cluster.run("version")).contains("runs at version 5");

    // Leases whose ids are used again get fenced, which by itself uses up an epoch or two.
    assertANewFlushOutlivesLostOnes(4);
    assertThat(cluster.run("version")).contains("runs at version 7");
  }

  @Test
  void aLossIsNotAcceptedWhileADiskNodeRunsOn() throws Exception {
    foundWithOneRegion();
    copyTheFolder();
    putTheCopyBack();

    var _ = catchThrowable(() -> cluster.restart("coordinator-1"));
    Pause.until("its exit", LIMIT, () -> !cluster.isAlive("coordinator-1"));
    assertThat(cluster.folder().resolve("logs/coordinator-1.log"))
        .content()
        .contains("the loss is not accepted", "disk-1");

    cluster.kill("disk-1");
    cluster.up();
    assertTheFortyRows();
    assertThat(own().resolve("accept-loss")).doesNotExist();
  }

  @Test
  void aNewColumnShowsNoCellsOfALostOne() throws Exception {
    found(THIS_BUILD);
    client.execute(null, "CREATE DATABASE north");
    client.store("north", "t,k=a v=1 1");
    copyTheFolder();
    client.store("north", "t,k=a lost=7 1");
    goOnFromTheCopy();

    client.store("north", "t,k=b added=2 2");
    String cells = "SELECT k, added FROM t ORDER BY k";
    assertThat(client.execute("north", cells).rows()).hasToString("[[a, null], [b, 2.0]]");
    TallowClient.retrying(() -> client.post("/admin/compact?db=north", new byte[0])).orThrow();
    cluster.down();
    cluster.run("up");
    assertThat(client.execute("north", cells).rows()).hasToString("[[a, null], [b, 2.0]]");
  }

  @Test
  void theRowsOfALostTagDoNotRepeatAKey() throws Exception {
    found(THIS_BUILD);
    client.execute(null, "CREATE DATABASE north");
    client.store("north", "t,k=a v=1 1");
    copyTheFolder();
    storeAndFlush("t,k=a,lost=flushed v=2 1");
    client.store("north", "t,k=a,lost=logged v=4 2");
    goOnFromTheCopy();

    assertThat(client.execute("north", "SELECT k, v FROM t").rows()).hasToString("[[a, 1.0]]");
    String last = "SELECT DISTINCT ON (k) k, v FROM t ORDER BY k, time DESC";
    assertThat(client.execute("north", last).rows()).hasToString("[[a, 1.0]]");
    client.store("north", "t,k=a,added=x v=8 3");
    assertThat(countAndSum()).isEqualTo("[[2, 9.0]]");
    assertThat(client.execute("north", last).rows()).hasToString("[[a, 8.0]]");
  }

  @Test
  void tablesKeepTheirRowsThoughTheirLogsAndManifestsAreGone() throws Exception {
    found(THIS_BUILD);
    client.execute(null, "CREATE DATABASE north");
    storeAndFlush("flushed,k=a v=1 1");
    client.store("north", "logged,k=a v=2 1");
    copyTheFolder();
    cluster.down();
    cluster.run("up");
    storeAndFlush("flushed,k=b v=4 1");
    TallowClient.retrying(() -> client.post("/admin/compact?db=north", new byte[0])).orThrow();
    goOnFromTheCopy();

    String sums = "SELECT (SELECT sum(v) FROM flushed), (SELECT sum(v) FROM logged)";
    assertThat(client.execute("north", sums).rows()).hasToString("[[5.0, 2.0]]");
    storeAndFlush("flushed,k=c v=8 1");
    cluster.down();
    cluster.run("up");
    assertThat(client.execute("north", sums).rows()).hasToString("[[13.0, 2.0]]");
  }

  @Test
  void aLogIsReplayedFromWhereLostChangesTrimmedIt() throws Exception {
    found(THIS_BUILD, "--flush-age=6s");
    client.execute(null, "CREATE DATABASE north");
    client.store("north", "t,k=a v=1 1");
    copyTheFolder();
    storeAndFlush("t,k=b v=2 1");
    // A log is trimmed every twelfth of that age, and the disk node hears of it within 2 s.
    Pause.sleep(Duration.ofSeconds(8));
    client.store("north", "t,k=c v=4 1");
    goOnFromTheCopy();

    assertThat(client.execute("north", "SELECT sum(v) FROM t").real(0, 0)).isEqualTo(7);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theOldLogDoesNotUndoALaterCorrection(boolean underAnotherOwner) throws Exception {
    found(THIS_BUILD);
    client.execute(null, "CREATE DATABASE north WITH (regions = 1)");
    // This table keeps the log from being trimmed.
    client.store("north", "unflushed v=1 1");
    client.store("north", "t,k=first v=1 1");
    copyTheFolder();
    client.store("north", "t,k=deleted v=2 1");
    // The region forgets that batch's id, and remembers the next one's.
    Pause.sleep(Duration.ofSeconds(5));
    client.store("north", "t,k=updated v=4 1");
    if (underAnotherOwner) {
      cluster.kill("storage-1");
      cluster.restart("storage-1");
    }
    client.execute("north", "DELETE FROM t WHERE k = 'deleted'");
    client.execute("north", "UPDATE t SET v = 8 WHERE k = 'updated'");
    client.store("north", "t,k=logged v=16 1");
    if (underAnotherOwner) {
      order("/admin/flush?db=north&table=t");
    }
    goOnFromTheCopy();

    assertThat(countAndSum()).isEqualTo("[[3, 25.0]]");
    client.store("north", "t,k=later v=32 1");
    cluster.kill("storage-1");
    cluster.restart("storage-1");
    assertThat(countAndSum()).isEqualTo("[[4, 57.0]]");
  }

  @Test
  void norDoesItIfAFailoverEndsBeforeTheDisksAreSurveyed() throws Exception {
    foundWithOneRegion();
    cluster.run("up", "--storage=2");
    copyTheFolder();
    client.store("north", "t,k=deleted v=2 1");
    client.execute("north", "DELETE FROM t WHERE k = 'deleted'");
    client.store("north", "t,k=logged v=4 1");
    String owner = client.execute(null, "SELECT node FROM system.regions").text(0, 0);
    cluster.pause("coordinator-1");
    cluster.kill(owner);
    goOnFromTheCopy();

    assertThat(countAndSum()).isEqualTo("[[41, 44.0]]");
  }

  @Test
  void aSerialColumnRepeatsNoValueOfASurvivingOrDeletedRow() throws Exception {
    found(THIS_BUILD);
    client.execute(null, "CREATE DATABASE north");
    client.execute("north", "CREATE TABLE small (id SMALLSERIAL PRIMARY KEY, name TEXT)");
    client.execute("north", "CREATE TABLE far (name TEXT PRIMARY KEY, id SERIAL)");
    copyTheFolder();
    client.execute("north", "INSERT INTO small (name) VALUES ('a'), ('b'), ('gone')");
    client.execute("north", "DELETE FROM small WHERE name = 'gone'");
    client.execute("north", "INSERT INTO far (id, name) VALUES (5000000, 'a')");
    goOnFromTheCopy();

    assertThatThrownBy(() -> client.execute("north", "INSERT INTO small (name) VALUES ('c')"))
        .hasMessageContaining("RESTART WITH");
    assertThatThrownBy(() -> client.execute("north", "ALTER TABLE far ALTER id RESTART WITH 9"))
        .hasMessageContaining("above 5000000");
    client.execute("north", "ALTER TABLE small ALTER id RESTART WITH 100");
    client.execute("north", "ALTER TABLE far ALTER id RESTART WITH 5000001");
    client.execute("north", "INSERT INTO small (name) VALUES ('c')");
    client.execute("north", "INSERT INTO far (name) VALUES ('b') ON CONFLICT DO NOTHING");
    assertThat(client.execute("north", "SELECT id, name FROM small ORDER BY id").rows())
        .hasToString("[[1, a], [2, b], [100, c]]");
    assertThat(client.execute("north", "SELECT id FROM far ORDER BY name").rows())
        .hasToString("[[5000000], [5000001]]");
  }

  @Test
  void aTableThatWasOnlySplitKeepsItsRows() throws Exception {
    long parent = foundWithOneRegion();
    copyTheFolder();
    split(parent);
    awaitDeletion(parent);
    goOnFromTheCopy();

    assertThat(countAndSum()).isEqualTo("[[40, 40.0]]");
  }

  @Test
  void soDoesOneThatWasSplitAgainAndWrittenTo() throws Exception {
    long parent = foundWithOneRegion();
    copyTheFolder();
    split(parent);
    storeAndFlush(rows(50, 2));
    split(regionIds().getFirst());
    storeAndFlush("t,k=late v=7 1");
    goOnFromTheCopy();

    assertThat(countAndSum()).isEqualTo("[[51, 107.0]]");
    assertThat(regionIds()).hasSize(3);
    storeAndFlush(rows(40, 1));
    cluster.down();
    cluster.run("up");
    assertThat(countAndSum()).isEqualTo("[[51, 67.0]]");
  }

  @Test
  void andOneWhoseSplitHadBegun() throws Exception {
    copyTheFolderInTheMiddleOfASplit(foundWithOneRegion());
    goOnFromTheCopy();
    awaitSplit("state <> 'running'");

    assertThat(countAndSum()).isEqualTo("[[40, 40.0]]");
  }

  @Test
  void childrenWithoutNotesStayForAFolderThatKnowsThem() throws Exception {
    long parent = foundWithOneRegion();
    copyTheFolder();
    split(parent);
    List<Long> children = regionIds();
    awaitDeletion(parent);
    cluster.kill("disk-1");
    for (long child : children) {
      Files.deleteIfExists(objectsOf(child).resolve(SplitNote.NAME.epoch() + "-0"));
    }
    cluster.restart("disk-1");
    Path latest = top.resolve("latest");
    copyTheFolderTo(latest);
    goOnFromTheCopy();
    awaitARoundOfDeletions();
    assertRefused();

    Files.move(latest, top.resolve("older"));
    goOnFromTheCopy();
    assertThat(countAndSum()).isEqualTo("[[40, 40.0]]");
  }

  @Test
  void aTableThatWasSplitAtVersionFiveKeepsItsRows() throws Exception {
    foundAtVersionFive();
    copyAndSplit(fillOneRegion());

    goOnFromTheCopy();

    assertTheFortyRows();
  }

  /** Nothing on the disks names the children's table. */
  @Test
  void oneThatWasSplitWithoutNotesIsRefused() throws Exception {
    copyAndSplit(foundWithOneRegion());
    removeTheNotes();

    goOnFromTheCopy();

    assertRefused();
  }

  /** The disks then look as they do in the test above. */
  @Test
  void theChildrenOfAnotherTenantsTableAreNotTakenForIts() throws Exception {
    long purged = foundWithOneRegion();
    copyTheFolder();
    client.execute("north", "DROP TABLE t PURGE");
    client.execute(null, "CREATE DATABASE west WITH (regions = 1)");
    client.store("west", rows(40, 1));
    long parent = regionOf("west");
    split(parent);
    awaitDeletion(purged);
    awaitDeletion(parent);
    removeTheNotes();

    goOnFromTheCopy();

    assertRefused();
  }

  private void copyAndSplit(long parent) throws Exception {
    copyTheFolder();
    split(parent);
    awaitDeletion(parent);
  }

  private void assertRefused() throws IOException {
    Pause.until(
        "a refusal", LIMIT, () -> client.sql("north", "SELECT count(*) FROM t").status() != 503);
    assertThatThrownBy(() -> client.execute("north", "SELECT count(*) FROM t"))
        .hasMessageContaining("could not prove");
  }

  /** Earlier releases wrote none before cluster version 4. */
  private void removeTheNotes() throws IOException {
    try (Stream<Path> folders = Files.list(objectsOf(0).getParent())) {
      for (Path folder : folders.toList()) {
        Files.deleteIfExists(folder.resolve("999999999999999999-0"));
      }
    }
    cluster.run("restart", "disk-1");
  }

  @Test
  @EnabledIfEnvironmentVariable(named = "TALLOW_V3", matches = ".+")
  void oneThatAnEarlierReleaseSplitBeforeItsFirstFlushDoesNotPassForEmpty() throws Exception {
    Path earlier = Path.of(System.getenv("TALLOW_V3"));
    found(earlier, "--flush-age=6s");
    client.execute(null, "CREATE DATABASE north WITH (regions = 1)");
    client.store("north", rows(40, 1));
    copyTheFolderOf(earlier);
    long parent = regionIds().getFirst();
    split(parent);
    // Long enough for the log to be trimmed.
    Pause.sleep(Duration.ofSeconds(4));
    awaitDeletion(parent);
    upgradeFromTheCopy();

    assertRefused();
    client.execute("north", "TRUNCATE TABLE t");
    client.store("north", rows(40, 1));
    assertTheFortyRows();
  }

  /** Its manifests do not say that the field has come to store NULL as a reserved value. */
  @Test
  @EnabledIfEnvironmentVariable(named = "TALLOW_V5", matches = ".+")
  void onlyTablesThatAnEarlierReleaseHasFlushedSinceAreRefused() throws Exception {
    Path earlier = Path.of(System.getenv("TALLOW_V5"));
    found(earlier);
    fillOneRegion();
    storeAndFlush("kept,k=a v=1 1");
    copyTheFolderOf(earlier);
    client.store("north", "kept,k=b v=2 1");
    client.execute("north", "ALTER TABLE t ALTER v SET DEFAULT 192");
    client.execute("north", "UPDATE t SET v = NULL");
    upgradeFromTheCopy();

    assertRefused();
    assertThat(client.execute("north", "SELECT sum(v) FROM kept").real(0, 0)).isEqualTo(3);
  }

  private void copyTheFolderOf(Path release) throws Exception {
    cluster.kill("coordinator-1");
    Programs.run(List.of("cp", "-r", own().toString(), top.resolve("older").toString()));
    Programs.run(
        List.of(
            release.toString(),
            "cluster",
            "restart",
            "coordinator-1",
            "--dir=" + cluster.folder()));
  }

  private void upgradeFromTheCopy() throws Exception {
    cluster.blackOut();
    putTheCopyBack();
    assertThatThrownBy(cluster::up).hasMessageContaining("north.t").hasMessageContaining("backup");
  }

  @Test
  void aTableThatWasUndroppedAndSplitKeepsItsRows() throws Exception {
    long parent = foundWithOneRegion();
    copyTheFolder();
    client.execute("north", "DROP TABLE t");
    client.execute("north", "UNDROP TABLE t");
    split(parent);
    awaitDeletion(parent);
    goOnFromTheCopy();

    assertTheFortyRows();
  }

  @Test
  void soDoesOneThatWasSplitTwiceAfterItsTruncationWasUndone() throws Exception {
    long parent = foundWithOneRegion();
    copyTheFolder();
    client.execute("north", "TRUNCATE TABLE t");
    client.execute("north", "UNDROP TABLE t");
    split(parent);
    long child = regionIds().getFirst();
    split(child);
    client.execute("north", "TRUNCATE TABLE t");
    storeAndFlush(rows(60, 2));
    split(regionIds().getFirst());
    awaitDeletion(parent);
    awaitDeletion(child);
    goOnFromTheCopy();

    assertTheFortyRows();
  }

  @Test
  void aDroppedTableCanBeBroughtBackASecondTime() throws Exception {
    long parent = foundWithOneRegion();
    storeAndFlush("rewritten,k=a v=1 1");
    client.execute("north", "DROP TABLE t");
    client.execute("north", "DROP TABLE rewritten");
    String parked = "SELECT * FROM system.dropped_tables WHERE bytes IS NOT NULL";
    Pause.until("parking", LIMIT, () -> client.execute("north", parked).size() == 2);
    copyTheFolder();
    client.execute("north", "UNDROP TABLE t");
    client.execute("north", "UNDROP TABLE rewritten");
    split(parent);
    storeAndFlush("rewritten,k=b v=2 1");
    order("/admin/compact?db=north");
    awaitDeletion(parent);
    goOnFromTheCopy();

    for (String table : List.of("t", "rewritten")) {
      client.sql("north", "UNDROP TABLE " + table);
    }
    assertTheFortyRows();
    assertThat(client.execute("north", "SELECT sum(v) FROM rewritten").real(0, 0)).isEqualTo(3);
    storeAndFlush(rows(50, 2));
    cluster.down();
    cluster.run("up");
    assertThat(countAndSum()).isEqualTo("[[50, 100.0]]");
  }

  @Test
  void anEmptyTableIsNotTakenForOneThatWasSplit() throws Exception {
    found(THIS_BUILD);
    client.execute(null, "CREATE DATABASE north WITH (regions = 2)");
    client.execute(
        "north", "CREATE TABLE t (time TIMESTAMP, k TEXT, v DOUBLE, PRIMARY KEY (k, time))");
    copyTheFolder();
    storeAndFlush(rows(40, 1).replace("t,", "lost,"));
    cluster.down();
    cluster.run("up");
    goOnFromTheCopy();

    assertThat(client.sql("north", "SELECT count(*) FROM t").succeeded()).isTrue();
  }

  @Test
  void childrenWithoutNotesStayThoughTheirSplitRollsBack() throws Exception {
    found(THIS_BUILD);
    copyTheFolderInTheMiddleOfASplit(fillOneRegion());
    long child = regionOf("north");
    removeTheNotes();
    // The split then waits for the owner, and rolls back only after the salvage.
    cluster.pause("storage-1");
    goOnFromTheCopy();
    cluster.resume("storage-1");
    awaitSplit("state <> 'running'");

    awaitARoundOfDeletions();
    assertThat(objectsOf(child)).exists();
  }

  @Test
  void foldersWithoutNotesStayUntilTheLastUnreadableTableGoes() throws Exception {
    found(THIS_BUILD);
    List<String> databases = List.of("first", "second", "third", "last");
    for (String database : databases) {
      client.execute(null, "CREATE DATABASE " + database + " WITH (regions = 1)");
      client.store(database, rows(40, 1));
      order("/admin/flush?db=" + database);
    }
    copyTheFolder();
    long parent = 0;
    for (String database : databases) {
      parent = regionOf(database);
      split(parent);
    }
    long child = regionOf("last");
    awaitDeletion(parent);
    removeTheNotes();
    goOnFromTheCopy();

    client.execute("first", "DROP TABLE t");
    client.execute("second", "TRUNCATE TABLE t");
    client.execute(null, "DROP DATABASE third");
    cluster.kill("coordinator-1");
    cluster.restart("coordinator-1");
    awaitARoundOfDeletions();
    assertThat(objectsOf(child)).exists();
    assertThat(client.execute("second", "SELECT count(*) FROM t").integer(0, 0)).isZero();
    client.execute("last", "DROP TABLE t");
    awaitDeletion(child);
  }

  private void copyTheFolderInTheMiddleOfASplit(long parent) throws Exception {
    cluster.pause("disk-1");
    client.post("/admin/regions/split?wait=0&region=" + parent, new byte[0]);
    awaitSplit("step = 'hand_down' OR state <> 'running'");
    cluster.kill("coordinator-1");
    cluster.resume("disk-1");
    copyTheFolder();
    awaitSplit("state <> 'running'");
    // On a slow machine it has given up on the disk.
    if (regionIds().contains(parent)) {
      split(parent);
    }
    awaitDeletion(parent);
  }

  /** The round that deletes a new table's objects takes all others that are not wanted. */
  private void awaitARoundOfDeletions() throws IOException {
    client.store("south", rows(400, 1));
    order("/admin/flush?db=south");
    long dropped = regionOf("south");
    assertThat(objectsOf(dropped)).exists();
    client.execute("south", "DROP TABLE t PURGE");
    awaitDeletion(dropped);
  }

  private long regionOf(String database) throws IOException {
    String query =
        "SELECT max(region_id) FROM system.regions WHERE database = '%s' AND table_name = 't'"
            .formatted(database);
    return client.execute(null, query).integer(0, 0);
  }

  private void foundAtVersionFive() throws Exception {
    found(new Releases(top).installOneThatSpeaksUpTo(5).resolve("bin/tallow"));
    cluster.down();
    cluster.run("up");
  }

  private void assertTheFortyRows() throws IOException {
    assertThat(client.sql("north", "SELECT count(*) FROM t").succeeded()).as("readable").isTrue();
    assertThat(countAndSum()).isEqualTo("[[40, 40.0]]");
  }

  private long foundWithOneRegion() throws IOException {
    found(THIS_BUILD);
    return fillOneRegion();
  }

  private long fillOneRegion() throws IOException {
    client.execute(null, "CREATE DATABASE north WITH (regions = 1)");
    storeAndFlush(rows(40, 1));
    return regionIds().getFirst();
  }

  private static String rows(int count, int value) {
    return IntStream.range(0, count)
        .mapToObj(i -> "t,k=k%d v=%d 1".formatted(i, value))
        .collect(Collectors.joining("\n"));
  }

  private List<Long> regionIds() throws IOException {
    var ids = client.execute(null, "SELECT region_id FROM system.regions WHERE database = 'north'");
    return IntStream.range(0, ids.size()).mapToObj(row -> ids.integer(row, 0)).toList();
  }

  private void split(long region) throws IOException {
    order("/admin/regions/split?region=" + region);
  }

  private void awaitSplit(String condition) throws IOException {
    String query =
        "SELECT id FROM system.procedures WHERE type = 'split_region' AND (" + condition + ")";
    Pause.until(condition, LIMIT, () -> client.execute(null, query).size() > 0);
  }

  private void order(String path) throws IOException {
    TallowClient.retrying(() -> client.post(path, new byte[0])).orThrow();
  }

  private Path objectsOf(long region) {
    return cluster.folder().resolve("nodes/disk-1/objects/" + region);
  }

  private void awaitDeletion(long region) throws IOException {
    Pause.until("a region's objects to go", LIMIT, () -> Files.notExists(objectsOf(region)));
  }

  private String countAndSum() throws IOException {
    return client.execute("north", "SELECT count(*), sum(v) FROM t").rows().toString();
  }

  private void found(Path launcher, String... options) throws IOException {
    String port = "--port=" + Ports.freeRange(8);
    var command =
        new ArrayList<>(
            List.of(launcher.toString(), "cluster", "up", "--dir=" + cluster.folder(), port));
    command.addAll(List.of("--memory=3g", "--coordinators=1", "--disk=1", "--storage=1"));
    command.addAll(List.of(options));
    Programs.run(command);
    client = cluster.client();
  }

  private void assertANewFlushOutlivesLostOnes(int epochs) throws Exception {
    client.execute(null, "CREATE DATABASE north");
    client.execute(
        "north",
        "CREATE TABLE t (time TIMESTAMP, k TEXT, v DOUBLE, PRIMARY KEY (k, time))"
            + " WITH (regions = 1)");
    copyTheFolder();
    for (int i = 0; i < epochs; i++) {
      cluster.down();
      cluster.run("up");
      storeAndFlush("t,k=old v=1 1");
    }
    goOnFromTheCopy();

    storeAndFlush("t,k=new v=2 2");
    cluster.down();
    cluster.run("up");
    assertThat(client.execute("north", "SELECT count(*) FROM t WHERE k = 'new'").integer(0, 0))
        .isEqualTo(1);
  }

  private void copyTheFolder() throws Exception {
    copyTheFolderTo(top.resolve("older"));
  }

  private void copyTheFolderTo(Path copy) throws Exception {
    cluster.kill("coordinator-1");
    Programs.run(List.of("cp", "-r", own().toString(), copy.toString()));
    cluster.restart("coordinator-1");
  }

  /** Ends once the coordinator has made a database "south". */
  private void goOnFromTheCopy() throws Exception {
    // Two of the periods in which the disk node renews its stamp.
    Pause.sleep(Duration.ofSeconds(4));
    cluster.kill("disk-1");
    putTheCopyBack();
    cluster.restart("coordinator-1");
    cluster.restart("disk-1");
    Pause.until(
        "a new database",
        LIMIT,
        () -> client.sql(null, "CREATE DATABASE IF NOT EXISTS south").succeeded());
  }

  private void putTheCopyBack() throws IOException {
    cluster.kill("coordinator-1");
    Folders.delete(own());
    Files.move(top.resolve("older"), own());
    Files.createFile(own().resolve("accept-loss"));
  }

  private Path own() {
    return cluster.folder().resolve("nodes/coordinator-1");
  }

  private void storeAndFlush(String line) throws IOException {
    client.store("north", line);
    TallowClient.retrying(() -> client.post("/admin/flush?db=north", new byte[0])).orThrow();
  }

  private void assertOnlyItsOwnRow() throws IOException {
    assertThat(client.execute("south", "SELECT sum(v) FROM t").real(0, 0)).isEqualTo(2);
    assertThat(client.sql("north", "SELECT * FROM t").succeeded()).isFalse();
  }
}
