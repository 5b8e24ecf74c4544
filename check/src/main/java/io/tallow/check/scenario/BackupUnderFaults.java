package io.tallow.check.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.faults.FaultKind;
import io.tallow.check.faults.Injector.Active;
import io.tallow.check.faults.Node;
import io.tallow.check.faults.Testbed;
import io.tallow.check.promises.history.RunClock;
import io.tallow.check.promises.load.LoadProfile;
import io.tallow.check.scenario.Trial.Assessment;
import io.tallow.client.Parallel;
import io.tallow.client.Pause;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Future;
import picocli.CommandLine.Command;

/** A restored backup must pass as the answer to a query that lasted as long as the backup. */
@Command(
    name = "backup",
    description = "Backs up and restores under load, while a storage node and the leader die.")
final class BackupUnderFaults extends Scenario {
  @Override
  List<Trial> trials() {
    var setup = Testbed.Setup.of(ClusterShape.SMALL);
    return List.of(new Trial("backup", setup, LoadProfile.USUAL, seed, BackupUnderFaults::play));
  }

  private static Assessment play(Run run) throws IOException {
    run.waitSeconds(5);
    copyAndRead(run, "calm", false);
    copyAndRead(run, "disturbed", true);
    return Assessment.NONE;
  }

  private static void copyAndRead(Run run, String copy, boolean withFaults) throws IOException {
    Path path = run.testbed().dataFolder().resolve("backup-" + copy);
    String folder = "&folder=" + URLEncoder.encode(path.toString(), UTF_8);
    long start = RunClock.now();
    order(run, "backup", "?db=" + run.workload().database() + folder, withFaults);
    long end = RunClock.now();
    order(run, "restore", "?db=" + copy + folder, withFaults);
    run.workload().readCopy(run.gateways(), copy, start, end);
    run.gateways().execute(null, "DROP DATABASE " + copy);
    run.say("the " + copy + " backup is restored and read");
  }

  /** The procedure takes a moment only. A paused node keeps it open until the others have died. */
  private static void order(Run run, String type, String arguments, boolean withFaults)
      throws IOException {
    if (!withFaults) {
      run.admin().order(type + arguments);
      return;
    }
    Node victim = run.busiestStorage();
    Node leader = run.leader();
    Active pause = run.faults().begin(FaultKind.PAUSE, victim);
    Future<Boolean> ordered =
        Parallel.start(() -> {
          run.admin().order(type + arguments);
          return true;
        });
    Pause.until(
        "the " + type + " to be under way",
        Run.RECOVERY_LIMIT,
        () -> !run.admin().procedures("state = 'running' AND type = '" + type + "'").isEmpty());
    Active kill = run.faults().begin(FaultKind.KILL, List.of(victim, leader));
    Parallel.results(List.of(ordered));
    pause.end();
    kill.end();
    run.awaitHealth();
  }
}
