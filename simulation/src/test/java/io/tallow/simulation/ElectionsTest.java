package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.raft.SimulatedVoters;
import io.tallow.wire.RaftRequest;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The whole cluster under the real rules for elections, with Raft's messages on its links. */
final class ElectionsTest {
  private static final int BYTES_A_SECOND = 250_000;

  private Stage stage;
  private SimulatedVoters voters;

  static LongStream seeds() {
    return SimulationTest.seeds("1-3");
  }

  @Test
  void invariantsHoldUnderRandomFaults() {
    assertThat(
            SimulationTest.failuresOf(SimulationTest.seeds("1-30"), ElectionsTest::runRandomFaults))
        .isEmpty();
  }

  @Test
  void aSeedReproducesItsRun() {
    assertThat(runRandomFaults(7)).isEqualTo(runRandomFaults(7));
  }

  /** Each new leader finds the same orders unconfirmed, and a client keeps adding to them. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aFailoverBehindNarrowLinksStartsNoStorm(long seed) {
    begin(seed);
    NarrowLinkTest.addWideTables(stage);
    narrowTheCoordinatorsLinks();
    stage.world.machine(stage.firstOwner).kill();
    stage.world.schedule(Duration.ofSeconds(4), stage.leader()::resume);
    stage.leader().pause();

    createATableEachSecondFor(30);
    List<String> settled = voters.leaders();
    List<CompletableFuture<?>> later = createATableEachSecondFor(15);

    assertThat(voters.leaders()).hasSizeLessThanOrEqualTo(6).isEqualTo(settled);
    assertThat(later).allMatch(CompletableFuture::isDone);
    assertThat(stage.state().regions().unconfirmed()).isEmpty();
    assertThat(stage.results("failover")).hasSize(1);
  }

  /** The burst stands for the first calls of a leader of many more hosts than are simulated. */
  @ParameterizedTest
  @MethodSource("seeds")
  void leadershipSettlesThoughEveryNewLeaderFillsItsLink(long seed) {
    begin(seed);
    narrowTheCoordinatorsLinks();
    var burst = new RaftRequest.AskStanding(null, " ".repeat(3 * BYTES_A_SECOND));
    int swamped = 0;
    long calmFrom = stage.world.nanoTime() + Duration.ofSeconds(20).toNanos();
    while (stage.world.nanoTime() < calmFrom + Duration.ofSeconds(40).toNanos()) {
      if (swamped < voters.leaders().size()) {
        assertThat(stage.world.nanoTime())
            .as("the time of election %d", swamped + 1)
            .isLessThan(calmFrom);
        swamped = voters.leaders().size();
        var _ =
            stage
                .leader()
                .addLoop()
                .network()
                .call(stage.world.machine("nobody").address(), burst, Stage.LIMIT);
      }
      stage.world.runFor(Duration.ofMillis(20));
    }

    assertThat(voters.leaders()).hasSizeGreaterThan(2);
    stage.await(stage.change(Stage.addColumn("pitch")));
    assertThat(stage.results("failover")).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void coordinatorsASecondApartReplaceADeadLeaderAndKeepTheNext(long seed) {
    begin(seed);
    List<Machine> all = stage.cluster.machines(Role.COORDINATOR);
    all.forEach(one -> delay(one, all, Duration.ofMillis(500)));
    stage.world.runFor(Duration.ofSeconds(20));
    Machine first = stage.leader();
    first.losePower();
    stage.until("another leads", () -> !stage.leader().equals(first));
    List<String> settled = voters.leaders();

    stage.owner(stage.region()).kill();
    stage.awaitService();
    stage.world.runFor(Duration.ofSeconds(60));
    stage.await(stage.change(Stage.addColumn("pitch")));
    assertThat(voters.leaders()).isEqualTo(settled);
  }

  /** In several cells it would not hand over. Its link slows gradually, so no poll is missed. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aLeaderThatAloneIsFarAwayIsReplaced(long seed) {
    begin(seed);
    growToTwoCells();
    Machine far = stage.leader();
    for (int millis = 100; millis <= 1_000; millis += 100) {
      delay(far, stage.cluster.machines(), Duration.ofMillis(millis));
      stage.world.runFor(Duration.ofSeconds(1));
    }
    List<String> settled = voters.leaders();
    stage.world.runFor(Duration.ofSeconds(10));

    assertThat(stage.leader()).isNotEqualTo(far);
    assertThat(voters.leaders()).isEqualTo(settled);
  }

  @Test
  void aLeaderOfSeveralCellsStaysThoughItIsShortOfCores() {
    begin(1);
    growToTwoCells();
    Impairment.PROCESSOR.apply(stage.world, List.of(stage.leader()), stage.cluster.machines());
    stage.world.runFor(Duration.ofSeconds(15));
    stage.owner(stage.region()).kill();
    stage.awaitService();

    assertThat(voters.leaders()).hasSize(1);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aPauseDoesNotDelayTheNextElection(long seed) {
    begin(seed);
    List<Machine> all = stage.cluster.machines(Role.COORDINATOR);
    all.forEach(Machine::pause);
    stage.world.runFor(Duration.ofMillis(1_500));
    all.forEach(Machine::resume);
    stage.world.runFor(Duration.ofSeconds(2));
    Machine leader = stage.leader();
    leader.losePower();

    assertThat(stage.world.runUntil(() -> !stage.leader().equals(leader), Duration.ofMillis(600)))
        .isTrue();
  }

  private static Simulation.Summary runRandomFaults(long seed) {
    var simulation = new Simulation(seed);
    simulation.cluster.holdRealElections();
    return simulation.run();
  }

  private void begin(long seed) {
    stage = new Stage(seed, null, cluster -> voters = cluster.holdRealElections());
    stage.slowLoad(Duration.ofSeconds(1));
  }

  private void growToTwoCells() {
    for (int host = 5; host <= 26; host++) {
      stage.cluster.addNode("disk-" + host, Role.DISK, "host-" + host);
      stage.cluster.addNode("storage-" + host, Role.STORAGE, "host-" + host);
    }
    stage.until("there are two cells", () -> stage.state().sites().countCells() == 2);
    stage.world.runFor(Duration.ofSeconds(2));
  }

  private void narrowTheCoordinatorsLinks() {
    stage
        .cluster
        .machines(Role.COORDINATOR)
        .forEach(each -> stage.world.links().narrow(each.address(), BYTES_A_SECOND));
  }

  private void delay(Machine from, List<Machine> recipients, Duration delay) {
    recipients.stream()
        .filter(to -> !to.equals(from))
        .forEach(to -> stage.world.links().impair(from.address(), to.address(), delay, 0));
  }

  private List<CompletableFuture<?>> createATableEachSecondFor(int seconds) {
    List<CompletableFuture<?>> created = new ArrayList<>();
    for (int i = 0; i < seconds; i++) {
      created.add(stage.change(Stage.createTable("t" + stage.world.nanoTime(), 1)));
      stage.world.runFor(Duration.ofSeconds(1));
    }
    return created;
  }
}
