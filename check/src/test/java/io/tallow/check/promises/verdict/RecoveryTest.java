package io.tallow.check.promises.verdict;

import static io.tallow.check.promises.history.RunClock.SECOND;
import static io.tallow.check.promises.verdict.Histories.call;
import static io.tallow.check.promises.verdict.Histories.write;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.check.promises.history.Call;
import io.tallow.check.promises.history.Event;
import io.tallow.check.promises.history.Fault;
import io.tallow.check.promises.history.History;
import io.tallow.check.promises.history.Promise;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RecoveryTest {
  @Test
  void oneFailedHostMayCostThirtySecondsAndNoMore() {
    assertThat(check(outage(10, 38), fault(10, 100, "a"))).isEmpty();
    assertThat(check(outage(10, 42), fault(10, 100, "a"))).hasSize(1);
  }

  @Test
  void anOutageWithoutAFaultCounts() {
    assertThat(check(outage(10, 42))).hasSize(1);
  }

  @Test
  void twoFailedHostsExcuseAnOutageUntilAMinuteAfterOneIsBack() {
    assertThat(check(outage(10, 115), fault(10, 150, "a"), fault(11, 60, "b"))).isEmpty();
    assertThat(check(outage(10, 125), fault(10, 150, "a"), fault(11, 60, "b"))).hasSize(1);
  }

  @Test
  void faultsFromWhichTheClusterHadRecoveredExcuseNothing() {
    assertThat(check(outage(15, 50), fault(5, 8, "a"), fault(5, 8, "b"), fault(15, 100, "a")))
        .hasSize(1);
  }

  @Test
  void aGatewayThatWasNotStruckMustServeAlthoughAnotherDoes() {
    var other = new ArrayList<Event>();
    for (int second = 1; second <= 200; second++) {
      var call = new Call(second * SECOND, second * SECOND + 1000, 1, 204, false, "");
      other.add(write(1000 + second, call, true, Map.of()));
    }
    var ownHost = new Fault("cut", List.of("a"), List.of("gateway-1"), 10 * SECOND, 100 * SECOND);

    assertThat(check(outage(10, 42).with(other), fault(10, 100, "a"))).hasSize(1);
    assertThat(check(outage(10, 38).with(other), fault(10, 100, "a"))).isEmpty();
    assertThat(check(outage(10, 100).with(other), ownHost)).isEmpty();
  }

  @Test
  void blindTimeRunsUntilTheNextAcknowledgedSweep() {
    long blind = new Service(outage(10, 14)).blindTime(fault(10, 20, "a"));
    assertThat(blind).isEqualTo(4 * SECOND + 1000);
  }

  @Test
  void temporaryFailuresMustBeRetryable() {
    assertThat(Replies.check(Histories.of(write(1, 10, 20, 503)))).isEmpty();
    for (Call bad :
        List.of(call(10, 20, 404), call(10, 20, 500), new Call(10, 20, 0, 503, false, ""))) {
      assertThat(Replies.check(Histories.of(write(1, bad, false, Map.of())))).hasSize(1);
    }
  }

  @Test
  void onlyAStruckGatewayMayStaySilent() {
    Event silence = write(1, 10 * SECOND, 20 * SECOND, Call.NO_REPLY);
    var pause = new Fault("pause", List.of("a"), List.of("gateway-1"), 9 * SECOND, 30 * SECOND);
    assertThat(Replies.check(Histories.of(silence, pause))).isEmpty();
    assertThat(Replies.check(Histories.of(silence, fault(9, 30, "a")))).hasSize(1);
  }

  @Test
  void anEmptyHistoryDoesNotPass() {
    assertThat(Verdict.of(Histories.of()).passed()).isFalse();
  }

  @Test
  void theReportShowsNamesAsText() {
    History history =
        outage(10, 14)
            .with(
                List.of(
                    fault(10, 20, "<script>"), new Event.Finding(1, Promise.SCENARIO, "<script>")));
    assertThat(Report.render("<script>", Verdict.of(history)))
        .contains("&lt;script&gt;", "4.00 s")
        .doesNotContain("<script>");
  }

  /** A sweep every second for 200 s, of which those in this span fail. */
  private static History outage(int from, int to) {
    var sweeps = new ArrayList<Event>();
    for (int second = 1; second <= 200; second++) {
      int status = second >= from && second < to ? 503 : 204;
      sweeps.add(
          write(second, call(second * SECOND, second * SECOND + 1000, status), true, Map.of()));
    }
    return new History(sweeps);
  }

  private static Fault fault(int from, int to, String host) {
    return new Fault("kill", List.of(host), List.of("storage-" + host), from * SECOND, to * SECOND);
  }

  private static List<Violation> check(History history, Fault... faults) {
    return Recovery.check(history.with(List.of(faults)), new Service(history));
  }
}
