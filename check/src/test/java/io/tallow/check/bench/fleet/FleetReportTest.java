package io.tallow.check.bench.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.check.bench.load.GaveUpException;
import io.tallow.check.bench.load.WrongAnswerException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FleetReportTest {
  @Test
  void manyTimeOutsDoNotHideAWrongAnswer(@TempDir Path folder) throws IOException {
    var measured = new Measurements();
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

  private static FleetResult resultOf(Measurements measured) {
    return new FleetResult(
        new FleetResult.History("fleet", 0, 0),
        new FleetResult.Steady(1, 0, 0, Map.of()),
        Map.of(),
        0,
        Map.of(),
        measured.problemCounts(),
        measured.problems(),
        List.of(),
        List.of(),
        0,
        0);
  }
}
