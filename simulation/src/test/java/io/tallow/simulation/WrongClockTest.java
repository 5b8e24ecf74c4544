package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.AlterAction;
import io.tallow.wire.Operation;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows expire only once the clocks of most hosts say so. */
final class WrongClockTest {
  private static final Duration TTL = Duration.ofDays(30);
  private static final Duration YEAR = Duration.ofDays(365);
  private static final Duration UNTIL_FLUSHED = Duration.ofMinutes(5);

  private final Stage stage = new Stage(1);
  private Map<RowHistory.Cell, Long> written = Map.of();

  @BeforeEach
  void writeRowsWithATtl() {
    setTtl(TTL);
    stage.stopLoad();
    written = cells();
    assertThat(written).isNotEmpty();
  }

  @Test
  void aStorageNodeThatIsAheadHidesAndDeletesNothing() {
    stage.owner(stage.region()).shiftWallClock(YEAR);
    stage.world.runFor(UNTIL_FLUSHED);

    assertThat(cells()).isEqualTo(written);
  }

  @Test
  void theLeadersHostBeingAheadHidesAndDeletesNothing() {
    String neighbour = stage.consensus.leaderName().orElseThrow().replace("coordinator", "storage");
    stage.run(new Operation.MoveRegion(stage.region().id(), neighbour));
    assertThat(stage.ownerName(stage.region())).isEqualTo(neighbour);

    stage.cluster.sameHost(stage.leader()).forEach(machine -> machine.shiftWallClock(YEAR));
    stage.world.runFor(UNTIL_FLUSHED);

    assertThat(cells()).isEqualTo(written);
  }

  @Test
  void aLeaderThatIsAheadLosesNothingWhenTheTtlIsRaised() {
    stage.leader().shiftWallClock(YEAR);
    setTtl(TTL.multipliedBy(2));

    assertThat(cells()).isEqualTo(written);
  }

  @Test
  void rowsExpireWhenTheClocksAgreeAndStayGoneUnderANewLeader() {
    stage.cluster.machines().forEach(machine -> machine.shiftWallClock(YEAR));
    stage.world.runFor(Duration.ofSeconds(1));
    assertThat(cells()).isEmpty();

    Machine leader = stage.leader();
    stage.atCommit(
        () -> stage.isAt("alter_table", "commit"),
        () -> stage.killForAWhile(leader, Duration.ofSeconds(5)));
    setTtl(YEAR.multipliedBy(2));

    assertThat(cells()).isEmpty();
  }

  @Test
  void expiredRowsStayGoneUnderALeaderThatIsBehind() {
    stage.cluster.machines().forEach(machine -> machine.shiftWallClock(YEAR));
    stage.leader().shiftWallClock(Duration.ZERO);
    stage.world.runFor(Duration.ofSeconds(1));
    assertThat(cells()).isEmpty();

    setTtl(YEAR.multipliedBy(2));
    stage.leader().shiftWallClock(YEAR);
    stage.world.runFor(Duration.ofSeconds(1));

    assertThat(cells()).isEmpty();
  }

  @Test
  void hostsThatShareOneMachineDoNotSecondItsClock() {
    var local = new Stage(1, null, cluster -> cluster.onOneMachine = true);
    local.await(local.change(Stage.alter(new AlterAction.SetTtl(TTL.toNanos()))));
    local.stopLoad();
    Map<RowHistory.Cell, Long> before = local.cells(Stage.DATABASE, "fleet");

    local.cluster.machines().forEach(machine -> machine.shiftWallClock(YEAR));
    local.world.runFor(UNTIL_FLUSHED);

    assertThat(local.cells(Stage.DATABASE, "fleet")).isNotEmpty().isEqualTo(before);
  }

  /** The leader hears of no time from the storage nodes, which have forgotten it. */
  @ParameterizedTest
  @ValueSource(strings = {"host-1", "host-2"})
  void oneSlowClockOfTwoDoesNotTurnTheTimeBackAfterABlackout(String slow) {
    var two =
        new Stage(
            1,
            null,
            cluster -> {
              cluster.keepOneCoordinator();
              cluster.copies = 1;
              cluster.onHost("host-3").forEach(cluster::destroy);
              cluster.onHost("host-4").forEach(cluster::destroy);
            });
    two.stopLoad();
    long before = two.world.wallNanos();
    two.cluster.machines().forEach(Machine::losePower);
    two.cluster.onHost(slow).forEach(machine -> machine.shiftWallClock(YEAR.negated()));
    two.world.runFor(Duration.ofSeconds(10));
    for (Role role : List.of(Role.COORDINATOR, Role.DISK, Role.STORAGE)) {
      two.cluster.machines(role).forEach(two.cluster::bootIfDown);
      two.world.runFor(Duration.ofSeconds(5));
    }

    assertThat(two.cluster.committed().time().nanos()).isBetween(before, two.world.wallNanos());
  }

  private void setTtl(Duration ttl) {
    stage.await(stage.change(Stage.alter(new AlterAction.SetTtl(ttl.toNanos()))));
  }

  private Map<RowHistory.Cell, Long> cells() {
    return stage.cells(Stage.DATABASE, "fleet");
  }
}
