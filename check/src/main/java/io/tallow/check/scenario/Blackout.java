package io.tallow.check.scenario;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.faults.FaultKind;
import io.tallow.check.faults.Testbed;
import io.tallow.check.promises.history.RunClock;
import io.tallow.check.promises.load.LoadProfile;
import io.tallow.check.scenario.Trial.Assessment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;

/** The whole cluster dies and restarts. Unlike a power cut, a kill spares what was not synced. */
@Command(name = "blackout", description = "Kills every process at once, three times, under load.")
final class Blackout extends Scenario {
  @Override
  List<Trial> trials() {
    return List.of(
        new Trial(
            "blackout",
            Testbed.Setup.of(ClusterShape.SMALL),
            LoadProfile.USUAL,
            seed,
            Blackout::play));
  }

  private static Assessment play(Run run) throws IOException {
    var restarts = new ArrayList<Long>();
    for (int round = 0; round < 3; round++) {
      run.waitSeconds(5);
      restarts.add(run.faults().begin(FaultKind.KILL, run.testbed().nodes()).end().end());
      run.awaitHealth();
      run.say("all nodes are back");
    }
    return (verdict, _) -> {
      long slowest =
          restarts.stream()
              .mapToLong(time -> verdict.service().servingAfter(time) - time)
              .max()
              .orElseThrow();
      return "the slowest restart took %.2f s".formatted(RunClock.seconds(slowest));
    };
  }
}
