package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.Region;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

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

    BooleanSupplier serves =
        () ->
            stage.state().regions().get(id).tenure().confirmedAt() != 0
                && stage.owner(stage.state().regions().get(id)).equals(large);
    assertThat(stage.world.runUntil(serves, Duration.ofSeconds(10))).isTrue();
    assertThat(stage.world.runUntil(() -> !serves.getAsBoolean(), Duration.ofSeconds(35)))
        .as("it leaves the large node while its flush is held back")
        .isFalse();
    assertThat(killed).hasSize(3);
    stage.cluster.dropStorageCalls((_, _) -> false);
    stage.settle();
  }
}
