package io.tallow.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ClusterTimeTest {
  private static final long START = Duration.ofDays(20_000).toNanos();
  private static final long MINUTE = Duration.ofMinutes(1).toNanos();
  private static final Duration WINDOW = Duration.ofHours(1);

  @Test
  void aStepBackUndoesALeap() {
    ClusterTime mended =
        ClusterTime.startingAt(START, false)
            .movedTo(2 * START)
            .after(MINUTE)
            .movedTo(START + MINUTE);
    assertThat(mended.deletableNanos(WINDOW)).isEqualTo(START + MINUTE);
  }

  @Test
  void nothingIsDeletedForAWindowAfterAnUnknownPast() {
    ClusterTime time = ClusterTime.startingAt(START, true);
    assertThat(time.after(59 * MINUTE).deletableNanos(WINDOW)).isZero();
    assertThat(time.after(60 * MINUTE).deletableNanos(WINDOW)).isEqualTo(START + 60 * MINUTE);
  }

  /** Frequent restarts must not keep an old leap waiting for ever. */
  @Test
  void amongManyLeapsEachWaitsAWindowAndNotMuchLonger() {
    var random = new Random(1);
    ClusterTime time = ClusterTime.startingAt(START, false);
    List<ClusterTime.Leap> leaps = new ArrayList<>();
    for (int i = 0; i < 2000; i++) {
      var leap = new ClusterTime.Leap(random.nextLong(1, 1000) * MINUTE, time.ranNanos(), false);
      leaps.add(leap);
      time = time.movedTo(time.nanos() + leap.nanos()).after(random.nextLong(4 * MINUTE));
      assertThat(time.nanos() - time.deletableNanos(WINDOW))
          .isBetween(
              leaptSince(leaps, time.ranNanos() - WINDOW.toNanos()),
              leaptSince(leaps, time.ranNanos() - 12 * WINDOW.toNanos()));
    }
    assertThat(time.leaps()).hasSize(8);
  }

  private static long leaptSince(List<ClusterTime.Leap> leaps, long ranNanos) {
    return leaps.stream()
        .filter(leap -> leap.afterNanos() > ranNanos)
        .mapToLong(ClusterTime.Leap::nanos)
        .sum();
  }
}
