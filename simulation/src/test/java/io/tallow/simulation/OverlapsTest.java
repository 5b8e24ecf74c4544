package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.check.overlaps.Overlap;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the scripts of {@code tallow check overlaps}. {@code -Dtallow.seeds} picks other seeds. */
final class OverlapsTest {
  @ParameterizedTest
  @MethodSource("io.tallow.check.overlaps.Overlap#all")
  void itEndsAsSomeOrderOfItsStatementsWould(Overlap overlap) throws IOException {
    for (long seed : SimulationTest.seeds("1-4").toArray()) {
      assertThat(overlap.run(() -> new SimulatedRig(seed))).as("seed %d", seed).isEmpty();
    }
  }
}
