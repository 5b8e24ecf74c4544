package io.tallow.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.procedures.Backup;
import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.state.Table;
import io.tallow.model.SchemaChange;
import io.tallow.simulation.TextClient.Answer;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.Operation;
import io.tallow.wire.RegionRequest;
import io.tallow.wire.Request;
import io.tallow.wire.Role;
import io.tallow.wire.Token;
import io.tallow.wire.simulated.Machine;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Tables change their ids, names, regions and columns while a backup by passes copies them. */
final class BackupsUnderChangeTest {
  private static final int SEEDS = Integer.getInteger("tallow.backup.seeds", 12);
  private static final int TABLES = 4;
  private static final String COLUMNS = "(time TIMESTAMP, k TEXT, v BIGINT, PRIMARY KEY (k, time))";

  /**
   * Each leaves the table @ and its view with the rows that they had. # is a name that is free. A
   * backup may take several steps between any two statements.
   */
  private static final List<List<String>> DETOURS =
      List.of(
          List.of(
              "DROP TABLE @ CASCADE", "UNDROP TABLE @", "CREATE VIEW @_view AS SELECT k, v FROM @"),
          List.of("TRUNCATE @", "UNDROP TABLE @"),
          List.of("ALTER TABLE @ RENAME TO #", "ALTER TABLE # RENAME TO @"),
          List.of(
              "CREATE TABLE # " + COLUMNS,
              "INSERT INTO # (time, k, v) SELECT time, k, v FROM @",
              "CREATE OR REPLACE VIEW @_view AS SELECT k, v FROM #",
              "ALTER TABLE @ RENAME TO #_old",
              "ALTER TABLE # RENAME TO @",
              "DROP TABLE #_old PURGE"),
          List.of(
              "ALTER TABLE @ ADD COLUMN # BIGINT",
              "INSERT INTO @ (time, k, #) SELECT time, k, v FROM @",
              "ALTER TABLE @ DROP COLUMN v CASCADE",
              "ALTER TABLE @ RENAME COLUMN # TO v",
              "CREATE VIEW @_view AS SELECT k, v FROM @"),
          List.of("CREATE TABLE # " + COLUMNS, "DROP TABLE #"));

  @TempDir Path folders;

  @Test
  void aBlockThatAddsColumnsInTheLastPassIsWhollyLeftOut() {
    Scene scene = new Scene(-2);
    scene.holdInSecondPass("east");

    scene.sql("ALTER TABLE t3 ADD COLUMN site TEXT; CREATE TABLE sites (site TEXT PRIMARY KEY)");
    scene.finish();

    scene.assertRestoresWhole();
    assertThat(scene.client.decide("copy", "DESCRIBE sites").status()).isEqualTo(404);
    assertThat(scene.sql("DESCRIBE copy.t3")).doesNotContain("site");
  }

  @Test
  void aNewColumnIsInTheBackupOnlyWithTheEarlierOnes() {
    Scene scene = new Scene(-2);
    scene.holdInSecondPass("east");
    scene.suspend(false);
    scene.awaitProgress("last pass, 3 of");
    scene.suspend(true);

    scene.sql("ALTER TABLE t0 ADD COLUMN earlier TEXT");
    scene.sql("ALTER TABLE t3 ADD COLUMN later TEXT");
    scene.finish();

    scene.assertRestoresWhole();
    assertThat(scene.sql("DESCRIBE copy.t3")).doesNotContain("later");
    assertThat(scene.sql("DESCRIBE copy.t0")).doesNotContain("earlier");
  }

  @Test
  void aNewColumnIsInTheBackupOnlyWithAnEarlierDrop() {
    Scene scene = new Scene(-2);
    scene.sql("ALTER TABLE t0 ADD COLUMN earlier TEXT");
    scene.holdInSecondPass("east");

    scene.sql("ALTER TABLE t0 DROP COLUMN earlier");
    scene.sql("ALTER TABLE t3 ADD COLUMN later TEXT");
    scene.sql("INSERT INTO t3 (time, k, later) VALUES ('2020-01-01', 'k1', 'too late')");
    scene.finish();

    scene.assertRestoresWhole();
    assertThat(scene.sql("DESCRIBE copy.t3")).doesNotContain("later");
    assertThat(scene.sql("DESCRIBE copy.t0")).contains("earlier");
    scene.sql("ALTER TABLE copy.t3 ADD COLUMN fresh TEXT");
    assertThat(scene.sql("SELECT count(fresh) FROM copy.t3")).isEqualTo("[[0]]");
  }

