package io.tallow.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.Catalog;
import io.tallow.model.SchemaChange;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class UndatedDropTest {
  @Test
  void aDropNeedsNoSecondClockAndStillGetsItsWholeWindow() {
    PaperFleet fleet = new PaperFleet(1, 3, _ -> null);
    fleet.addTable("north", "t", 1);
    fleet.world.machine("leader").shiftWallClock(Duration.ofHours(-2));

    fleet.change(new SchemaChange.DropTable("north", "t", false));
    fleet.run(5);
    fleet.hostsTellTime = true;
    fleet.run(5);

    Catalog catalog = fleet.state().catalog();
    assertThat(catalog.droppedOf(catalog.database("north").id())).hasSize(1);
  }
}
