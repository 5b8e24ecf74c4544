package io.tallow.simulation;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.tallow.model.Database;
import io.tallow.model.SchemaChange;
import io.tallow.procedure.Result;
import io.tallow.procedure.Status;
import io.tallow.simulation.EveryStepTest.Fault;
import io.tallow.simulation.TextClient.Answer;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.Operation;
import io.tallow.wire.Reports;
import io.tallow.wire.Role;
import io.tallow.wire.Token;
import io.tallow.wire.simulated.Machine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Backups that add to earlier ones, and those of the whole cluster, by passes and of checkpoints.
 */
@ParameterizedClass
@ValueSource(ints = {5, 6})
final class BackupsTest {
  @Parameter int version;
  @TempDir Path folders;

  /** The databases east and west, beside the stage's own. */
  private final class Scene {
    final Stage stage;
    final TextClient client;
    final String folder;

    Scene(long seed, Path folder) {
      this(Stage.heldAtVersion(version, seed), folder);
    }

    Scene(Stage stage, Path folder) {
      this.folder = folder.toString();
      this.stage = stage;
      client = new TextClient(stage.world, stage.cluster);
      ask("CREATE DATABASE east WITH (regions = 2)");
      ask("CREATE DATABASE west WITH (regions = 2)");
    }

    void write(String database, String table, int from, int to) {
      String lines =
          IntStream.range(from, to)
              .mapToObj(n -> "%s,farm=f%d n=%di %3$d".formatted(table, n % 8, n))
              .collect(joining("\n"));
      assertThat(client.untilDecided(() -> client.write(database, lines)).error()).isEmpty();
    }

    /** Only flushed rows keep their objects from one checkpoint to the next. */
    void awaitFlushes() {
      stage.world.runFor(Duration.ofMinutes(1));
    }

    String ask(String statement) {
      Answer answer = client.decide("east", statement);
      return answer.error().isEmpty() ? answer.rows().rows().toString() : answer.error();
    }

    /** Gives the error, or nothing. */
    String run(Operation operation) {
      Result result = stage.run(operation);
      return result.failure() == null ? "" : result.failure().message();
    }

    Operation.Backup add(String database, int keep) {
      return new Operation.Backup(database, folder, true, keep);
    }

    /** The count of table t in one of the folder's backups, or else the error. */
    String restore(int number, String source) {
      String copy = "copy" + stage.state().nextId();
      String error = run(new Operation.Restore(copy, folder, null, number, source));
      return error.isEmpty() ? ask("SELECT count(DISTINCT n) FROM " + copy + ".t") : error;
    }

    List<Integer> numbers() {
      return stage.await(stage.ask(new AdminRequest.ListBackups(folder))).backups().stream()
          .map(Reports.Backup::number)
          .toList();
    }

    /** Starts a backup, and suspends it once it copies. */
    long begin(Operation.Backup backup) {
      long id = stage.await(stage.start(backup)).id();
      stage.until("the copying", () -> stage.isAt("backup", "copy"));
      stage.await(stage.ask(new AdminRequest.SuspendProcedure(id, true)));
      return id;
    }

    void cancel(long id) {
      stage.await(stage.ask(new AdminRequest.CancelProcedure(id)));
      stage.until("the rollback", () -> stage.ledger().result(id) != null);
    }

