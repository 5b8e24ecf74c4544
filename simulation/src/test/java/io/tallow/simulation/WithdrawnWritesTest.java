package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.consensus.Consensus;
import io.tallow.coordinator.state.Region;
import io.tallow.simulation.TextClient.Answer;
import io.tallow.wire.DiskRequest.Stock;
import io.tallow.wire.DiskRequest.TakeStock;
import io.tallow.wire.Role;
import io.tallow.wire.Segment;
import io.tallow.wire.runtime.Network;
import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.SimulatedVolume;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A write that full disks cannot take holds up no query, and never appears afterwards (S9). */
final class WithdrawnWritesTest {
  private static final String DATABASE = "south";
  private static final long ROOMY = 1L << 40;

  private static final class StillWaiting extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private Stage stage;
  private TextClient client;

  @Test
  void queriesGoOnAndARestartDoesNotBringTheWriteBack() {
    failAWriteThatOneDiskStores(_ -> {});
    assertThatTheSumIs(1);

    makeRoomAndWrite();
    stage.cluster.machines().forEach(Machine::kill);
    stage.cluster.machines().forEach(stage.cluster::bootIfDown);
    stage.world.runFor(Duration.ofSeconds(15));
    assertThatTheSumIs(101);
  }

  @Test
  void norDoesAFailoverAfterAllDisksHaveStoredIt() {
    failAWriteThatOneDiskStores(_ -> {});
    // All disks get the entry while the coordinators commit its withdrawal.
    stage.atCommit(this::hasWithdrawn, this::makeRoomBeforeTheOwnerHears);
    stage.world.runFor(Duration.ofSeconds(10));
    makeRoomAndWrite();

    stage.owner(region()).kill();
    stage.world.runFor(Duration.ofSeconds(5));
    assertThatTheSumIs(101);
  }

