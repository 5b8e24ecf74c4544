package io.tallow.check.scenario;

import io.tallow.check.faults.Injector;
import io.tallow.check.faults.Testbed;
import io.tallow.check.promises.history.History;
import io.tallow.check.promises.history.Promise;
import io.tallow.check.promises.history.Recorder;
import io.tallow.check.promises.load.Admin;
import io.tallow.check.promises.load.Gateways;
import io.tallow.check.promises.load.LoadProfile;
import io.tallow.check.promises.load.Workload;
import io.tallow.check.promises.verdict.Verdict;
import io.tallow.client.Folders;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** One pass of a scenario on a new cluster: start, load, script, read everything back, judge. */
record Trial(String name, Testbed.Setup setup, LoadProfile load, long seed, Script script) {
  /** Causes the faults, and undoes them. */
  interface Script {
    Assessment play(Run run) throws IOException;
  }

  /** Judges the scenario's own conditions on the finished history. */
  interface Assessment {
    Assessment NONE = (_, _) -> "";

    /** Returns the scenario's figure, and reports each condition that is not met. */
    String assess(Verdict verdict, Consumer<String> unmet);

    /** The procedures that are meant never to finish. */
    default List<String> frozenProcedures() {
      return List.of();
    }
  }

  /**
   * Leaves the history, the report and the logs in the folder, and the nodes' data if it failed.
   */
  Outcome run(Path folder, Consumer<String> progress) throws IOException {
    Files.createDirectories(folder);
    Assessment assessment = Assessment.NONE;
    Path data;
    try (var recorder = new Recorder(folder.resolve(History.FILE_NAME));
        var testbed =
            new Testbed(setup, folder, death -> recorder.report(Promise.SCENARIO, death))) {
      data = testbed.dataFolder();
      var injector = new Injector(testbed, recorder);
      try {
        assessment = play(testbed, injector, recorder, progress);
      } catch (IOException failure) {
        reportStop(recorder, failure);
      }
      injector.recordUnfinished();
    }
    Outcome outcome = Outcome.judge(name, folder, List.of(), assessment);
    if (outcome.passed()) {
      Folders.delete(data);
    }
    return outcome;
  }

  private Assessment play(
      Testbed testbed, Injector injector, Recorder recorder, Consumer<String> progress)
      throws IOException {
    testbed.start();
    var gateways = new Gateways(testbed.gatewayUrls().stream().map(TallowClient::new).toList());
    var admin = new Admin(gateways);
    Run.awaitNodes(testbed, admin);
    Workload workload = Workload.start(gateways, recorder, load, seed);
    var run = new Run(testbed, injector, gateways, admin, workload, recorder, progress);
    Assessment assessment;
    try {
      run.waitSeconds(2);
      run.awaitService();
      assessment = script.play(run);
      run.awaitHealth();
    } catch (IOException failure) {
      // Clients may now time out by the dozen, and the cause must come before them in the report.
      reportStop(recorder, failure);
      return Assessment.NONE;
    } finally {
      workload.stop();
    }
    workload.readEverything();
    run.awaitIdleExcept(assessment.frozenProcedures());
    return assessment;
  }

  private static void reportStop(Recorder recorder, IOException failure) {
    recorder.report(Promise.SCENARIO, "the run could not go on: " + failure.getMessage());
  }
}
