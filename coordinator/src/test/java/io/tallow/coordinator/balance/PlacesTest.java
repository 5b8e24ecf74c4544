package io.tallow.coordinator.balance;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PlacesTest {
  @Test
  void theFirstKindTakesAllButTheOthersFloors() {
    var places = new Places(32);

    assertThat(takeAll(places, Cure.RESCUE)).isEqualTo(32);
    assertThat(takeAll(places, Cure.BALANCE)).isEqualTo(2);
    assertThat(takeAll(places, Cure.HEIR)).isEqualTo(2);
  }

  @Test
  void aClosedBudgetHasNoFloors() {
    assertThat(Cure.values()).allMatch(kind -> new Places(0).freeFor(kind) == 0);
  }

  private static int takeAll(Places places, Cure kind) {
    int taken = 0;
    for (; places.freeFor(kind) > 0; taken++) {
      places.take(kind);
    }
    return taken;
  }
}