  /** A coordinator on an older folder takes all before a gap for trimmed, and would skip it. */
  @Test
  void theDisksHoldTheLogWithoutAGap() {
    failAWriteThatOneDiskStores(_ -> {});
    assertThatTheSumIs(1);
    makeRoomAndWrite();
    stage.world.runFor(Duration.ofSeconds(1));

    Network network = stage.world.machine("asker").boot().network();
    long lease = region().lease();
    for (Machine disk : disks()) {
      Stock stock =
          stage.await(network.call(disk.address(), new TakeStock(null), Duration.ofSeconds(1)));
      assertThat(stock.logs())
          .filteredOn(log -> log.lease() == lease)
          .singleElement()
          .satisfies(log -> assertThat(log.runs()).hasSize(1));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLoneCoordinatorOnAnOlderFolderDoesNotBringItBack(boolean allRestart) throws IOException {
    startWithOneRow(SimulatedCluster::keepOneCoordinator);
    Machine coordinator = stage.leader();
    SimulatedVolume older = coordinator.volume().copy();
    Runnable loseLaterEntries = stage.consensus.rollBackLater();
    failAWriteThatOneDiskStores();
    assertThatTheSumIs(1);

    (allRestart ? stage.cluster.machines() : disks()).forEach(Machine::losePower);
    coordinator.losePower();
    makeRoom();
    // The catalog goes back, which the usual checks would report.
    stage.consensus.afterEachCommit(() -> {});
    loseLaterEntries.run();
    stage.consensus.beginEra();
    older.create(Consensus.ACCEPT_LOSS).close();
    older.syncFolder("");
    coordinator.replaceVolume(older);
    stage.cluster.machines().forEach(stage.cluster::bootIfDown);
    stage.world.runFor(Duration.ofSeconds(15));
    assertThatTheSumIs(1);
  }

  @Test
  void norDoThreeCoordinatorsOnOlderFolders() throws IOException {
    startWithOneRow(_ -> {});
    Runnable loseLaterEntries = stage.consensus.rollBackLater();
    failAWriteThatOneDiskStores();
    assertThatTheSumIs(1);

    stage.cluster.machines().forEach(Machine::losePower);
    makeRoom();
    stage.acceptLoss(stage.cluster.machines(Role.COORDINATOR), loseLaterEntries);
    stage.cluster.machines().forEach(stage.cluster::bootIfDown);
    stage.world.runFor(Duration.ofSeconds(15));
    assertThatTheSumIs(1);
  }

  /** A disk may yet find the entry, so without a note no query may miss it. */
  @Test
  void nothingIsWithdrawnWhileNoDiskCanSyncTheNote() throws IOException {
    startWithOneRow(_ -> {});
    Runnable loseLaterEntries = stage.consensus.rollBackLater();
    Machine keeper = firstReplica();
    fillAllBut(keeper);
    var write = client.write(DATABASE, "t v=10i 2");
    stage.world.runFor(Duration.ofMillis(500));
    fill(keeper);
    assertThat(stage.await(write).status()).isEqualTo(503);
    Answer meanwhile = stage.await(client.sql(DATABASE, "SELECT sum(v)::bigint FROM t"));

    stage.cluster.machines().forEach(Machine::losePower);
    makeRoom();
    // A loss of power may keep a file that was never synced. Here it keeps none.
    for (Machine disk : disks()) {
      List.copyOf(disk.volume().paths()).stream()
          .filter(path -> path.startsWith("withdrawn-"))
          .forEach(disk.volume()::delete);
    }
    stage.acceptLoss(stage.cluster.machines(Role.COORDINATOR), loseLaterEntries);
    // With one replica silent, the seal must count the one that has the entry.
    stage.cluster.machines().forEach(stage.cluster::bootIfDown);
    disks().stream().filter(disk -> !disk.equals(keeper)).findFirst().orElseThrow().kill();
    stage.world.runFor(Duration.ofSeconds(50));

    assertThatTheSumIs(meanwhile.succeeded() ? meanwhile.rows().integer(0, 0) : 11);
  }

  @Test
  void queriesGoOnOnceOneDiskCanSyncIt() {
    startWithOneRow(_ -> {});
    disks().forEach(WithdrawnWritesTest::fill);
    assertThat(stage.await(client.write(DATABASE, "t v=10i 2")).status()).isEqualTo(503);
    stage.world.runFor(Duration.ofSeconds(5));
    assertThat(hasWithdrawn()).isFalse();

    firstReplica().volume().beforeEachSync(() -> {});
    assertThatTheSumIs(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void everyAnswerIsRightWhileDisksFillAndNodesFail(int seed) {
    stage = new Stage(seed);
    stage.slowLoad(Duration.ofMillis(400));
    var random = stage.world.random();
    boolean[] sawWithdrawal = {false};
    stage.atCommit(this::hasWithdrawn, () -> sawWithdrawal[0] = true);
    for (int round = 0; round < 4; round++) {
      fillAllBut(disks().get(random.nextInt(disks().size())));
      List<Machine> victims =
          stage.cluster.machines(random.nextBoolean() ? Role.STORAGE : Role.COORDINATOR);
      Machine victim = victims.get(random.nextInt(victims.size()));
      stage.world.schedule(
          Duration.ofMillis(random.nextInt(3900, 7000)),
          () -> stage.killForAWhile(victim, Duration.ofSeconds(1)));
      stage.world.runFor(Duration.ofMillis(random.nextInt(4000, 6000)));
      makeRoom();
      stage.world.runFor(Duration.ofSeconds(6));
      stage.settle();
    }
    assertThat(sawWithdrawal[0]).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "only they can record a withdrawal",
      withExceptions = AssertionError.class)
  void queriesGoOnWithoutTheCoordinatorsToo() {
    failAWriteThatOneDiskStores(_ -> {});
    stage.cluster.machines(Role.COORDINATOR).forEach(Machine::kill);
    assertThatTheSumIs(1);
  }

  @Test
  @ExpectedToFail(
      value = "disks could note a withdrawal, but writes would then wait for the coordinators",
      withExceptions = StillWaiting.class)
  void orIfTheDisksAreMerelyFull() {
    failAWriteThatFitsNoReserveWithoutTheCoordinators();

    Answer answer = stage.await(client.sql(DATABASE, "SELECT sum(v)::bigint FROM t"));
    if (answer.status() == 503) {
      throw new StillWaiting();
    }
    assertThat(answer.rows().integer(0, 0)).isEqualTo(1);
  }

  @Test
  void roomAloneEndsThatWaitAndWritesGoOn() {
    failAWriteThatFitsNoReserveWithoutTheCoordinators();

    makeRoom();
    stage.world.runFor(Duration.ofSeconds(5));

    assertThat(stage.await(client.write(DATABASE, "t v=100i 1")).error()).isEmpty();
    Answer answer = stage.await(client.sql(DATABASE, "SELECT max(v) FROM t"));
    assertThat(answer.error()).isEmpty();
    assertThat(answer.rows().integer(0, 0)).isEqualTo(100);
  }

  private void failAWriteThatFitsNoReserveWithoutTheCoordinators() {
    startWithOneRow(_ -> {});
    stage.cluster.machines(Role.COORDINATOR).forEach(Machine::kill);
    Machine roomy = firstReplica();
    disks().stream()
        .filter(disk -> !disk.equals(roomy))
        .forEach(disk -> disk.volume().setFreeBytes(1));
    stage.world.runFor(Duration.ofSeconds(3));
    String lines =
        stage
            .world
            .random()
            .longs(10_000, 2, 1L << 50)
            .mapToObj(time -> "t v=10i " + time)
            .collect(Collectors.joining("\n"));
    assertThat(stage.await(client.write(DATABASE, lines)).status()).isEqualTo(503);
    stage.world.runFor(Duration.ofSeconds(5));
  }

  /** Why those queries wait: a seal may yet keep the write. */
  @Test
  void noQueryMissesAWriteThatCannotBeWithdrawn() {
    failAWriteThatOneDiskStores(_ -> {});
    stage.cluster.machines(Role.COORDINATOR).forEach(Machine::kill);
    Answer meanwhile = stage.await(client.sql(DATABASE, "SELECT sum(v)::bigint FROM t"));

    // With one replica silent, the seal must count the one that has the entry.
    Segment open = stage.state().leases().get(region().lease()).lastSegment();
    stage.world.machine(open.replicas().getLast().name()).pause();
    stage.owner(region()).kill();
    makeRoom();
    stage.cluster.machines().forEach(stage.cluster::bootIfDown);
    stage.world.runFor(Duration.ofSeconds(15));

    assertThatTheSumIs(meanwhile.succeeded() ? meanwhile.rows().integer(0, 0) : 11);
  }

  private void failAWriteThatOneDiskStores(Consumer<SimulatedCluster> beforeBoot) {
    startWithOneRow(beforeBoot);
    failAWriteThatOneDiskStores();
  }

  private void startWithOneRow(Consumer<SimulatedCluster> beforeBoot) {
    stage = new Stage(1, Duration.ofMinutes(3), beforeBoot);
    client = new TextClient(stage.world, stage.cluster);
    stage.stopLoad();
    client.decide(null, "CREATE DATABASE south WITH (regions = 1)");
    assertThat(client.untilDecided(() -> client.write(DATABASE, "t v=1i 1")).error()).isEmpty();
    stage.world.runFor(Duration.ofSeconds(5));
  }

  private void failAWriteThatOneDiskStores() {
    fillAllBut(firstReplica());
    assertThat(stage.await(client.write(DATABASE, "t v=10i 2")).status()).isEqualTo(503);
  }

  private Machine firstReplica() {
    Segment open = stage.state().leases().get(region().lease()).lastSegment();
    return stage.world.machine(open.replicas().getFirst().name());
  }

  private void makeRoomBeforeTheOwnerHears() {
    makeRoom();
    stage.cluster.machines(Role.COORDINATOR).forEach(Machine::pause);
    stage.world.schedule(
        Duration.ofSeconds(4),
        () -> stage.cluster.machines(Role.COORDINATOR).forEach(Machine::resume));
  }

  private boolean hasWithdrawn() {
    return stage.state().leases().all().stream()
        .anyMatch(lease -> lease.segments().stream().anyMatch(Segment::withdrawn));
  }

  private void fillAllBut(Machine roomy) {
    disks().stream().filter(disk -> !disk.equals(roomy)).forEach(WithdrawnWritesTest::fill);
  }

  private static void fill(Machine disk) {
    disk.volume().setFreeBytes(1);
    // What a disk takes from its reserve then fails too, but may be found after a restart.
    disk.volume()
        .beforeEachSync(() -> {
          throw new IOException("Input/output error");
        });
  }

  private void makeRoom() {
    disks().forEach(disk -> disk.volume().setFreeBytes(ROOMY));
    disks().forEach(disk -> disk.volume().beforeEachSync(() -> {}));
  }

  private void makeRoomAndWrite() {
    makeRoom();
    assertThat(client.untilDecided(() -> client.write(DATABASE, "t v=100i 3")).error()).isEmpty();
  }

  private void assertThatTheSumIs(long sum) {
    Answer answer = stage.await(client.sql(DATABASE, "SELECT sum(v)::bigint FROM t"));
    assertThat(answer.error()).isEmpty();
    assertThat(answer.rows().integer(0, 0)).isEqualTo(sum);
  }

  private List<Machine> disks() {
    return stage.cluster.machines(Role.DISK);
  }

  private Region region() {
    var catalog = stage.state().catalog();
    long table = catalog.findTable(catalog.database(DATABASE).id(), "t").id();
    return stage.state().regions().ofTable(table).getFirst();
  }
}
