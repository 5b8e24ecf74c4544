package io.tallow.coordinator.time;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.ClusterTime;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoneClockTest {
  private static final long START = Duration.ofDays(20_000).toNanos();
  private static final Duration STEP = Duration.ofSeconds(5);

  private final LoneClock clock = new LoneClock(START, 0);
  private ClusterTime time = ClusterTime.startingAt(START, false).until(START + STEP.toNanos());
  private long now;

  @ParameterizedTest
  @CsvSource({
    "PT50S, PT50S, PT50S",
    "PT50M, PT0S, PT50M",
    "PT70M, PT0S, PT0S",
    "P365D, PT0S, PT0S"
  })
  void aJumpIsBelievedByItsSize(Duration jump, Duration atFirst, Duration afterADay) {
    assertThat(leadAfter(Duration.ofHours(23), jump)).isEqualTo(atFirst);
    assertThat(leadAfter(Duration.ofHours(2), jump)).isEqualTo(afterADay);
  }

  @Test
  void aSecondJumpWaitsItsOwnDay() {
    leadAfter(Duration.ofHours(23), Duration.ofMinutes(10));
    assertThat(leadAfter(Duration.ofHours(23), Duration.ofMinutes(40))).isZero();
  }

  @Test
  void theTimeStandsUntilAClockThatWasSetBackHasCaughtUp() {
    leadAfter(STEP, Duration.ZERO);
    long reached = time.nanos();
    leadAfter(Duration.ofHours(1), Duration.ofHours(-2));
    assertThat(time.nanos()).isBetween(reached, reached + LoneClock.LEAD.toNanos());
    assertThat(leadAfter(Duration.ofHours(2), Duration.ofHours(-2)))
        .isEqualTo(Duration.ofHours(-2));
    assertThat(leadAfter(STEP, Duration.ZERO)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"-P365D, PT10S", "PT4S, PT4S", "P365D, PT10S"})
  void aStartGoesOnFromTheLatestTimeThatNodesMayHaveUsed(Duration clockLead, Duration skipped) {
    ClusterTime stored = ClusterTime.startingAt(START, false);
    assertThat(LoneClock.resumed(stored, START + clockLead.toNanos()).nanos())
        .isEqualTo(START + skipped.toNanos());
  }

  /** Runs with the clock ahead by so much, and returns by how much the time then is. */
  private Duration leadAfter(Duration running, Duration clockLead) {
    for (long i = 0; i < running.dividedBy(STEP); i++) {
      now += STEP.toNanos();
      time = clock.next(time.after(STEP.toNanos()), START + now + clockLead.toNanos(), now);
    }
    return Duration.ofNanos(time.nanos() - (START + now));
  }
}