    /** Each object with the identity of its file, which changes if it is written again. */
    Map<Path, Object> objects() throws IOException {
      Map<Path, Object> objects = new HashMap<>();
      try (Stream<Path> files = Files.walk(Path.of(folder, "data", "regions"))) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          objects.put(file, Files.getAttribute(file, "fileKey"));
        }
      }
      return objects;
    }
  }

  @Test
  void aLaterBackupCopiesOnlyWhatIsNewAndEachCanBeRestored() throws IOException {
    Scene scene = new Scene(1, folders.resolve("new"));
    scene.write("east", "t", 0, 100);
    scene.awaitFlushes();
    assertThat(scene.run(scene.add("east", 0))).isEmpty();
    Map<Path, Object> first = scene.objects();
    assertThat(scene.run(scene.add("east", 0))).isEmpty();
    assertThat(scene.objects()).isEqualTo(first);

    scene.write("east", "t", 100, 150);
    assertThat(scene.run(scene.add("east", 0))).isEmpty();
    assertThat(scene.objects()).containsAllEntriesOf(first).hasSizeGreaterThan(first.size());
    assertThat(scene.restore(1, null)).isEqualTo("[[100]]");
    assertThat(scene.restore(0, null)).isEqualTo("[[150]]");

    scene.ask("TRUNCATE t");
    scene.write("east", "t", 0, 10);
    assertThat(scene.run(scene.add("east", 2))).isEmpty();
    assertThat(scene.numbers()).containsExactly(3, 4);
    assertThat(scene.restore(3, null)).isEqualTo("[[150]]");
    assertThat(scene.restore(1, null)).contains("no backup number 1");

    assertThat(scene.run(scene.add("east", 1))).isEmpty();
    assertThat(scene.objects().keySet()).doesNotContainAnyElementsOf(first.keySet());
    assertThat(scene.restore(0, null)).isEqualTo("[[10]]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoreToANameInUseIsRefusedWithoutWaitingForABackup(boolean all) {
    Scene scene = new Scene(1, folders);
    Stage stage = scene.stage;
    scene.write("east", "t", 0, 100);
    assertThat(scene.run(scene.add("east", 0))).isEmpty();
    var toCopy =
        new AdminRequest.StartOperation(new Operation.Restore("copy", scene.folder, null), "copy");
    long copied = stage.await(stage.ask(toCopy)).id();
    stage.until("the copy", () -> stage.ledger().result(copied) != null);
    long backup = scene.begin(scene.add("east", 0));

    var toEast =
        new AdminRequest.StartOperation(
            all
                ? new Operation.RestoreAll(List.of("free", "east"), scene.folder, 0, null)
                : new Operation.Restore("east", scene.folder, null),
            "east");
    long refused = stage.await(stage.ask(toEast)).id();
    stage.world.runFor(Duration.ofSeconds(1));

    assertThat(stage.ledger().result(refused))
        .isNotNull()
        .extracting(result -> result.failure().code(), result -> result.failure().message())
        .containsExactly("DUPLICATE_DATABASE", "database \"east\" already exists");
    scene.write("east", "fresh", 0, 1);
    assertThat(stage.await(stage.ask(toCopy)).id()).isEqualTo(copied);
    assertThat(stage.ledger().result(copied).status()).isEqualTo(Status.SUCCEEDED);
    scene.cancel(backup);
    scene.ask("DROP DATABASE east");
    assertThat(stage.await(stage.ask(toEast)).id()).isEqualTo(refused);
  }

  @Test
  void aWaitingRestoreIsRefusedOnceAnEarlierStatementTakesItsName() {
    Scene scene = new Scene(1, folders);
    Stage stage = scene.stage;
    scene.write("east", "t", 0, 100);
    long backup = scene.begin(scene.add("east", 0));
    stage.await(stage.ask(new AdminRequest.HoldStep("plan", "taken", true)));
    var created =
        stage.change(new SchemaChange.CreateDatabase("taken", Database.Options.DEFAULT, false));
    stage.until("the statement is queued", () -> stage.running("create_database") != null);
    long restore =
        stage.await(stage.start(new Operation.Restore("taken", scene.folder, null))).id();

    stage.await(stage.ask(new AdminRequest.HoldStep("plan", "taken", false)));
    stage.await(created);
    stage.world.runFor(Duration.ofSeconds(1));

    assertThat(stage.ledger().result(restore))
        .isNotNull()
        .extracting(result -> result.failure().code())
        .isEqualTo("DUPLICATE_DATABASE");
    scene.write("taken", "fresh", 0, 1);
    assertThat(stage.ledger().result(backup)).isNull();
  }

  @Test
  void copiesThatOutlastEveryTimeOutStillEnd() {
    Scene scene = new Scene(5, folders);
    Stage stage = scene.stage;
    stage.stopLoad();
    scene.write("east", "t", 0, 100);
    stage.cluster.machines(Role.STORAGE).forEach(node -> node.slowDisk(Duration.ofMinutes(3)));

    for (Operation operation :
        List.of(scene.add("east", 0), new Operation.Restore("copy", scene.folder, null))) {
      long id = stage.await(stage.start(operation)).id();
      stage.world.runUntil(() -> stage.ledger().result(id) != null, Duration.ofMinutes(20));
      assertThat(stage.ledger().result(id)).as("%s", operation).isNotNull();
    }
    assertThat(scene.ask("SELECT count(*) FROM copy.t")).isEqualTo("[[100]]");
  }

  @ParameterizedTest
  @CsvSource({"copy, ROLLED_BACK", "prune, SUCCEEDED"})
  void aBackupEndsThoughItsFolderHangsWhileItTidiesUp(String step, Status end) {
    Scene scene = new Scene(5, folders);
    Stage stage = scene.stage;
    stage.stopLoad();
    scene.write("east", "t", 0, 100);
    assertThat(scene.run(scene.add("east", 1))).isEmpty();
    Machine leader = stage.leader();
    stage.atCommit(() -> stage.isAt("backup", step), () -> leader.slowDisk(Duration.ofDays(999)));
    long id = stage.await(stage.start(scene.add("east", 1))).id();
    stage.until("that step", () -> stage.isAt("backup", step));

    stage.ask(new AdminRequest.CancelProcedure(id));
    stage.world.runUntil(() -> stage.ledger().result(id) != null, Duration.ofMinutes(3));

    assertThat(stage.ledger().result(id)).isNotNull().extracting(Result::status).isEqualTo(end);
    leader.slowDisk(Duration.ofMillis(1));
    assertThat(scene.run(scene.add("east", 1))).isEmpty();
    assertThat(scene.numbers()).hasSize(1);
    assertThat(scene.restore(0, null)).isEqualTo("[[100]]");
  }

  @Test
  void aFolderWhoseFirstBackupLeftItsFilesTakesTheNext() throws IOException {
    Scene scene = new Scene(6, folders);
    scene.write("east", "t", 0, 100);
    assertThat(scene.run(scene.add("east", 0))).isEmpty();
    Files.delete(folders.resolve("data/header"));
    scene.write("east", "t", 100, 150);

    assertThat(scene.run(scene.add("east", 0))).isEmpty();
    assertThat(scene.restore(0, null)).isEqualTo("[[150]]");
  }

  @Test
  void aFolderTakesMoreBackupsOnlyOfWhatItHoldsAndWhenAsked() {
    Scene scene = new Scene(2, folders);
    scene.write("east", "t", 0, 100);
    assertThat(scene.run(new Operation.Backup("east", scene.folder))).isEmpty();

    assertThat(scene.run(new Operation.Backup("east", scene.folder))).contains("--incremental");
    assertThat(scene.run(scene.add("west", 1))).contains("another cluster or database");
    assertThat(scene.run(scene.add(null, 1))).contains("another cluster or database");
    assertThat(scene.restore(0, null)).isEqualTo("[[100]]");
  }

  @Test
  void aBackupThatIsStruckAfterAnyEntrySpoilsNoEarlierOne() {
    Stream.of(Fault.CANCEL, Fault.CRASH_LEADER, Fault.KILL_OWNER)
        .parallel()
        .forEach(fault -> {
          int entries = 0;
          while (strikeAfter(entries, fault)) {
            entries++;
          }
          assertThat(entries).as("entries struck by %s", fault).isGreaterThan(3);
        });
  }

  private boolean strikeAfter(int entries, Fault fault) {
    Scene scene = new Scene(entries, folders.resolve(fault + "-" + entries));
    Stage stage = scene.stage;
    scene.write("east", "t", 0, 100);
    assertThat(scene.run(scene.add("east", 0))).isEmpty();
    scene.write("east", "t", 100, 200);
    int[] seen = {0};
    stage.atCommit(
        () -> stage.running("backup") != null && seen[0]++ == entries,
        () -> EveryStepTest.strike(stage, fault, stage.running("backup").id()));

    boolean added = scene.run(scene.add("east", 1)).isEmpty();
    assertThat(added || fault == Fault.CANCEL).isTrue();
    assertThat(scene.numbers()).containsExactly(added ? 2 : 1);
    assertThat(scene.restore(0, null)).isEqualTo(added ? "[[200]]" : "[[100]]");
    return seen[0] > entries;
  }

  @Test
  void whatOthersPutIntoAClaimedFolderIsNotDeleted() throws IOException {
    Scene scene = new Scene(7, folders);
    scene.write("east", "t", 0, 100);
    scene.cancel(scene.begin(scene.add("east", 0)));

    // The first two have the names of marks.
    for (String name : List.of("backup-2027/rows", "backup-2028", "backup-notes.txt")) {
      Path file = folders.resolve(name);
      Files.createDirectories(file.getParent());
      Files.writeString(file, "kept by hand");
      assertThat(scene.run(scene.add("east", 0))).contains("not empty");
      assertThat(file).hasContent("kept by hand");
      Files.delete(file);
      Files.deleteIfExists(folders.resolve("backup-2027"));
    }

    String inner = folders.resolve("data").resolve("monday").toString();
    assertThat(scene.run(new Operation.Backup("east", inner))).isEmpty();
    scene.cancel(scene.begin(scene.add("east", 0)));
    assertThat(scene.run(new Operation.Restore("copy", inner, null))).isEmpty();
  }

  @Test
  void aBackupThatAnotherOvertakesUnderASecondNameSpoilsNothing() throws IOException {
    Scene scene = new Scene(8, folders.resolve("real"));
    scene.write("east", "t", 0, 100);
    assertThat(scene.run(scene.add("east", 1))).isEmpty();
    Path link = Files.createSymbolicLink(folders.resolve("link"), Path.of(scene.folder));
    var aside = new Operation.Backup("east", link.toString(), true, 1);

    long cancelled = scene.begin(aside);
    assertThat(scene.run(scene.add("east", 1))).isEmpty();
    scene.cancel(cancelled);
    assertThat(scene.numbers()).containsExactly(2);

    long overtaken = scene.begin(aside);
    assertThat(scene.run(scene.add("east", 1))).isEmpty();
    scene.stage.await(scene.stage.ask(new AdminRequest.SuspendProcedure(overtaken, false)));
    scene.stage.until("its end", () -> scene.stage.ledger().result(overtaken) != null);
    assertThat(String.valueOf(scene.stage.ledger().result(overtaken).failure()))
        .contains("another backup");
    assertThat(scene.numbers()).containsExactly(3);
    assertThat(scene.restore(0, null)).isEqualTo("[[100]]");
  }

  @Test
  void aCleanUpThatIsRepeatedLateDeletesNothingOfTheNextBackup() throws IOException {
    for (int entries = 0; ; entries++) {
      Scene scene = new Scene(9, folders.resolve("after-" + entries));
      Stage stage = scene.stage;
      scene.write("east", "t", 0, 100);
      Set<Path> deleted = new HashSet<>();
      int[] left = {entries};
      stage.atCommit(
          () -> stage.running("backup") != null && left[0]-- == 0,
          () -> EveryStepTest.strike(stage, Fault.CANCEL, stage.running("backup").id()));
      long id = stage.await(stage.start(scene.add("east", 1))).id();
      stage.until(
          "its end",
          () -> {
            deleted.addAll(filesIn(scene.folder));
            return stage.ledger().result(id) != null;
          });
      if (stage.ledger().result(id).failure() == null) {
        assertThat(entries).isGreaterThan(2);
        return;
      }
      deleted.removeAll(filesIn(scene.folder));

      assertThat(scene.run(scene.add("east", 1))).isEmpty();
      for (Path file : deleted) {
        Files.deleteIfExists(file);
      }
      assertThat(scene.restore(0, null)).as("after %s", deleted).isEqualTo("[[100]]");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"DROP TABLE t", "TRUNCATE t"})
  void pruningThatArrivesLateDeletesNothingOfATableThatCameBack(String removal) throws IOException {
    Scene scene = new Scene(13, folders);
    scene.write("east", "t", 0, 100);
    assertThat(scene.run(scene.add("east", 1))).isEmpty();
    Set<Path> deleted = new HashSet<>();
    for (int round = 0; round < 2; round++) {
      deleted.addAll(filesIn(scene.folder));
      scene.ask(removal);
      assertThat(scene.run(scene.add("east", 1))).isEmpty();
      deleted.removeAll(filesIn(scene.folder));
      scene.ask("UNDROP TABLE t");
      assertThat(scene.run(scene.add("east", 1))).isEmpty();

      for (Path file : deleted) {
        Files.deleteIfExists(file);
      }
      assertThat(scene.restore(0, null)).isEqualTo("[[100]]");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCancelledBackupsHeaderThatArrivesLateCountsForNothing(boolean first) throws IOException {
    Scene scene = new Scene(14, folders);
    Stage stage = scene.stage;
    scene.write("east", "t", 0, 100);
    if (!first) {
      assertThat(scene.run(scene.add("east", 1))).isEmpty();
    }
    List<Integer> before = first ? List.of() : List.of(1);
    Path header = folders.resolve(first ? "data/header" : "data/headers/2");
    long id = stage.await(stage.start(scene.add("east", 1))).id();
    stage.until(
        "the last step", () -> stage.isAt("backup", version == 5 ? "write_schemas" : "copy"));
    stage.leader().slowDisk(Duration.ofMillis(500));
    stage.until("the header", () -> Files.exists(header));
    byte[] onItsWay = Files.readAllBytes(header);
    Files.delete(header);
    scene.cancel(id);
    stage.leader().slowDisk(Duration.ZERO);

    Files.write(header, onItsWay);
    assertThat(scene.numbers()).isEqualTo(before);
    scene.write("east", "t", 100, 150);
    assertThat(scene.run(scene.add("east", 1))).isEmpty();
    // As on a server that ignores the condition of a write.
    Files.write(header, onItsWay);
    assertThat(scene.numbers()).hasSize(1);
    assertThat(scene.restore(0, null)).isEqualTo("[[150]]");
  }

  @Test
  void keepDeletesTheObjectsOfABackupThatFailed() throws IOException {
    Scene scene = new Scene(15, folders);
    scene.write("east", "gone", 0, 100);
    scene.write("east", "t", 0, 100);
    long id = scene.stage.await(scene.stage.start(scene.add("east", 2))).id();
    scene.stage.until("an object", () -> !filesIn(scene.folder + "/data/regions").isEmpty());
    scene.cancel(id);
    Set<Path> left = scene.objects().keySet();
    scene.ask("DROP TABLE gone PURGE");

    assertThat(scene.run(scene.add("east", 2))).isEmpty();
    assertThat(scene.objects().keySet()).doesNotContainAnyElementsOf(left);
    assertThat(scene.restore(0, null)).isEqualTo("[[100]]");
  }

  private static List<Path> filesIn(String folder) {
    try (Stream<Path> files = Files.walk(Path.of(folder))) {
      return files.filter(Files::isRegularFile).toList();
    } catch (IOException notYetMade) {
      return List.of();
    }
  }

  @Test
  void aLaterBackupMendsADamagedObjectAndRefusesAnotherUnderItsName() throws IOException {
    Scene scene = new Scene(10, folders);
    scene.write("east", "t", 0, 100);
    scene.awaitFlushes();
    assertThat(scene.run(scene.add("east", 1))).isEmpty();
    List<Path> objects = scene.objects().keySet().stream().sorted().toList();
    Files.write(objects.getFirst(), new byte[0]);
    flipABit(objects.getLast());
    assertThat(scene.run(scene.add("east", 1))).isEmpty();
    assertThat(scene.restore(0, null)).isEqualTo("[[100]]");

    // As after a return to a cold copy of the cluster, which gives the same names to other rows.
    byte[] other = Files.readAllBytes(objects.getLast());
    Files.write(objects.getFirst(), other);
    assertThat(scene.run(scene.add("east", 1))).contains("use a new folder");
    assertThat(objects.getFirst()).hasBinaryContent(other);
    assertThat(scene.numbers()).containsExactly(2);
  }

  @Test
  void everyBackupMendsAnObjectThatHasDecayedInSilence() throws IOException {
    Scene scene = new Scene(10, folders);
    scene.write("east", "t", 0, 100);
    scene.awaitFlushes();
    assertThat(scene.run(scene.add("east", 1))).isEmpty();
    assertThat(scene.run(scene.add("east", 1))).isEmpty();
    List<Path> objects = scene.objects().keySet().stream().sorted().toList();

    // Only a reading could find this damage.
    Path decayed = objects.getFirst();
    FileTime written = Files.getLastModifiedTime(decayed);
    flipABit(decayed);
    Files.setLastModifiedTime(decayed, written);
    assertThat(scene.run(scene.add("east", 1))).isEmpty();
    assertThat(scene.restore(0, null)).isEqualTo("[[100]]");

    Files.delete(objects.getLast());
    assertThat(scene.run(scene.add("east", 1))).isEmpty();
    assertThat(scene.restore(0, null)).isEqualTo("[[100]]");
  }

  @Test
  void aDamagedHeaderCostsOnlyItsOwnBackup() throws IOException {
    Scene scene = new Scene(11, folders);
    scene.write("east", "t", 0, 100);
    assertThat(scene.run(scene.add("east", 2))).isEmpty();
    assertThat(scene.run(scene.add("east", 2))).isEmpty();
    flipABit(folders.resolve("data/headers/2"));
    assertThat(
            scene
                .stage
                .await(scene.stage.ask(new AdminRequest.ListBackups(scene.folder)))
                .backups())
        .extracting(Reports.Backup::tables)
        .containsExactly(1, 0);
    assertThat(scene.restore(0, null)).contains("headers/2 is damaged");

    assertThat(scene.run(scene.add("east", 2))).isEmpty();
    assertThat(scene.numbers()).as("it does not count as kept").containsExactly(1, 2, 3);
    filesIn(scene.folder + "/data/tables").forEach(BackupsTest::flipABit);
    assertThat(scene.run(scene.add("east", 1))).isEmpty();
    assertThat(scene.numbers()).containsExactly(4);
    assertThat(scene.restore(0, null)).isEqualTo("[[100]]");
  }

  private static void flipABit(Path file) {
    try {
      byte[] bytes = Files.readAllBytes(file);
      bytes[0] ^= 1;
      Files.write(file, bytes);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Test
  void aBackupSaysSoIfItCouldNotDeleteTheEarlierOnes() throws IOException {
    Scene scene = new Scene(16, folders);
    scene.write("east", "t", 0, 100);
    assertThat(scene.run(scene.add("east", 1))).isEmpty();
    Path object = Collections.min(scene.objects().keySet());
    scene.ask("TRUNCATE t");
    scene.write("east", "t", 0, 10);
    // No user can delete a folder that holds something as if it were a file.
    Files.delete(object);
    Files.createDirectories(object.resolve("obstacle"));

    assertThat(scene.run(scene.add("east", 1))).contains("is complete", "could not be deleted");
    assertThat(scene.restore(0, null)).isEqualTo("[[10]]");
  }

  @Test
  void aBackupsTokensAreKnownFromTheStartOfItsRestoreUntilItsRollback() {
    Scene scene = new Scene(3, folders);
    Stage stage = scene.stage;
    scene.write("west", "t", 0, 30);
    stage.await(stage.ask(new AdminRequest.CreateToken("meters", "west", Token.Right.WRITE, "a")));
    stage.await(stage.ask(new AdminRequest.CreateToken("screens", null, Token.Right.READ, "b")));
    stage.await(stage.change(new SchemaChange.DropDatabase(Stage.DATABASE, false)));
    assertThat(scene.run(scene.add(null, 0))).isEmpty();
    Stage other = Stage.heldAtVersion(version, 4);
    other.await(other.ask(new AdminRequest.CreateToken("own", null, Token.Right.READ, "c")));
    other.await(other.ask(new AdminRequest.HoldStep("await_regions", null, true)));

    var all = new Operation.RestoreAll(List.of("east", "west"), scene.folder, 1, null);
    long id = other.await(other.start(all)).id();
    other.until("the copying", () -> other.isAt("restore", "await_regions"));
    assertThat(other.state().catalog().tokens()).extracting(Token::hash).contains("a", "b", "c");

    other.await(other.ask(new AdminRequest.CancelProcedure(id)));
    other.until("the rollback", () -> other.ledger().result(id) != null);
    assertThat(other.state().catalog().tokens()).extracting(Token::hash).containsExactly("c");
  }

  @Test
  void aWholeClusterComesBackWithItsTokensOrNotAtAll() throws IOException {
    Scene scene = new Scene(3, folders);
    scene.write("west", "t", 0, 30);
    scene.write("east", "t", 0, 20);
    scene.write("west", "u", 0, 5);
    scene.stage.await(
        scene.stage.ask(new AdminRequest.CreateToken("meters", "west", Token.Right.WRITE, "hash")));
    scene.stage.await(scene.stage.change(new SchemaChange.DropDatabase(Stage.DATABASE, false)));
    assertThat(scene.run(scene.add(null, 0))).isEmpty();
    assertThat(scene.restore(0, "west")).isEqualTo("[[30]]");
    assertThat(scene.restore(0, "south")).contains("no database");

    Scene other = new Scene(4, folders);
    var all = new Operation.RestoreAll(List.of("east", "west"), other.folder, 1, null);
    other.ask("DROP DATABASE east");
    assertThat(other.run(all)).contains("\"west\" already exists");
    other.ask("DROP DATABASE west");

    Path object = Collections.max(scene.objects().keySet());
    byte[] whole = Files.readAllBytes(object);
    Files.write(object, Arrays.copyOf(whole, whole.length - 1));
    assertThat(other.run(all)).contains("is damaged");
    assertThat(other.ask("SHOW DATABASES")).isEqualTo("[[north]]");
    assertThat(other.stage.state().catalog().tokens()).isEmpty();

    Files.write(object, whole);
    assertThat(other.run(all)).isEmpty();
    assertThat(
            other.ask(
                "SELECT (SELECT count(*) FROM east.t), (SELECT count(*) FROM west.t), (SELECT count(*) FROM west.u)"))
        .isEqualTo("[[20, 30, 5]]");
    assertThat(other.stage.state().catalog().tokens())
        .extracting(Token::hash, Token::databaseId)
        .containsExactly(tuple("hash", other.stage.state().catalog().database("west").id()));
  }
}
