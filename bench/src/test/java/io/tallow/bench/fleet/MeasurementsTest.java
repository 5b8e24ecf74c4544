package io.tallow.bench.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.bench.load.Clock;
import java.util.List;
import org.junit.jupiter.api.Test;

class MeasurementsTest {
  @Test
  void theSteadyFiguresHoldExactlyTheRequestsThatWereDueInTheirStretch() {
    var measurements = new Measurements(100);
    measurements.startRecording();
    long end = Clock.now() + Clock.SECOND;
    measurements.endSteady(end);

    measurements.record(Measurements.WRITE, List.of(), end - 1, end + 20_000);
    measurements.record(Measurements.WRITE, List.of(), end, end + 900_000);

    assertThat(measurements.p99Millis(null)).isBetween(20.0, 21.0);
    assertThat(measurements.p99Millis("after the steady load")).isBetween(900.0, 910.0);
  }
}
