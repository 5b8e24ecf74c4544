package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** {@link StampChecks} runs in every simulation. This plants the fault that it is there for. */
final class StampsTest {
  @Test
  void theSimulatorCatchesRequestsThatCarryNoStamp() {
    Stage stage = new Stage(1);
    stage.world.links().dropStampsOfRequests();

    assertThatThrownBy(
            () -> {
              for (int i = 0; i < 10; i++) {
                stage.await(stage.change(Stage.addColumn("added" + i)));
                stage.world.runFor(Duration.ofMillis(200));
              }
            })
        .hasMessageContaining(Invariant.RECORDS_ARE_STAMPED.name());
  }
}
