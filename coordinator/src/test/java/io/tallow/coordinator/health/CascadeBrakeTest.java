package io.tallow.coordinator.health;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class CascadeBrakeTest {
  private static final long SECOND = 1_000_000_000L;

  private final CascadeBrake brake = new CascadeBrake();

  @Test
  void oneFailedHostNeverSlowsAVerdict() {
    brake.gaveUpOn("a", SECOND);
    brake.gaveUpOn("a", 2 * SECOND);

    assertThat(brake.holds(3 * SECOND, 5 * SECOND)).isFalse();
  }

  @Test
  void itHoldsOnlyForTroubleThatFollowedTwoVerdictsAndNotForLong() {
    brake.gaveUpOn("a", 2 * SECOND);
    brake.gaveUpOn("b", 2 * SECOND);

    assertThat(brake.holds(SECOND, 3 * SECOND)).isFalse();
    assertThat(brake.holds(3 * SECOND, 5 * SECOND)).isTrue();
    assertThat(brake.holds(18 * SECOND, 20 * SECOND)).isFalse();
  }
}
