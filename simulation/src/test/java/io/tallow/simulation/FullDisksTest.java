package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.RewriteTry;
import io.tallow.simulation.TextClient.Answer;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.Operation;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever frees space never waits behind something that needs space. */
final class FullDisksTest {
  private static final String DATABASE = "south";

  /** Too little for rows, in the log or out of it. */
  private static final long FULL = 250 << 10;

  private static final long FULL_FOR_LOGS = 900 << 10;
  private static final long FULL_FOR_LOG_TAILS = 60 << 10;

  private final Stage stage = new Stage(1);
  private final TextClient client = new TextClient(stage.world, stage.cluster);
  private List<Long> regions = List.of();
  @TempDir Path folder;

  @BeforeEach
  void storeOldRows() {
    stage.stopLoad();
    run("CREATE DATABASE south WITH (regions = 2)");
    run(
        "CREATE TABLE wide (time TIMESTAMP, farm TEXT, n BIGINT, PRIMARY KEY (farm, time))"
            + " WITH (regions = 8)");
    write("big", Duration.ofDays(2));
    stage.world.runFor(Duration.ofSeconds(30));
    var catalog = stage.state().catalog();
    long table = catalog.findTable(catalog.database(DATABASE).id(), "big").id();
    regions = stage.state().regions().ofTable(table).stream().map(region -> region.id()).toList();
    assertThat(storedFiles()).isPositive();
  }

  @ParameterizedTest
  @CsvSource({
    "SELECT 1, TRUNCATE big PURGE, false",
    "SELECT 1, TRUNCATE big PURGE, true",
    "TRUNCATE big, PURGE TABLE big, false",
    "DROP TABLE big, PURGE TABLE big, true",
    "'CREATE TABLE more (time TIMESTAMP, n BIGINT, PRIMARY KEY (time))', DROP DATABASE south, false",
    "'CREATE TABLE more (time TIMESTAMP, n BIGINT, PRIMARY KEY (time))', DROP DATABASE south, true"
  })
  void noSchemaChangeNeedsSpace(String first, String freeing, boolean restart) {
    fill();
    if (restart) {
      stage.cluster.machines().forEach(Machine::kill);
      stage.cluster.machines().forEach(stage.cluster::bootIfDown);
      stage.world.runFor(Duration.ofSeconds(15));
    }
    run(first);
    run(freeing);
    awaitDeletion();
  }

  @Test
  void anOwnersDeathHoldsUpNoDrop() {
    fill();
    stage.owner(stage.state().regions().get(regions.getFirst())).kill();

    run("DROP TABLE big PURGE");
    awaitDeletion();
  }

  @Test
  void aLogThatOnlyOneDiskHadRoomForIsSealedAfterARestart() {
    long lease = stage.state().regions().get(regions.getFirst()).lease();
    Machine roomy =
        stage.world.machine(
            stage.state().leases().get(lease).segments().getLast().replicas().getFirst().name());
    stage.cluster.machines(Role.DISK).stream()
        .filter(disk -> !disk.equals(roomy))
        .forEach(disk -> disk.volume().setFreeBytes(FULL_FOR_LOGS));
    stage.world.runFor(Duration.ofSeconds(3));
    assertThat(stage.await(client.write(DATABASE, lines("big", Duration.ZERO))).status())
        .isEqualTo(503);
    stage.cluster.machines().forEach(Machine::kill);
    stage.cluster.machines().forEach(stage.cluster::bootIfDown);

    assertThat(client.decide(DATABASE, "SELECT count(*) FROM big").rows().integer(0, 0))
        .isGreaterThanOrEqualTo(400);
    run("DROP TABLE big PURGE");
    awaitDeletion();
  }

  @Test
  void aCollectorsNewTableHoldsUpNoDrop() {
    fill();
    client.write(DATABASE, "big,farm=f0 n=1i");
    client.write(DATABASE, "newcomer n=1i");
    stage.world.runFor(Duration.ofSeconds(10));

    run("DROP DATABASE south");
    awaitDeletion();
  }

