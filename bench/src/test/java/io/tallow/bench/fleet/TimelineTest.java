package io.tallow.bench.fleet;

import static io.tallow.bench.load.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.bench.fleet.FleetResult.Fault;
import io.tallow.bench.fleet.Timeline.Count;
import java.util.List;
import org.junit.jupiter.api.Test;

class TimelineTest {
  private final Timeline timeline = new Timeline(100);

  @Test
  void calmIsThreeSecondsRunningAndCountsFromTheFirst() {
    answer(0, 10, 100, 5);
    answer(0, 1, 2, 500);
    answer(3, 4, 2, 500);
    answer(8, 9, 2, 500);

    assertThat(timeline.calm(0, 10 * SECOND)).hasValue(4 * SECOND);
    assertThat(timeline.calm(0, 6 * SECOND)).isEmpty();
    assertThat(timeline.lapse(4 * SECOND, 10 * SECOND)).hasValue(8 * SECOND);
  }

  @Test
  void oneSlowRequestInHundredsIsStillCalm() {
    answer(0, 1, 200, 5);
    answer(0, 1, 1, 5_000);

    assertThat(timeline.isCalm(0)).isTrue();
  }

  @Test
  void quickAnswersDoNotHideThoseThatNeverCameNorACollectorThatIsBehind() {
    answer(0, 2, 100, 5);
    timeline.add(0, Count.WAITING, 2);
    timeline.add(SECOND, Count.BEHIND, 1);
    var merged = new Timeline(100);
    merged.add(timeline.pack());

    assertThat(merged.calmShare(0, 2 * SECOND)).isZero();
  }

  @Test
  void theTimeUntilCalmGoesOnPastTheEndOfTheFault() {
    answer(0, 20, 100, 5);
    answer(2, 9, 2, 500);
    answer(10, 11, 2, 500);

    assertThat(timeline.unrestAfter(List.of(fault(2, 5)))).hasToString("9.00");
  }

  @Test
  void theEndOfTheLoadIsNoCalm() {
    answer(0, 20, 100, 5);
    answer(12, 20, 2, 500);

    assertThat(timeline.unrestAfter(List.of(fault(2, 5)))).hasToString("0.000");
    assertThat(timeline.unrestAfter(List.of(fault(2, 5), fault(12, 14)))).hasToString(">8.00");
  }

  private static Fault fault(long start, long end) {
    return new Fault("kill", "", start * SECOND, end * SECOND, false, 1);
  }

  private void answer(long from, long to, int each, long millis) {
    for (long request = from * each; request < to * each; request++) {
      long due = request / each * SECOND;
      timeline.record(due, due + millis * 1000);
    }
  }
}
