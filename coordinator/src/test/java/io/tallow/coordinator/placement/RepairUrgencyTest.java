package io.tallow.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RepairUrgencyTest {
  @Test
  void aRepairDoesNotWaitForALongBatchOfBalancing() {
    var fleet = new PaperFleet(1, 8, _ -> null);
    fleet.addTenants(25);
    fleet.run(10);
    fleet.copiesNeverEnd = true;
    fleet.addHosts(1);
    fleet.within(30, () -> assertThat(regionsOn(fleet, "DISK-8")).isPositive());
    int before = regionsOn(fleet, "DISK-3");

    fleet.silenceDisk(3);
    fleet.run(30);
    fleet.within(15, () -> assertThat(regionsOn(fleet, "DISK-3")).isLessThan(before / 2));
  }

  private static int regionsOn(PaperFleet fleet, String disk) {
    return fleet.state().regions().countPlacedOn(disk);
  }
}
