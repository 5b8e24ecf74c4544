package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.consensus.Consensus;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.DiskRequest.TakeStock;
import io.tallow.wire.Operation;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lone coordinator goes on from an older folder, while storage nodes and gateways run on. */
final class SalvageTest {
  private static final String DATABASE = "south";

  private final Stage stage =
      new Stage(1, Duration.ofSeconds(2), SimulatedCluster::keepOneCoordinator);
  private final TextClient client = new TextClient(stage.world, stage.cluster);
  private final Machine coordinator = stage.leader();
  private final Runnable loseLaterEntries;

  SalvageTest() {
    stage.stopLoad();
    client.decide(null, "CREATE DATABASE south WITH (regions = 1)");
    sql("CREATE TABLE young (id SERIAL PRIMARY KEY, name TEXT)");
    write("t v=1i 1");
    stage.world.runFor(Duration.ofSeconds(5));
    loseLaterEntries = stage.consensus.rollBackLater();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rowsAreFoundOnDisksThatTheFolderDoesNotKnow(boolean late) throws IOException {
    List<Machine> known = stage.cluster.machines(Role.DISK);
    for (int host = 5; host <= 8; host++) {
      stage.cluster.addDisk("disk-" + host, "host-" + host);
    }
    stage.world.runFor(Duration.ofSeconds(5));
    for (Machine disk : known) {
      assertThat(stage.run(new Operation.Drain(disk.address().host())).failure()).isNull();
    }
    write("t v=2i 2");
    sql("INSERT INTO young (name) VALUES ('a')");
    stage.world.runFor(Duration.ofSeconds(45));

    acceptTheLoss();
    for (Machine disk : stage.cluster.machines(Role.DISK)) {
      if (late && !known.contains(disk)) {
        stage.killForAWhile(disk, Duration.ofSeconds(3));
      }
    }
    stage.world.runFor(Duration.ofSeconds(15));

    assertThat(sql("SELECT name FROM young")).isEqualTo("[[a]]");
    assertThat(sql("SELECT count(*) FROM t")).isEqualTo("[[2]]");
  }

  @Test
  void anOwnerUnderLostOrdersAcknowledgesNothingWhileADiskIsAwaited() throws IOException {
    moveTheRegionAndWrite();
    stage.world.machine("disk-4").kill();

    acceptTheLoss();
    stage.world.runFor(Duration.ofSeconds(5));
    assertThat(stage.await(client.write(DATABASE, "t v=3i 3")).status()).isEqualTo(503);

    stage.world.runFor(Duration.ofSeconds(40));
    write("t v=3i 3");
    assertThat(sql("SELECT v FROM t WHERE v = 3")).isEqualTo("[[3]]");
  }

  /** They look stopped, but acknowledge writes that the new history would not have. */
  @Test
  void noLossIsAcceptedWhileAQuorumOfDisksIsSilent() throws IOException {
    acceptTheLoss();
    List.of("disk-3", "disk-4").forEach(disk -> stage.world.machine(disk).kill());
    stage.world.runFor(Duration.ofSeconds(45));
    assertThat(stage.cluster.refusals).singleElement().asString().contains("disk-3, disk-4");
    assertThat(stage.state().index()).as("nothing is skipped").isLessThan(1_000_000);

    nameAsGone("disk-3\ndisk-4\n");
    assertThat(sql("SELECT v FROM t")).isEqualTo("[[1]]");
    write("t v=2i 2");
  }

  @Test
  void aLaterLossIsRefusedAtEveryStart() throws IOException {
    acceptTheLoss();
    write("t v=2i 2");
    stage.world.runFor(Duration.ofSeconds(5));
    Runnable loseTheNewEntries = stage.consensus.rollBackLater();
    sql("CREATE TABLE later (id BIGINT PRIMARY KEY)");
    stage.world.runFor(Duration.ofSeconds(5));
    coordinator.kill();
    loseTheNewEntries.run();

    for (int start = 1; start <= 2; start++) {
      stage.cluster.bootIfDown(coordinator);
      stage.world.runFor(Duration.ofSeconds(10));
      assertThat(stage.cluster.refusals).hasSize(start).last().asString().contains("older");
      assertThat(coordinator.volume().paths())
          .contains("outdated")
          .doesNotContain(Consensus.ACCEPT_LOSS);
      coordinator.losePower();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void noFailoverWaitsForDisksThatWereRemovedSince(int count) throws IOException {
    List<Machine> removed = stage.cluster.machines(Role.DISK).subList(0, count);
    // Three hosts' segments have a quorum of two, so a seal would need every replica.
    stage.run(new Operation.Drain("disk-4"));
    write("t v=2i 2");
    Runnable loseTheRemoval = stage.consensus.rollBackLater();
    for (int host = 5; host <= 7; host++) {
      stage.cluster.addDisk("disk-" + host, "host-" + host);
    }
    stage.world.runFor(Duration.ofSeconds(1));
    for (Machine disk : removed) {
      assertThat(stage.run(new Operation.Drain(disk.address().host())).failure()).isNull();
    }
    removed.forEach(stage.cluster::destroy);

    stage.acceptLoss(coordinator, loseTheRemoval);
    stage.world.runFor(Duration.ofSeconds(45));
    assertThat(stage.cluster.refusals).hasSize(count == 1 ? 0 : 1);
    if (count > 1) {
      nameAsGone("disk-1, disk-2, disk-3, disk-4");
    }

    assertThat(sql("SELECT v FROM t ORDER BY v")).isEqualTo("[[1], [2]]");
    write("t v=3i 3");
  }

  private void nameAsGone(String disks) throws IOException {
    coordinator.kill();
    try (var file = coordinator.volume().create(Consensus.ACCEPT_LOSS)) {
      file.write(0, ByteBuffer.wrap(disks.getBytes(StandardCharsets.UTF_8)));
    }
    stage.cluster.bootIfDown(coordinator);
    stage.world.runFor(Duration.ofSeconds(20));
  }

  @Test
  void aTableThatWasPurgedBeforeItsFirstFlushIsRefused() throws IOException {
    write("purged v=1i 1");
    Runnable loseThePurge = stage.consensus.rollBackLater();
    stage.world.runFor(Duration.ofSeconds(5));
    sql("DROP TABLE purged PURGE");
    stage.world.runFor(Duration.ofSeconds(60));

    stage.acceptLoss(coordinator, loseThePurge);
    stage.world.runFor(Duration.ofSeconds(15));

    assertThat(errorOf("SELECT count(*) FROM purged")).contains("could not prove");
    assertThat(sql("SELECT count(*) FROM young")).isEqualTo("[[0]]");
    assertThat(sql("SELECT v FROM t")).isEqualTo("[[1]]");
  }

  /** Its log may be trimmed long before the disk nodes next compare their objects. */
  @Test
  void aPurgedTableLeavesTheRostersWithTheNextDutiesForLogs() {
    Machine disk = stage.world.machine("disk-1");
    var asker = stage.world.machine("asker").boot().network();
    Supplier<List<Long>> roster =
        () ->
            stage
                .await(asker.call(disk.address(), new TakeStock(null), Duration.ofSeconds(1)))
                .roster()
                .regionIds();
    List<Long> before = roster.get();
    sql("CREATE TABLE purged (k TEXT PRIMARY KEY, v BIGINT) WITH (regions = 8)");
    for (int tries = 0; roster.get().equals(before); tries++) {
      assertThat(tries).isLessThan(100);
      stage.world.runFor(Duration.ofMillis(100));
    }

    sql("DROP TABLE purged PURGE");
    stage.world.runFor(Duration.ofSeconds(3));

    assertThat(roster.get()).isEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(strings = {"DROP TABLE t", "TRUNCATE t"})
  void rowsWhoseUndropWasLostStayUntilTheyArePurged(String drop) throws IOException {
    sql("ALTER DATABASE south SET (undrop_window = '5 seconds')");
    sql(drop);
    Runnable loseTheUndrop = stage.consensus.rollBackLater();
    sql("UNDROP TABLE t");
    write("t v=2i 2");
    stage.world.runFor(Duration.ofSeconds(20));

    stage.acceptLoss(coordinator, loseTheUndrop);
    stage.world.runFor(Duration.ofSeconds(90));

    sql("UNDROP TABLE t");
    assertThat(sql("SELECT v FROM t ORDER BY v")).isEqualTo("[[1], [2]]");
  }

  /** An operator who has left a disk node running is told so, and restarts it. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 4})
  void everyWriteThatIsAcknowledgedAfterTheAcceptanceStays(int leftRunning) throws IOException {
    moveTheRegionAndWrite();
    List<Machine> disks = stage.cluster.machines(Role.DISK);
    disks.subList(leftRunning, disks.size()).forEach(Machine::kill);
    stage.acceptLossBesideRunningDisks(List.of(coordinator), loseLaterEntries);
    disks.forEach(stage.cluster::bootIfDown);
    List<Long> acknowledged = writeForSeconds(10, 15);

    if (!stage.cluster.refusals.isEmpty()) {
      assertThat(stage.cluster.refusals).singleElement().asString().contains("disk-1");
      assertThat(stage.state().index()).as("nothing is skipped").isLessThan(1_000_000);
      coordinator.kill();
      disks.forEach(Machine::kill);
      stage.cluster.machines().forEach(stage.cluster::bootIfDown);
      acknowledged = writeForSeconds(1000, 15);
    }

    assertThat(acknowledged).isNotEmpty();
    assertThat(sql("SELECT count(*) FROM t WHERE v >= " + Collections.min(acknowledged)))
        .isEqualTo("[[" + acknowledged.size() + "]]");
    assertThat(stage.cluster.refusals).hasSize(Math.min(leftRunning, 1));
    assertThat(coordinator.volume().paths()).doesNotContain(Consensus.ACCEPT_LOSS);
  }

  /** Each write waits for the one before. */
  private List<Long> writeForSeconds(long firstValue, int seconds) {
    List<Long> acknowledged = new ArrayList<>();
    long end = stage.world.nanoTime() + Duration.ofSeconds(seconds).toNanos();
    for (long v = firstValue; stage.world.nanoTime() < end; v++) {
      if (stage.await(client.write(DATABASE, "t v=%di %d".formatted(v, v))).succeeded()) {
        acknowledged.add(v);
      }
      stage.world.runFor(Duration.ofMillis(100));
    }
    return acknowledged;
  }

  @Test
  void aWriteIsSafeOnceAllRegionsAreListedAsOpen() throws IOException {
    moveTheRegionAndWrite();

    acceptTheLoss();
    long deadline = stage.world.nanoTime() + Stage.LIMIT.toNanos();
    while (!stage.await(stage.ask(new AdminRequest.ListRegions(null))).regions().stream()
        .allMatch(region -> region.state().equals("open"))) {
      assertThat(stage.world.nanoTime()).isLessThan(deadline);
      stage.world.runFor(Duration.ofMillis(10));
    }
    assertThat(stage.await(client.write(DATABASE, "t v=3i 3")).error()).isEmpty();

    stage.world.runFor(Duration.ofSeconds(15));
    assertThat(sql("SELECT v FROM t WHERE v = 3")).isEqualTo("[[3]]");
  }

  @Test
  void aSerialColumnGoesOnAfterRowsThatAreUndropped() throws IOException {
    sql("INSERT INTO young (id, name) VALUES (11, 'a'), (12, 'b')");
    stage.world.runFor(Duration.ofSeconds(5));
    acceptTheLoss();
    stage.world.runFor(Duration.ofSeconds(15));

    sql("TRUNCATE young");
    sql("ALTER TABLE young ALTER id RESTART WITH 10");
    sql("INSERT INTO young (name) VALUES ('reloaded')");
    assertThat(sql("SELECT id FROM young")).isEqualTo("[[10]]");
    sql("TRUNCATE young");
    sql("UNDROP TABLE young AS reloaded");
    sql("UNDROP TABLE young");
    assertThat(errorOf("INSERT INTO young (name) VALUES ('c')")).contains("RESTART WITH", "12");
    sql("ALTER TABLE young ALTER id RESTART WITH 13");
    sql("INSERT INTO young (name) VALUES ('c')");

    assertThat(sql("SELECT name FROM young ORDER BY id")).isEqualTo("[[a], [b], [c]]");
  }

  /** Only the lost catalog knew the value of a row that is deleted. */
  @Test
  void noSerialValueIsGivenOutUntilTheOperatorNamesTheNext() throws IOException {
    sql("INSERT INTO young (id, name) VALUES (7, 'kept'), (268435455, 'large')");
    sql("INSERT INTO young (name) VALUES ('gone')");
    sql("DELETE FROM young WHERE id > 7");
    stage.world.runFor(Duration.ofSeconds(5));
    acceptTheLoss();
    stage.world.runFor(Duration.ofSeconds(15));

    String insert = "INSERT INTO young (name) VALUES ('new') RETURNING id";
    assertThat(errorOf(insert)).contains("ALTER TABLE young ALTER id RESTART WITH");
    assertThat(errorOf("ALTER TABLE young ALTER id RESTART WITH 7")).contains("above 7");
    sql("INSERT INTO young (id, name) VALUES (8, 'given')");
    assertThat(errorOf("INSERT INTO young VALUES (9, 'with'), (DEFAULT, 'without')"))
        .contains("RESTART WITH");
    sql("ALTER TABLE young ALTER COLUMN id RESTART WITH 300000000");

    assertThat(sql(insert)).isEqualTo("[[300000000]]");
    assertThat(sql("SELECT name FROM young ORDER BY id")).isEqualTo("[[kept], [given], [new]]");
  }

  @Test
  void aSerialColumnRestartsOnlyAheadAndWithinItsType() {
    sql("ALTER TABLE young ALTER id RESTART 5");
    assertThat(sql("INSERT INTO young (name) VALUES ('a') RETURNING id")).isEqualTo("[[5]]");
    sql("DELETE FROM young WHERE id = 5");

    assertThat(errorOf("ALTER TABLE young ALTER id RESTART WITH 5")).contains("above 5");
    assertThat(errorOf("ALTER TABLE young ALTER id RESTART WITH 3000000000")).contains("range");
    assertThat(errorOf("ALTER TABLE young ALTER name RESTART WITH 9")).contains("not a serial");
    assertThat(errorOf("ALTER TABLE young ALTER id RESTART")).isNotEmpty();
    assertThat(sql("INSERT INTO young (name) VALUES ('b') RETURNING id")).isEqualTo("[[6]]");
  }

  private String errorOf(String statement) {
    return client.decide(DATABASE, statement).error();
  }

  private void moveTheRegionAndWrite() {
    var catalog = stage.state().catalog();
    long table = catalog.findTable(catalog.database(DATABASE).id(), "t").id();
    long region = stage.state().regions().ofTable(table).getFirst().id();
    assertThat(stage.run(new Operation.MoveRegion(region, null)).failure()).isNull();
    write("t v=2i 2");
    stage.world.runFor(Duration.ofSeconds(5));
  }

  private void acceptTheLoss() throws IOException {
    stage.acceptLoss(coordinator, loseLaterEntries);
  }

  private void write(String line) {
    assertThat(client.untilDecided(() -> client.write(DATABASE, line)).error()).isEmpty();
  }

  private String sql(String statement) {
    var answer = client.decide(DATABASE, statement);
    assertThat(answer.error()).isEmpty();
    return answer.rows().rows().toString();
  }
}