  @Test
  void aTagThatIsAddedBeforeItsTablesCopyIsInTheBackup() {
    Scene scene = new Scene(-2);
    scene.holdInSecondPass("east");

    assertThat(scene.stage.await(scene.client.write("east", "t3,k=k1,site=x w=1 1")).error())
        .isEmpty();
    scene.finish();

    scene.halfwayAtTheEnd = "t3";
    scene.assertRestoresWhole();
    assertThat(scene.sql("SELECT k FROM copy.t3 WHERE site = 'x'")).isEqualTo("[[k1]]");
  }

  @Test
  void aNewColumnIsInTheBackupOnlyWithAnEarlierDropThoughEveryPassHasBoth() {
    Scene scene = new Scene(-2);
    scene.sql("ALTER TABLE t0 ADD COLUMN c0 TEXT");
    scene.holdInSecondPass("east");
    scene.suspend(false);
    for (int i = 0; i < 8 && scene.isCopying(); i++) {
      scene.duringPass(
          "ALTER TABLE t0 DROP COLUMN c%d, ADD COLUMN c%d TEXT".formatted(i, i + 1),
          "ALTER TABLE t3 ADD COLUMN c%d TEXT".formatted(i));
    }
    scene.finish();

    scene.assertRestoresWhole();
    for (int i = 0; i < 8; i++) {
      String column = "c" + i;
      assertThat(List.of(scene.sql("DESCRIBE copy.t0"), scene.sql("DESCRIBE copy.t3")))
          .anyMatch(columns -> !columns.contains(column));
    }
  }

  @Test
  void aQueryDoesNotWaitBehindAnInsertThatWaitsForASlowCopy() {
    Scene scene = new Scene(-2);
    Stage stage = scene.stage;
    scene.holdInSecondPass("east");
    scene.sql("INSERT INTO t3 (time, k, v) VALUES (to_timestamp(7), 'z', 1)");
    stage.cluster.machines(Role.STORAGE).forEach(node -> node.slowDisk(Duration.ofSeconds(20)));
    var _ =
        scene.client.sql(
            "east",
            "INSERT INTO t3 (time, k, v) VALUES (to_timestamp(7), 'z', NULL) ON CONFLICT (k, time) DO UPDATE SET v = EXCLUDED.v");
    stage.world.runFor(Duration.ofSeconds(1));
    assertThat(stage.running("correct_rows")).isNotNull();

    assertThat(stage.await(scene.client.sql("east", "SELECT * FROM t3")).error()).isEmpty();
  }

  @Test
  void aNewFieldDoesNotWaitBehindAChangeThatWaitsForASlowCopy() {
    Scene scene = new Scene(-2);
    Stage stage = scene.stage;
    scene.holdInSecondPass("east");
    stage.cluster.machines(Role.STORAGE).forEach(node -> node.slowDisk(Duration.ofSeconds(20)));
    var _ = scene.client.sql("east", "ALTER TABLE t3 SET (ttl = '100 years')");
    stage.until("the change waits", () -> stage.isAt("alter_table", "commit"));

    assertThat(stage.await(scene.client.write("east", "t3,k=a fresh=1")).error()).isEmpty();
  }

  @Test
  void aBackupHoldsEveryTableWhateverBecomesOfItMeanwhile() {
    IntStream.range(0, SEEDS).parallel().forEach(seed -> new Scene(seed).takeRandomDetours());
  }