  @Test
  void aRestoreThatHasNoRoomGivesWayToTheDropOfItsDatabase() {
    assertThat(stage.run(new Operation.Backup(DATABASE, folder.toString())).failure()).isNull();
    fill();
    stage.cluster.machines(Role.DISK).forEach(disk -> disk.volume().setFreeBytes(1));
    long restore =
        stage.await(stage.start(new Operation.Restore("copy", folder.toString(), null))).id();
    stage.world.runFor(Duration.ofSeconds(10));
    assertThat(stage.ledger().result(restore)).isNull();

    CompletableFuture<Answer> between = client.sql(DATABASE, "CREATE DATABASE copy");
    stage.world.runFor(Duration.ofSeconds(1));
    assertThat(between).isNotDone();
    run("DROP DATABASE copy");

    assertThat(stage.ledger().result(restore).failure().message()).contains("disks are full");
  }

  @Test
  void restartsAfterRewritesThatFoundNoRoomAreNotCountedAgainstThem() {
    write("big", Duration.ZERO);
    fill();
    stage.world.runFor(Duration.ofSeconds(20));

    List<Integer> losses = new ArrayList<>();
    stage.atCommit(
        () -> {
          RewriteTry tried = stage.state().regions().get(regions.getFirst()).flush();
          losses.add(tried.losses());
          return false;
        },
        () -> {});

    for (int restart = 0; restart < 3; restart++) {

      stage.killForAWhile(
          stage.owner(stage.state().regions().get(regions.getFirst())), Duration.ofSeconds(1));
      stage.world.runFor(Duration.ofSeconds(20));
    }

    assertThat(losses).isNotEmpty().containsOnly(0);
  }

