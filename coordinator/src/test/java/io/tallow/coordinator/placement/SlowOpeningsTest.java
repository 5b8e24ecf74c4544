package io.tallow.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.simulated.Cores;
import io.tallow.wire.simulated.World;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** After a blackout, all regions may be opening for a long time. */
class SlowOpeningsTest {
  private static final int HOSTS = 20;

  @Test
  void repeatingTheirOrdersLeavesTheLeaderMostOfItsTime() {
    var world = new World(1);
    world.machine("leader").runOn(new Cores(world, 1));
    var fleet = new PaperFleet(world, HOSTS, _ -> null);
    world.machine("leader").warmUp();
    fleet.addTable("tenant", "table", 1000);

    fleet.openingsNeverEnd = true;
    IntStream.range(0, HOSTS).forEach(fleet::kill);
    fleet.run(1);
    IntStream.range(0, HOSTS).forEach(fleet::restart);
    fleet.run(2);
    long before = fleet.nanosSpentOnOrders;
    fleet.columnsSent = 0;
    fleet.run(5);
    assertThat(fleet.columnsSent).as("of schemas that the owners have").isZero();
    assertThat((fleet.nanosSpentOnOrders - before) / 5e9).isBetween(0.1, 0.25);

    fleet.openingsNeverEnd = false;
    fleet.run(1);
    assertThat(fleet.state().regions().opening()).isEmpty();
  }
}