  @Test
  void aTableThatWasCopiedBeforeItWasFilledIsCopiedAgain() {
    Scene scene = new Scene(-4);
    scene.begin("east");
    scene.sql("CREATE TABLE fresh " + COLUMNS);
    // This one has it go back once more, after it has copied the empty table.
    scene.sql("CREATE TABLE later " + COLUMNS + " WITH (regions = 40)");
    long later = scene.stage.state().catalog().findTable(scene.eastId(), "later").id();
    while (!(scene.stage.running("backup").step() instanceof Backup.Copy copy
        && copy.tableId() == later)) {
      scene.step(1);
    }
    scene.sql("INSERT INTO fresh SELECT time, k, v FROM t0");
    scene.sql("DROP TABLE t0 CASCADE");
    scene.halfwayAtTheEnd = "t0";
    scene.finish();
    scene.assertRestoresWhole();
    assertThat(scene.sql("SELECT count(*) FROM copy.fresh")).isEqualTo("[[8]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"TRUNCATE %s", "DROP TABLE %s PURGE", "ALTER TABLE %s DROP COLUMN v"})
  void rowsThatMoveToATableThatWasCopiedAreInTheBackup(String removal) {
    for (String source : List.of("east.recent", "west.recent")) {
      Scene scene = new Scene(source.startsWith("east") ? -5 : -6);
      scene.sql("CREATE DATABASE west");
      scene.sql("CREATE TABLE east.middle " + COLUMNS);
      scene.sql("CREATE TABLE " + source + " " + COLUMNS);
      scene.sql("INSERT INTO " + source + " VALUES ('2021-01-01', 'moved', 7)");
      long middle = scene.stage.state().catalog().findTable(scene.eastId(), "middle").id();
      scene.begin(source.startsWith("east") ? "east" : null);
      while (!(scene.stage.running("backup").step() instanceof Backup.Copy copy
          && copy.tableId() >= middle)) {
        scene.step(1);
      }
      scene.sql("INSERT INTO t0 SELECT time, k, v FROM " + source);
      scene.sql(removal.formatted(source));
      scene.finish();
      scene.halfwayAtTheEnd = "t0";
      scene.assertRestoresWhole();
      assertThat(scene.sql("SELECT v FROM copy.t0 WHERE k = 'moved'")).isEqualTo("[[7]]");
    }
  }

  /** The backup is never held, so it races with the statements. Each @ is a new name. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO last SELECT * FROM first; TRUNCATE first PURGE;"
            + " INSERT INTO first SELECT * FROM last; TRUNCATE last PURGE",
        "INSERT INTO last SELECT * FROM first; ALTER TABLE first DROP COLUMN v;"
            + " ALTER TABLE first ADD COLUMN v BIGINT; INSERT INTO first SELECT * FROM last;"
            + " ALTER TABLE last DROP COLUMN v; ALTER TABLE last ADD COLUMN v BIGINT",
        "CREATE TABLE @ "
            + COLUMNS
            + "; INSERT INTO @ SELECT * FROM last; DROP TABLE last PURGE;"
            + " ALTER TABLE @ RENAME TO last"
      })
  void rowsThatNeverStopMovingAreInTheBackup(String moves) {
    IntStream.range(0, SEEDS / 3).parallel().forEach(seed -> backUpBeside(moves, seed));
  }

  private void backUpBeside(String moves, int seed) {
    Scene scene = new Scene(seed);
    scene.sql("CREATE TABLE first " + COLUMNS);
    scene.sql("CREATE TABLE wide " + COLUMNS + " WITH (regions = 200)");
    scene.sql("CREATE TABLE last " + COLUMNS);
    scene.sql("INSERT INTO first VALUES ('2021-01-01', 'moved', 7)");
    scene.sql("INSERT INTO last SELECT * FROM first");
    if (!moves.contains("first")) {
      scene.sql("TRUNCATE first PURGE");
    }
    scene.begin("east");
    scene.suspend(false);
    for (int round = 0; scene.isRunning(); round++) {
      assertThat(round).isLessThan(500);
      scene.detour(List.of(moves.split("; ")), "next" + round, () -> {});
    }
    scene.assertRestoresWhole();
    List<String> found = new ArrayList<>();
    long copy = scene.stage.state().catalog().database("copy").id();
    for (Table table : scene.stage.state().catalog().tablesOf(copy)) {
      found.add(scene.sql("SELECT * FROM copy." + table.schema().name() + " WHERE k = 'moved'"));
    }
    assertThat(found).as("%s", scene.story).anyMatch(rows -> rows.endsWith("moved, 7]]"));
  }

  @Test
  void aBackupEndsBesideATableThatIsReplacedFasterThanItIsCopied() {
    assertThat(String.valueOf(failureBesideQuickReplacements())).contains("rows may have moved");
  }

  @Test
  @ExpectedToFail(
      value = "a statement waits only 10 s for its table's copy",
      withExceptions = AssertionError.class)
  void aBackupSucceedsBesideATableThatIsReplacedFasterThanItIsCopied() {
    assertThat(failureBesideQuickReplacements()).isNull();
  }

  private Object failureBesideQuickReplacements() {
    Scene scene = new Scene(-7);
    scene.begin("east");
    scene
        .stage
        .cluster
        .machines(Role.STORAGE)
        .forEach(node -> node.slowDisk(Duration.ofSeconds(20)));
    scene.suspend(false);
    for (int round = 0; scene.isRunning(); round++) {
      assertThat(round).isLessThan(1000);
      scene.sql("DROP TABLE t3 CASCADE PURGE");
      scene.sql("CREATE TABLE t3 " + COLUMNS);
      scene.sql("INSERT INTO t3 VALUES ('2020-01-01', 'k', 1)");
      scene.stage.world.runFor(Duration.ofSeconds(5));
    }
    return scene.stage.ledger().result(scene.backup).failure();
  }

  @Test
  void aDatabaseThatIsMadeAgainIsInABackupOfTheCluster() {
    Scene scene = new Scene(-1);
    scene.begin(null);
    scene.step(3);
    scene.sql("DROP DATABASE east");
    scene.fill();
    scene.finish();
    scene.assertRestoresWhole();
  }

  @Test
  void aTableThatComesBackWhileTheHeaderIsWrittenIsInTheBackup() {
    Scene scene = new Scene(-2);
    scene.begin("east");
    scene.sql("DROP TABLE t0 CASCADE");
    scene.suspend(false);
    scene.stage.until("the header", () -> scene.stage.isAt("backup", "write_schemas"));
    var files = new StageArchive(scene.stage, Path.of(scene.folder));
    List<Path> before = files.files();
    scene.stage.until(
        "its first table",
        () ->
            files.files().stream()
                .anyMatch(file -> !before.contains(file) && file.toString().contains("/tables/")));
    var release = new CompletableFuture<Void>();
    scene.stage.leader().holdOutsideUntil(release);
    scene.sql("UNDROP TABLE t0");
    scene.sql("CREATE VIEW t0_view AS SELECT k, v FROM t0");
    assertThat(scene.isCopying()).isTrue();
    release.complete(null);
    scene.finish();
    scene.assertRestoresWhole();
  }

  /** A truncated table that comes back before the pass has copied it ends that pass anyway. */
  @ParameterizedTest
  @CsvSource({"DROP TABLE t0 CASCADE, false", "TRUNCATE t0, false", "TRUNCATE t0, true"})
  void aTableThatHasSplitAndComesBackInALaterPassIsInTheBackup(String removal, boolean copied) {
    Scene scene = new Scene(-2);
    Stage stage = scene.stage;
    if (copied) {
      scene.sql("CREATE TABLE wide " + COLUMNS + " WITH (regions = 100)");
    }
    scene.begin("east");
    long table = stage.state().catalog().findTable(scene.eastId(), "t0").id();
    for (Region region : stage.state().regions().ofTable(table)) {
      assertThat(stage.run(new Operation.SplitRegion(region.id())).failure()).isNull();
    }
    scene.sql(removal);
    stage.cluster.machines(Role.STORAGE).forEach(node -> node.slowDisk(Duration.ofMillis(100)));
    scene.suspend(false);
    scene.awaitProgress("last pass");
    Object first = stage.running("backup").step();
    scene.sql("ALTER TABLE t1 SET (ttl = '100 years')");
    stage.until("that pass ends", () -> !stage.running("backup").step().equals(first));
    scene.awaitProgress(copied ? "last pass, 4 of 5 tables" : "last pass");

    scene.sql("UNDROP TABLE t0");
    scene.sql("CREATE OR REPLACE VIEW t0_view AS SELECT k, v FROM t0");

    assertThat(scene.isCopying()).isTrue();
    scene.finish();
    scene.assertRestoresWhole();
  }

  @Test
  void aBackupFailsIfATableComesBackInItsSixteenthPass() {
    Scene scene = new Scene(-2);
    scene.begin("east");
    scene.sql("DROP TABLE t0 CASCADE");
    scene.suspend(false);
    scene.stage.cluster.machines(Role.STORAGE).forEach(n -> n.slowDisk(Duration.ofMillis(100)));

    scene.duringPass("ALTER TABLE t1 SET (ttl = '100 years')");
    for (int pass = 2; pass < 16; pass++) {
      scene.duringPass("UNDROP TABLE t0", "DROP TABLE t0");
    }
    scene.duringPass("UNDROP TABLE t0");
    scene.finish();

    assertThat(scene.stage.ledger().result(scene.backup).failure())
        .asString()
        .contains("in each of 16 passes");
  }

  @Test
  void tablesThatWereDroppedBeforeABackupDoNotUseUpItsPasses() {
    Scene scene = new Scene(-2);
    for (int old = 0; old < 20; old++) {
      scene.sql("CREATE TABLE old" + old + " " + COLUMNS);
      scene.sql("DROP TABLE old" + old);
    }
    scene.sql("CREATE TABLE lost " + COLUMNS);
    scene.begin("east");
    scene.sql("DROP TABLE lost PURGE");
    scene.suspend(false);
    scene.stage.cluster.machines(Role.STORAGE).forEach(n -> n.slowDisk(Duration.ofMillis(100)));

    int passes = 0;
    while (scene.isCopying()) {
      scene.duringPass("UNDROP TABLE old" + passes++);
    }
    scene.finish();

    assertThat(passes).isEqualTo(2);
    scene.assertRestoresWhole();
  }

  @Test
  void aDatabaseThatIsDroppedInTheLastPassIsInTheBackupWithItsTokens() {
    Scene scene = new Scene(-2);
    Stage stage = scene.stage;
    stage.await(
        stage.ask(new AdminRequest.CreateToken("meters", "east", Token.Right.WRITE, "hash")));
    scene.holdInSecondPass(null);

    scene.sql("DROP DATABASE east");
    scene.finish();

    stage.await(stage.change(new SchemaChange.DropDatabase(Stage.DATABASE, false)));
    var all = new Operation.RestoreAll(List.of(Stage.DATABASE, "east"), scene.folder, 1, null);
    assertThat(stage.run(all).failure()).isNull();
    assertThat(scene.sql("SELECT count(*) FROM t3")).isEqualTo("[[8]]");
    assertThat(stage.state().catalog().tokens())
        .extracting(Token::databaseId)
        .containsExactly(scene.eastId());
  }

  /** If the pass were given up, the next one would lack the table. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPassOutlastsAFailoverOfATableThatAChangeWaitsFor(boolean ownerIsSilent) {
    Scene scene = new Scene(-2);
    Stage stage = scene.stage;
    scene.holdInSecondPass("east");
    long table = stage.state().catalog().findTable(scene.eastId(), "t3").id();
    stage.hold("commit", true);
    var dropped = stage.change(new SchemaChange.DropTable("east", "t3", false, true, false));
    stage.until("the marks", () -> stage.isAt("drop_table", "commit"));

    Machine owner = stage.owner(stage.state().regions().ofTable(table).getFirst());
    if (ownerIsSilent) {
      owner.pause();
    } else {
      owner.kill();
    }
    stage.hold("commit", false);
    stage.until("the drop", () -> stage.state().catalog().findTable(scene.eastId(), "t3") == null);
    scene.finish();

    assertThat(dropped).isDone();
    scene.assertRestoresWhole();
  }

  /** Coordinators that have forgotten an owner may be a copy, and it the original's (S17). */
  @Test
  void aChangeThatWaitsForAPassAsksNothingOfAForgottenOwner() {
    Scene scene = new Scene(-2);
    Stage stage = scene.stage;
    scene.holdInSecondPass("east");
    long table = stage.state().catalog().findTable(scene.eastId(), "t3").id();
    Region region = stage.state().regions().ofTable(table).getFirst();
    stage.hold("commit", true);
    stage.change(new SchemaChange.DropTable("east", "t3", false, true, false));
    stage.until("the marks", () -> stage.isAt("drop_table", "commit"));
    Machine owner = stage.owner(region);
    owner.pause();
    // Its regions thus get no other owner.
    stage.cluster.machines(Role.STORAGE).forEach(Machine::pause);
    RebootedCoordinatorsTest.reboot(stage, List.of());
    scene.suspend(false);
    stage.world.runFor(Duration.ofSeconds(1));
    List<Request<?>> asked = new ArrayList<>();
    stage.world.links().observeWith((_, request, _, _) -> asked.add(request));

    stage.hold("commit", false);
    stage.world.runFor(Duration.ofSeconds(1));
    var show = new AdminRequest.AwaitProcedure(stage.running("drop_table").id(), 0);
    assertThat(stage.await(stage.ask(show)).waitingFor()).contains("a backup's copy");
    assertThat(stage.now(region).lease()).isEqualTo(region.lease());
    stage.cluster.machines(Role.COORDINATOR).forEach(Machine::pause);
    owner.resume();
    stage.world.runFor(Duration.ofSeconds(30));

    assertThat(asked)
        .noneMatch(request ->
            request instanceof RegionRequest.Export export && export.filedUnder() == region.id());
  }

  @Test
  void aBackupEndsThoughTablesNeverStopChanging() {
    Scene scene = new Scene(-3);
    scene.begin("east");
    boolean tiredOfNewTables = false;
    for (int round = 0; scene.isRunning(); round++) {
      assertThat(round).isLessThan(500);
      scene.sql("CREATE TABLE new" + (round + 1) + " " + COLUMNS + " WITH (regions = 1)");
      scene.sql("DROP TABLE IF EXISTS new" + round + " PURGE");
      scene.sql("ALTER TABLE t0 ADD COLUMN spare BIGINT");
      scene.sql("ALTER TABLE t0 DROP COLUMN spare");
      if (!tiredOfNewTables
          && scene.stage.running("backup").step() instanceof Backup.Copy copy
          && copy.job().catchUps() >= 64) {
        tiredOfNewTables = true;
        scene.detour(DETOURS.get(3), "t1", () -> {});
        scene.detour(DETOURS.get(1), "t2", () -> {});
      }
      scene.step(1);
    }
    assertThat(tiredOfNewTables).isTrue();
    scene.assertRestoresWhole();
  }

  private final class Scene {
    final Stage stage;
    final TextClient client;
    final Random random;
    final String folder;
    final List<String> story = new ArrayList<>();
    long backup;

    /** The one table that may have been away when the backup became complete. */
    String halfwayAtTheEnd;

    Scene(int seed) {
      this(seed, Stage.heldAtVersion(5, seed));
    }

    Scene(int seed, Stage stage) {
      this.stage = stage;
      stage.stopLoad();
      client = new TextClient(stage.world, stage.cluster);
      random = new Random(seed * 7919L);
      folder = folders.resolve("seed" + seed).toString();
      fill();
      story.clear();
      story.add("seed " + seed);
    }

    void fill() {
      sql("CREATE DATABASE east WITH (regions = 2)");
      for (int table = 0; table < TABLES; table++) {
        sql("CREATE TABLE t" + table + " " + COLUMNS);
        for (int row = 1; row <= 8; row++) {
          sql(
              "INSERT INTO t%d VALUES ('2020-01-01', 'k%d', %d)"
                  .formatted(table, row, row + table));
        }
        sql("CREATE VIEW t%d_view AS SELECT k, v FROM t%1$d".formatted(table));
      }
    }

    void takeRandomDetours() {
      assertThat(stage.run(new Operation.Backup("east", folder, true, 1)).failure()).isNull();
      begin("east");
      for (int left = 2 + random.nextInt(8); left > 0 && isCopying(); left--) {
        String table = "t" + random.nextInt(TABLES);
        detour(DETOURS.get(random.nextInt(DETOURS.size())), table, this::stepAndStrike);
        halfwayAtTheEnd = isCopying() ? null : table;
      }
      finish();
      assertRestoresWhole();
    }

    void detour(List<String> statements, String table, Runnable between) {
      String free = "x" + story.size();
      for (String statement : statements) {
        sql(statement.replace("@", table).replace("#", free));
        between.run();
      }
    }

    void stepAndStrike() {
      step(random.nextInt(3));
      List<Region> regions =
          stage.state().regionsOf(eastId()).stream().filter(each -> !each.hidden()).toList();
      Region region = regions.get(random.nextInt(regions.size()));
      switch (random.nextInt(12)) {
        case 0 -> stage.run(new Operation.SplitRegion(region.id()));
        case 1 -> strike(EveryStepTest.Fault.CRASH_LEADER);
        case 2 -> strike(EveryStepTest.Fault.KILL_OWNER);
        default -> {}
      }
    }

    void strike(EveryStepTest.Fault fault) {
      story.add(fault.name());
      EveryStepTest.strike(stage, fault, backup);
      stage.world.runFor(Duration.ofSeconds(5));
    }

    void begin(String database) {
      backup = stage.await(stage.start(new Operation.Backup(database, folder, true, 1))).id();
      stage.until("the copying", () -> stage.isAt("backup", "copy"));
      suspend(true);
    }

    /** Lets the backup take about so many steps. */
    void step(int steps) {
      for (int left = steps; left > 0 && isRunning(); left--) {
        Object before = stage.running("backup").step();
        suspend(false);
        stage.world.runUntil(
            () -> !isRunning() || !stage.running("backup").step().equals(before),
            Duration.ofSeconds(2));
        suspend(true);
      }
    }

    void suspend(boolean suspended) {
      stage.await(
          stage
              .ask(new AdminRequest.SuspendProcedure(backup, suspended))
              .exceptionallyCompose(_ -> completedFuture(null)));
    }

    void awaitProgress(String text) {
      var show = new AdminRequest.AwaitProcedure(backup, 0);
      while (!String.valueOf(stage.await(stage.ask(show)).waitingFor()).contains(text)) {
        assertThat(isCopying()).isTrue();
      }
    }

    /** Runs statements in the next last pass, and waits for the end of that pass. */
    void duringPass(String... statements) {
      awaitProgress("last pass");
      Object pass = stage.running("backup").step();
      suspend(true);
      List.of(statements).forEach(this::sql);
      suspend(false);
      stage.until(
          "the pass ends", () -> !isRunning() || !stage.running("backup").step().equals(pass));
    }

    /** Stops a backup in a pass that no drop repeats, and that has yet to copy t3. */
    void holdInSecondPass(String database) {
      sql("CREATE TABLE spare " + COLUMNS + " WITH (regions = 40)");
      sql("CREATE TABLE lost " + COLUMNS);
      sql("ALTER TABLE t3 RENAME TO old");
      sql("CREATE TABLE t3 " + COLUMNS);
      sql("INSERT INTO t3 SELECT * FROM old");
      sql("CREATE OR REPLACE VIEW t3_view AS SELECT k, v FROM t3");
      begin(database);
      sql("DROP TABLE old PURGE");
      stage.cluster.machines(Role.STORAGE).forEach(node -> node.slowDisk(Duration.ofMillis(100)));
      suspend(false);
      awaitProgress("last pass");
      Object first = stage.running("backup").step();
      sql("DROP TABLE lost PURGE");
      stage.until("that pass ends", () -> !stage.running("backup").step().equals(first));
      awaitProgress("last pass");
      suspend(true);
    }

    long eastId() {
      return stage.state().catalog().database("east").id();
    }

    boolean isRunning() {
      return stage.ledger().result(backup) == null;
    }

    boolean isCopying() {
      return isRunning() && !stage.isAt("backup", "prune");
    }

    void finish() {
      suspend(false);
      stage.until("the backup", () -> !isRunning());
    }

    void assertRestoresWhole() {
      assertThat(stage.ledger().result(backup).failure()).as("%s", story).isNull();
      assertThat(stage.run(new Operation.Restore("copy", folder, null, 0, "east")).failure())
          .as("%s", story)
          .isNull();
      for (int table = 0; table < TABLES; table++) {
        if (("t" + table).equals(halfwayAtTheEnd)) {
          continue;
        }
        for (String name : List.of("t" + table, "t" + table + "_view")) {
          assertThat(sql("SELECT count(*), sum(v)::bigint FROM copy." + name))
              .as("%s after %s", name, story)
              .isEqualTo("[[8, " + (36 + 8 * table) + "]]");
        }
      }
    }

    String sql(String statement) {
      story.add(statement);
      Answer answer = client.decide("east", statement);
      assertThat(answer.error()).as("%s", story).isEmpty();
      return answer.rows().rows().toString();
    }
  }
}
