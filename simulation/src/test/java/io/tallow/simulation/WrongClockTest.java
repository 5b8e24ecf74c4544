package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.AlterAction;
import io.tallow.wire.Operation;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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

  private void setTtl(Duration ttl) {
    stage.await(stage.change(Stage.alter(new AlterAction.SetTtl(ttl.toNanos()))));
  }

  private Map<RowHistory.Cell, Long> cells() {
    return stage.cells(Stage.DATABASE, "fleet");
  }
}