  @Test
  void aShorterTtlFreesSpaceWhileFlushesFail() {
    int before = storedFiles();
    for (int table = 0; table < 12; table++) {
      write("busy" + table, Duration.ZERO);
    }
    fill();
    stage.world.runFor(Duration.ofSeconds(30));
    run("ALTER TABLE big SET (ttl = '1 day')");
    run("ALTER DATABASE " + DATABASE + " SET (undrop_window = 'none')");

    stage.until("the expired rows are deleted", () -> storedFiles() < before);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void queriesGoOnWhenTwoOfALogsDisksFail(boolean writeWaits, boolean theyReturn) {
    stage.cluster.machines(Role.DISK).forEach(disk -> disk.volume().setFreeBytes(FULL));
    stage.world.runFor(Duration.ofSeconds(3));
    if (writeWaits) {
      client.write(DATABASE, lines("wide", Duration.ZERO));
    }
    long lease = stage.state().regions().get(regions.getFirst()).lease();
    for (var replica : stage.state().leases().get(lease).lastSegment().replicas().subList(0, 2)) {
      Machine disk = stage.world.machine(replica.name());
      disk.kill();
      if (theyReturn) {
        stage.cluster.bootIfDown(disk);
      }
      stage.world.runFor(Duration.ofSeconds(10));
    }

    assertThat(stage.await(client.sql(DATABASE, "SELECT count(*) FROM big")).error()).isEmpty();
    long segment = stage.state().leases().get(lease).lastSegment().id();
    stage.world.runFor(Duration.ofSeconds(10));
    assertThat(stage.state().leases().get(lease).lastSegment().id()).isEqualTo(segment);
  }

  @ParameterizedTest
  @ValueSource(longs = {FULL_FOR_LOGS, FULL, FULL_FOR_LOG_TAILS})
  void aLogOnTheOnlyTwoRoomyDisksIsSealedWithoutOneOfThem(long freeOnOthers) {
    loseAnOwnerAndOneOfTwoRoomyDisks(disk -> disk.volume().setFreeBytes(freeOnOthers));

    Answer counted = stage.await(client.sql(DATABASE, "SELECT count(*) FROM big"));
    assertThat(counted.error()).isEmpty();
    assertThat(counted.rows().integer(0, 0)).isEqualTo(4 * 400);
    run("DROP TABLE big PURGE");
  }

  /** Writes to a disk without any room fail as those to a broken one do. */
  @ParameterizedTest
  @CsvSource({"1, is full", "1000000000000, has failed"})
  void aFailoverThatWaitsForRoomNamesTheFullDiskAndEndsOnceItHasSome(long free, String fault) {
    List<Machine> full =
        loseAnOwnerAndOneOfTwoRoomyDisks(disk -> {
          disk.volume().setFreeBytes(free);
          disk.volume()
              .beforeEachSync(() -> {
                throw new IOException("Input/output error");
              });
        });

    String cause = ".*no copy on disk-\\d: the disk " + fault + ".*";
    assertThat(stage.await(stage.ask(new AdminRequest.ListProcedures(null, 100))).procedures())
        .anyMatch(procedure -> procedure.toString().matches(cause));
    assertThat(stage.await(stage.ask(new AdminRequest.ListNodes())).nodes())
        .anyMatch(node -> node.toString().matches(".*its failover waits for " + cause));
    full.forEach(disk -> disk.volume().beforeEachSync(() -> {}));
    full.forEach(disk -> disk.volume().setFreeBytes(FULL));
    assertThat(client.decide(DATABASE, "SELECT count(*) FROM big").error()).isEmpty();
  }

  /** Returns the other disks. */
  private List<Machine> loseAnOwnerAndOneOfTwoRoomyDisks(Consumer<Machine> fill) {
    long lease = stage.state().regions().get(regions.getFirst()).lease();
    List<Machine> roomy =
        stage.state().leases().get(lease).lastSegment().replicas().stream()
            .limit(2)
            .map(disk -> stage.world.machine(disk.name()))
            .toList();
    List<Machine> others =
        stage.cluster.machines(Role.DISK).stream().filter(disk -> !roomy.contains(disk)).toList();
    others.forEach(fill);
    for (int i = 0; i < 3; i++) {
      stage.world.runFor(Duration.ofSeconds(3));
      write("big", Duration.ZERO);
    }
    assertThat(stage.state().leases().get(lease).lastSegment().replicas()).hasSize(2);

    roomy.getFirst().kill();
    stage.owner(stage.state().regions().get(regions.getFirst())).kill();
    stage.world.runFor(Duration.ofSeconds(10));
    return others;
  }

  private void fill() {
    stage.cluster.machines(Role.DISK).forEach(disk -> disk.volume().setFreeBytes(FULL));
    stage.world.runFor(Duration.ofSeconds(3));
    // Every storage node has tried to write, and says that it cannot.
    client.write(DATABASE, lines("wide", Duration.ZERO));
    stage.world.runFor(Duration.ofSeconds(10));
    assertThat(stage.await(stage.ask(new AdminRequest.ListNodes())).nodes())
        .noneMatch(node -> node.role() == Role.STORAGE && node.state().equals("up"));
  }

  private void awaitDeletion() {
    stage.until("the rows are deleted", () -> storedFiles() == 0);
  }

  private int storedFiles() {
    return (int)
        stage.cluster.machines(Role.DISK).stream()
            .flatMap(disk -> disk.volume().paths().stream())
            .filter(path -> regions.stream().anyMatch(id -> path.contains("/" + id + "/")))
            .count();
  }

  private void write(String table, Duration age) {
    String lines = lines(table, age);
    assertThat(client.untilDecided(() -> client.write(DATABASE, lines)).error()).isEmpty();
  }

  private String lines(String table, Duration age) {
    long start = stage.world.wallNanos() - age.toNanos();
    return IntStream.range(0, 400)
        .mapToObj(i ->
            "%s,farm=f%d n=%di %d"
                .formatted(table, i % 100, stage.world.random().nextLong(), start + i))
        .collect(Collectors.joining("\n"));
  }

  private void run(String statement) {
    assertThat(client.decide(DATABASE, statement).error()).isEmpty();
  }
}
