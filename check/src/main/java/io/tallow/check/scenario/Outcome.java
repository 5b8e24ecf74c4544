package io.tallow.check.scenario;

import io.tallow.check.promises.history.Event;
import io.tallow.check.promises.history.Fault;
import io.tallow.check.promises.history.History;
import io.tallow.check.promises.history.Promise;
import io.tallow.check.promises.history.RunClock;
import io.tallow.check.promises.verdict.Report;
import io.tallow.check.promises.verdict.Verdict;
import io.tallow.check.scenario.Trial.Assessment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The judgement of one recorded run, ready to print. Its last line holds the figures. */
record Outcome(boolean passed, int faults, String text) {
  /** Checks the history in a folder, and writes the report beside it. */
  static Outcome judge(String name, Path folder, List<Fault> moreFaults, Assessment assessment)
      throws IOException {
    History history = History.read(folder.resolve(History.FILE_NAME)).with(moreFaults);
    Verdict general = Verdict.of(history);
    var unmet = new ArrayList<Event.Finding>();
    String figure =
        assessment.assess(
            general, text -> unmet.add(new Event.Finding(RunClock.now(), Promise.SCENARIO, text)));
    Verdict verdict = general.with(unmet);
    String headline =
        "%s %s: %s%s"
            .formatted(
                verdict.passed() ? "PASSED" : "FAILED",
                name,
                verdict.summary(),
                figure.isEmpty() ? "" : "; " + figure);
    Path report =
        Files.writeString(folder.resolve("report.html"), Report.render(headline, verdict));
    String text = verdict.describe() + "Report: " + report + "\n" + headline;
    return new Outcome(verdict.passed(), history.all(Fault.class).size(), text);
  }
}
