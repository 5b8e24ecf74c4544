package io.tallow.bench.fleet;

import static io.tallow.bench.load.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.bench.fleet.FleetResult.Episode;
import io.tallow.bench.fleet.FleetResult.Failover;
import io.tallow.bench.fleet.FleetResult.Fault;
import io.tallow.bench.fleet.FleetResult.History;
import io.tallow.bench.fleet.FleetResult.Round;
import io.tallow.bench.fleet.Timeline.Count;
import io.tallow.bench.load.Gateways;
import io.tallow.bench.load.GaveUpException;
import io.tallow.bench.load.WrongAnswerException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FleetReportTest {
  @Test
  void manyTimeOutsDoNotHideAWrongAnswer(@TempDir Path folder) throws IOException {
    var measured = new Measurements(100);
    for (int request = 0; request < 25; request++) {
      measured.problem(new GaveUpException("no reply"));
    }
    measured.problem(new WrongAnswerException("a row is missing"));
    Path saved = folder.resolve("result.json");
    resultOf(measured).write(saved);

    var report = new FleetReport(List.of(FleetResult.read(saved), resultOf(measured)), List.of());
    var printed = new StringWriter();
    report.print(new PrintWriter(printed));

    assertThat(report.passed()).isFalse();
    assertThat(printed.toString())
        .contains("2 wrong, 50 time-outs, 0 other failures", "wrong answer: a row is missing");
  }

  @Test
  void aFaultExcusesOnlyTheFailoversOfItsOwnNodesAndTime() {
    var cut = new Fault("cut", "", 10 * SECOND, 30 * SECOND, false, 2, List.of("a", "b"));
    var pause = new Fault("pause", "", 40 * SECOND, 41 * SECOND, false, 0, List.of("a"));
    var early = new Failover("a", 5 * SECOND);
    var bystander = new Failover("c", 12 * SECOND);
    var paused = new Failover("a", 41 * SECOND);

    assertThat(
            FalseFailovers.among(
                List.of(early, new Failover("b", 11 * SECOND), bystander, paused),
                List.of(cut, pause)))
        .containsExactly(early, bystander, paused);
  }

  @Test
  void aFaultMadeFromOutsideGetsTheLatenciesOfAllGenerators(@TempDir Path folder)
      throws IOException {
    var fast = new Measurements(100);
    var slow = new Measurements(100);
    fast.timeline.record(16 * SECOND, 16 * SECOND + 1000);
    slow.timeline.record(12 * SECOND, 12 * SECOND + 250_000);
    Path saved = folder.resolve("result.json");
    resultOf(slow).write(saved);

    var delay = new Fault("delay", "", 10 * SECOND, 20 * SECOND, false, 0);
    var printed = new StringWriter();
    new FleetReport(List.of(resultOf(fast), FleetResult.read(saved)), List.of(delay))
        .print(new PrintWriter(printed));

    assertThat(printed.toString()).containsPattern("delay .* 251 [| ]+0\\.251 [| ]+3\\.00");
  }

  @Test
  void aClusterThatDoesNotCalmDownFailsWithEveryAnswerRight() {
    var collapse = new Episode("freeze", 0, 10 * SECOND, 70 * SECOND, false, "");
    var measured = new Measurements(100);
    LongStream.range(0, 70)
        .forEach(second -> measured.timeline.add(second * SECOND, Count.BEHIND, 1));
    var report = new FleetReport(List.of(resultOf(measured, collapse)), List.of());
    var printed = new StringWriter();
    report.print(new PrintWriter(printed));

    assertThat(report.passed()).isFalse();
    assertThat(printed.toString()).contains("NEVER (60)", "did not calm down after freeze");
  }

  @ParameterizedTest
  @CsvSource({
    "power, 1, 30, PASSED",
    "power, 1, 32, FAILED: power was blind for 32",
    "blackout, 1, 60, PASSED",
    "blackout, 1, 62, FAILED: blackout was blind for 62",
    "power, 100, 129, PASSED",
    "power, 100, 131, FAILED: a probe apart from the faults took 31"
  })
  void judgesEveryProbeByThePromisedTimes(String kind, int start, int end, String verdict) {
    var rounds =
        List.of(
            new Round("a", start * SECOND, end * SECOND, false),
            new Round("b", SECOND, 2 * SECOND, false),
            new Round("a", SECOND, (start == 1 ? end : 2) * SECOND, false));
    var report =
        new FleetReport(
            List.of(resultOf(new Measurements(100), rounds)),
            List.of(new Fault(kind, "", 0, 10 * SECOND, false, 0)));
    var printed = new StringWriter();
    report.print(new PrintWriter(printed));

    assertThat(printed.toString()).contains(verdict);
    assertThat(report.passed()).isEqualTo(verdict.equals("PASSED"));
  }

  @Test
  void aGeneratorThatKnowsOfNoFaultLeavesItsProbesToTheMergedReport() {
    var result = resultOf(new Measurements(100), List.of(new Round("a", 0, 50 * SECOND, false)));
    assertThat(new FleetReport(List.of(result), List.of()).passed()).isTrue();
  }

  @Test
  void aResumedCollectorGoesOnFromWhatItHadAcknowledged() {
    var options = new FleetOptions();
    options.scale = 0.002;
    var gaveUp = new FleetResult.Progress(130, 160);
    var finished = new FleetResult.Progress(300, 300);
    var history = new History("", 100, Map.of("farm0000", finished, "farm0001", gaveUp));

    try (var load = new Load(options, new Gateways(List.of()), history)) {
      assertThat(load.collectors).map(Collector::progress).containsExactly(finished, gaveUp);
    }
  }

  private static FleetResult resultOf(Measurements measured, Episode... episodes) {
    return resultOf(measured, List.of(), episodes);
  }

  private static FleetResult resultOf(
      Measurements measured, List<Round> rounds, Episode... episodes) {
    return new FleetResult(
        new FleetResult.History("fleet", 0, Map.of()),
        new FleetResult.Steady(0, 1, 1, 0, 0, Map.of()),
        Map.of(),
        0,
        Map.of(),
        measured.problemCounts(),
        measured.problems(),
        rounds,
        List.of(),
        List.of(),
        measured.timeline.pack(),
        100,
        List.of(episodes),
        List.of(),
        -1,
        0);
  }
}
