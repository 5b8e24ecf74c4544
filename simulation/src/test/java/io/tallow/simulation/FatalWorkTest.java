package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.coordinator.state.Region;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Work that is too much for one storage node must not be handed on until it has killed them all.
 */
class FatalWorkTest {
  private final Stage stage = new Stage(1);

  @Test
  void aCompactionThatKillsItsOwnerIsHeldAfterTwo() {
    long poisoned = stage.region().id();
    List<Machine> killed =
        killOnCommit(commit -> commit.regionId() == poisoned && commit.flushedBefore() == null);
    for (int wait = 0; wait < 10 && killed.size() < 2; wait++) {
      stage.world.runFor(Duration.ofSeconds(20));
    }
    stage.world.runFor(Duration.ofSeconds(40));

    assertThat(killed).hasSize(2);
    stage.settle();
  }

  @Test
  void aFlushOfInheritedRowsThatKillsItsOwnerIsTriedEverMoreSeldom() {
    long poisoned = stage.region().id();
    List<Machine> killed =
        killOnCommit(commit -> commit.regionId() == poisoned && commit.flushedBefore() != null);
    stage.world.runFor(Duration.ofSeconds(60));
    assertThat(killed).as("the first owner, one heir and a trial").hasSize(3);

    stage.stopLoad();
    stage.world.runFor(Duration.ofMinutes(4));
    assertThat(killed).hasSize(4);
    stage.settle();
  }

  @Test
  void aNewLeaderKeepsHoldingAFatalFlush() {
    long poisoned = stage.region().id();
    List<Machine> killed =
        killOnCommit(commit -> commit.regionId() == poisoned && commit.flushedBefore() != null);
    stage.world.runFor(Duration.ofSeconds(40));
    int before = killed.size();
    stage.stopLoad();
    stage.killForAWhile(stage.leader(), Duration.ofSeconds(2));
    stage.world.runFor(Duration.ofSeconds(20));

    assertThat(killed).hasSize(before);
  }

  @Test
  void aLeaderThatIsLostWithEachOwnerStillCountsThem() {
    long poisoned = stage.region().id();
    List<Machine> killed =
        killOnCommit(commit -> {
          boolean isFatal = commit.regionId() == poisoned && commit.flushedBefore() != null;
          if (isFatal) {
            stage.world.schedule(
                Duration.ZERO, () -> stage.killForAWhile(stage.leader(), Duration.ofSeconds(2)));
          }
          return isFatal;
        });
    stage.world.runFor(Duration.ofSeconds(60));

    assertThat(killed).hasSize(3);
  }

  @Test
  void aNewLeaderKeepsHoldingAFatalCompaction() {
    long poisoned = stage.region().id();
    List<Machine> killed =
        killOnCommit(commit -> commit.regionId() == poisoned && commit.flushedBefore() == null);
    assertThat(stage.world.runUntil(() -> killed.size() == 2, Duration.ofSeconds(200))).isTrue();
    stage.killForAWhile(stage.leader(), Duration.ofSeconds(2));
    stage.world.runFor(Duration.ofSeconds(40));

    assertThat(killed).hasSize(2);
  }

  @Test
  void newLeadersDoNotProlongAHold() {
    long poisoned = stage.region().id();
    List<Machine> killed =
        killOnCommit(commit -> commit.regionId() == poisoned && commit.flushedBefore() != null);
    stage.until("two owners are lost", () -> killed.size() == 2);
    stage.cluster.dropStorageCalls((_, _) -> false);
    for (int leader = 0; leader < 5; leader++) {
      stage.killForAWhile(stage.leader(), Duration.ofSeconds(2));
      stage.world.runFor(Duration.ofSeconds(5));
    }

    assertThat(stage.region().contents().replay()).isEmpty();
  }

  /** Each owner dies in its flush, but only if that begins soon after it has taken over. */
  @ParameterizedTest
  @ValueSource(ints = {2, 8})
  void crashesThatAFlushDidNotCauseHoldItForLessThanThePromise(int crashes) {
    Region region = stage.region();
    stage.cluster.dropStorageCalls(
        (_, request) -> request instanceof CoordinatorRequest.CommitManifest);
    for (int crash = 0; crash <= crashes; crash++) {
      Machine owner = stage.owner(stage.now(region));
      stage.until("the region opens", () -> stage.now(region).tenure().isConfirmed());
      stage.world.runFor(Duration.ofMillis(2500));
      stage.killForAWhile(owner, Duration.ofSeconds(1));
      stage.until("an heir is named", () -> !stage.owner(stage.now(region)).equals(owner));
    }
    stage.cluster.dropStorageCalls((_, _) -> false);

    assertThat(stage.now(region).contents().replay()).isNotEmpty();
    stage.until("its rows are flushed", () -> stage.now(region).contents().replay().isEmpty());
  }

  private List<Machine> killOnCommit(Predicate<CoordinatorRequest.CommitManifest> isFatal) {
    List<Machine> killed = new ArrayList<>();
    stage.cluster.dropStorageCalls((machine, request) -> {
      boolean dies =
          request instanceof CoordinatorRequest.CommitManifest commit && isFatal.test(commit);
      if (dies) {
        killed.add(machine);
        stage.world.schedule(
            Duration.ZERO, () -> stage.killForAWhile(machine, Duration.ofSeconds(2)));
      }
      return dies;
    });
    return killed;
  }

  @Test
  void nodesTakeNoMoreRegionsThanTheyCanHold() {
    int most = 6;
    List<Machine> nodes = stage.cluster.machines(Role.STORAGE);
    stage.cluster.mostRegions = most;
    for (Machine node : nodes) {
      stage.killForAWhile(node, Duration.ofSeconds(1));
      stage.world.runFor(Duration.ofSeconds(5));
    }
    stage.settle();
    int room = most * (nodes.size() - 1) - stage.state().regions().all().size();
    assertThatThrownBy(() -> stage.await(stage.change(Stage.createTable("more", room + 1))))
        .hasMessageContaining("too many regions for the memory of the storage nodes");
    stage.await(stage.change(Stage.createTable("more", room)));

    nodes.subList(1, nodes.size()).forEach(Machine::kill);
    stage.world.runFor(Duration.ofSeconds(10));
    assertThat(stage.state().regions().all())
        .filteredOn((Region region) -> stage.state().leases().findLive(region.lease()) != null)
        .hasSize(most);

    nodes.forEach(stage.cluster::bootIfDown);
    stage.settle();
  }
}
