package io.tallow.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.Regions;
import io.tallow.wire.Role;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Hosts die just after another has restarted, and many of their regions have no heir left. */
final class ColdNodesTest {
  @Test
  void onFullCoresANodeThatHasJustStartedTakesFewOfTheirRegions() {
    var fleet = new PaperFleet(1, 24, _ -> null);
    fleet.addTenants(70);
    fleet.run(20);
    fleet.coresAreTight = true;
    fleet.kill(0);
    fleet.run(3);
    fleet.restart(0);
    fleet.world.runFor(Duration.ofMillis(50));
    long lease = fleet.state().findNode(Role.STORAGE + "-0").lease();
    Regions regions = fleet.state().regions();
    assertThat(fleet.world.runUntil(() -> regions.countOwnedBy(lease) > 0, Duration.ofSeconds(10)))
        .isTrue();

    IntStream.rangeClosed(1, 7).forEach(fleet::kill);
    fleet.world.runFor(Duration.ofMillis(900));
    assertThat(regions.countOwnedBy(lease)).isBetween(2, 12);
  }
}
