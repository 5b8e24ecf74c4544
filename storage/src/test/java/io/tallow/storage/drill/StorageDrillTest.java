package io.tallow.storage.drill;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.runtime.Environment;
import io.tallow.wire.simulated.World;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class StorageDrillTest {
  @Test
  void answersEveryScanAndLeavesNothingBehind() throws IOException {
    World world = new World(1);
    Environment environment = world.machine("storage").boot();

    int answers = world.await(new StorageDrill(environment.loop(), environment.volume()).run());

    assertThat(answers).isEqualTo(216);
    assertThat(environment.volume().list("")).isEmpty();
  }
}
