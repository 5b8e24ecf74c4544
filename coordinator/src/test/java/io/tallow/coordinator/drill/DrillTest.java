package io.tallow.coordinator.drill;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.runtime.Environment;
import io.tallow.wire.simulated.World;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class DrillTest {
  @Test
  void failsRegionsOverAndLeavesNothingBehind() throws IOException {
    World world = new World(1);
    Environment environment = world.machine("coordinator").boot();

    long moved = world.await(new Drill(environment.loop(), environment.volume()).run());

    assertThat(moved).isGreaterThanOrEqualTo(128);
    assertThat(environment.volume().list("")).isEmpty();
  }
}
