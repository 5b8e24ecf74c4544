package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.Node;
import io.tallow.coordinator.state.Region;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.Operation;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** All storage nodes crash, and come back with too little memory for any region's tail. */
final class LessMemoryTest {
  static LongStream seeds() {
    return LongStream.rangeClosed(1, 8);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyRegionOpensWithAllItsRowsThoughNodesFailMeanwhile(long seed) {
    var stage = new Stage(seed, Duration.ofMinutes(3));
    stage.until("a manifest", () -> stage.region().contents().manifest() != null);
    List<Machine> owners = stage.cluster.machines(Role.STORAGE);
    stage.cluster.flushBytes = 32 << 20;
    owners.forEach(Machine::kill);
    owners.forEach(stage.cluster::bootIfDown);
    stage.world.runFor(Duration.ofSeconds(10));
    var hasCommittedWhileOpening = new AtomicBoolean();
    stage
        .world
        .links()
        .observeWith((_, request, _, _) -> {
          if (request instanceof CoordinatorRequest.CommitManifest commit) {
            for (Region region : stage.state().regions().opening()) {
              hasCommittedWhileOpening.compareAndSet(false, region.id() == commit.regionId());
            }
          }
        });

    owners.forEach(Machine::kill);
    stage.cluster.unflushedLimit = 1024;
    owners.forEach(stage.cluster::bootIfDown);
    assertThat(stage.world.runUntil(hasCommittedWhileOpening::get, Stage.LIMIT)).isTrue();
    List<Machine> victims = stage.cluster.machines(seed % 2 == 0 ? Role.DISK : Role.STORAGE);
    stage.killForAWhile(
        victims.get(stage.world.random().nextInt(victims.size())), Duration.ofSeconds(3));
    stage.world.runFor(Duration.ofSeconds(10));
    assertThat(stage.state().regions().opening()).isEmpty();

    stage.cluster.unflushedLimit = 64 << 20;
    owners.forEach(Machine::kill);
    owners.forEach(stage.cluster::bootIfDown);
    stage.settle();
  }

  @Test
  void aRegionWhoseFlushIsHeldBackGoesToANodeWithTheMemoryForIt() {
    var held = holdAFlush();

    held.assertStaysFor(Duration.ofSeconds(35));

    held.stage.cluster.dropStorageCalls((_, _) -> false);
    held.stage.settle();
  }

  @Test
  void aDrainLeavesItThereUntilTheHoldEnds() {
    var held = holdAFlush();
    Stage stage = held.stage;

    long drain = stage.await(stage.start(new Operation.Drain(held.large))).id();

    held.assertStaysFor(Duration.ofSeconds(35));
    assertThat(stage.regionsOn(held.large)).isOne();
    assertThat(stage.results("move_region")).allMatch(move -> move.failure() == null);
    stage.cluster.dropStorageCalls((_, _) -> false);
    stage.until("the drain ends", () -> stage.ledger().result(drain) != null);
    assertThat(stage.ledger().result(drain).failure()).isNull();
    assertThat(stage.regionsOn(held.large)).isZero();
    stage.settle();
  }

  @Test
  void itReturnsToTheLargeNodeIfThatRestartsAmidItsDrain() {
    var held = holdAFlush();
    Stage stage = held.stage;
    var _ = stage.await(stage.start(new Operation.Drain(held.large)));
    held.assertStaysFor(Duration.ofSeconds(3));

    stage.killForAWhile(stage.world.machine(held.large), Duration.ofSeconds(5));

    assertThat(stage.world.runUntil(() -> !held.serves(), Duration.ofSeconds(5))).isTrue();
    assertThat(stage.world.runUntil(held::serves, Duration.ofSeconds(15))).isTrue();
    stage.cluster.dropStorageCalls((_, _) -> false);
    stage.world.runFor(Duration.ofSeconds(70));
    assertThat(stage.run(new Operation.Drain(held.large)).failure()).isNull();
    assertThat(stage.regionsOn(held.large)).isZero();
    stage.settle();
  }

  @Test
  @ExpectedToFail(
      value = "the failover empties the node, which ends its drain before the region returns",
      withExceptions = AssertionError.class)
  void thatDrainDoesNotSucceedMeanwhile() {
    var held = holdAFlush();
    Stage stage = held.stage;
    long drain = stage.await(stage.start(new Operation.Drain(held.large))).id();
    held.assertStaysFor(Duration.ofSeconds(3));

    stage.killForAWhile(stage.world.machine(held.large), Duration.ofSeconds(5));
    stage.until("its closing", () -> !held.serves());
    stage.until("its return", held::serves);

    var result = stage.ledger().result(drain);
    assertThat(result != null && result.failure() == null).as("the drain has succeeded").isFalse();
  }

  @Test
  void aDrainGivesItToAnotherLargeNode() {
    var held = holdAFlush();
    Stage stage = held.stage;
    stage.cluster.addNode("storage-9", Role.STORAGE, "host-9");

    assertThat(stage.run(new Operation.Drain(held.large)).failure()).isNull();

    assertThat(stage.ownerName(stage.region())).isEqualTo("storage-9");
    assertThat(stage.region().isFlushHeld()).isTrue();
    stage.awaitService();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOperatorCannotMoveItToASmallNode(boolean namesTheNode) {
    var held = holdAFlush();
    var move = new Operation.MoveRegion(held.id, namesTheNode ? held.small : null);

    long id = held.stage.await(held.stage.start(move)).id();

    held.assertStaysFor(Duration.ofSeconds(15));
    assertThat(held.stage.ledger().result(id).failure().message()).contains("held back");
  }

  /** A region that only {@code large} can open while its flush is held back. */
  private record Held(Stage stage, long id, String small, String large, List<Machine> killed) {
    boolean serves() {
      Region region = stage.state().regions().get(id);
      return region.tenure().confirmedAt() != 0 && stage.ownerName(region).equals(large);
    }

    void assertStaysFor(Duration time) {
      assertThat(stage.world.runUntil(() -> !serves(), time))
          .as("it leaves the large node while its flush is held back")
          .isFalse();
      assertThat(killed).hasSize(3);
    }
  }

  private static Held holdAFlush() {
    var stage = new Stage(1, Duration.ofMinutes(3));
    long id = stage.region().id();
    List<Machine> owners = stage.cluster.machines(Role.STORAGE);
    stage.cluster.flushBytes = 32 << 20;
    owners.forEach(Machine::kill);
    owners.forEach(stage.cluster::bootIfDown);
    stage.world.runFor(Duration.ofSeconds(10));
    stage.stopLoad();
    owners.forEach(Machine::kill);
    stage.cluster.unflushedLimit = 1024;
    stage.cluster.mostRegions = 1000;
    List<Machine> killed = new ArrayList<>();
    stage.cluster.dropStorageCalls((machine, request) -> {
      boolean dies =
          request instanceof CoordinatorRequest.CommitManifest commit && commit.regionId() == id;
      if (dies) {
        killed.add(machine);
        stage.world.schedule(
            Duration.ZERO, () -> stage.killForAWhile(machine, Duration.ofSeconds(2)));
      }
      return dies;
    });
    owners.forEach(stage.cluster::bootIfDown);
    assertThat(stage.world.runUntil(() -> killed.size() == 3, Duration.ofSeconds(60))).isTrue();
    stage.world.runFor(Duration.ofSeconds(8));
    assertThat(stage.state().regions().opening())
        .as("regions that were only flushed beside it")
        .extracting(Region::id)
        .containsExactly(id);
    assertThat(stage.await(stage.ask(new AdminRequest.ListNodes())).nodes())
        .anyMatch(node -> node.toString().matches(".*regions .*\\b" + id + "\\b.* need a flush.*"));

    Machine small = stage.owner(stage.state().regions().get(id));
    Machine large = owners.stream().filter(node -> !node.equals(small)).findFirst().orElseThrow();
    large.kill();
    stage.cluster.unflushedLimit = 64 << 20;
    stage.cluster.mostRegions = 10_000;
    stage.cluster.bootIfDown(large);

    var held = new Held(stage, id, nameOf(stage, small), nameOf(stage, large), killed);
    assertThat(stage.world.runUntil(held::serves, Duration.ofSeconds(10))).isTrue();
    return held;
  }

  private static String nameOf(Stage stage, Machine machine) {
    return stage.state().nodes(Role.STORAGE).stream()
        .map(Node::name)
        .filter(name -> stage.world.machine(name).equals(machine))
        .findFirst()
        .orElseThrow();
  }
}
