package io.tallow.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A storage node that has just started may fall silent while it loads its code. */
class NewLeaseTest {
  private final PaperFleet fleet = new PaperFleet(1, 8, _ -> null);
  private final long lease = fleet.state().node("STORAGE-2").lease();

  @Test
  void withoutRegionsItIsGivenHalfAMinute() {
    fleet.silenceStorage(2);

    fleet.run(20);
    assertThat(fleet.state().leases().findLive(lease)).isNotNull();
    fleet.run(10);
    assertThat(fleet.state().leases().findLive(lease)).isNull();
  }

  @Test
  void withRegionsItIsFailedOverAsSoonAsAnyOther() {
    fleet.addTable("tenant", "table", 8);
    fleet.silenceStorage(2);

    fleet.run(1);
    assertThat(fleet.state().leases().findLive(lease)).isNull();
  }
}
