package io.tallow.bench.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TallyTest {
  @Test
  void aLateRowThatIsTakenOutLeavesItsRoundingBehind() {
    double tolerance = 90 * 1e-7;
    var tally = new Tally();
    tally.addCertain(3, 77.3 + 77.3 + 77.3);
    tally.addCertain(-1, -77.3f);
    tally.addCertain(-1, -77.3f);

    assertThat(tally.allows(1, 77.3f, tolerance)).isTrue();
    assertThat(tally.allows(1, 77.31f, tolerance)).isFalse();
  }
}
