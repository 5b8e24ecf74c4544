package io.tallow.check.scenario;

import static io.tallow.check.faults.FaultKind.PAUSE;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.faults.Injector.Active;
import io.tallow.check.faults.Node;
import io.tallow.check.faults.Node.Role;
import io.tallow.check.faults.Testbed;
import io.tallow.check.promises.load.LoadProfile;
import io.tallow.check.scenario.Trial.Assessment;
import io.tallow.client.Pause;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;

/**
 * A gateway and an owner stall between the logging of writes and their replies. They wake after the
 * failover and the corrections, but before those writes' deadlines.
 */
@Command(
    name = "lost-replies",
    description = "Stalls a gateway and an owner amid writes, which other clients then correct.")
final class LostReplies extends Scenario {
  private static final int GATEWAY = 0;
  private static final int ROUNDS = 12;
  private static final int BURST = 200;

  @Override
  List<Trial> trials() {
    LoadProfile load = LoadProfile.USUAL.withoutProcedures();
    return List.of(
        new Trial(
            "lost-replies", Testbed.Setup.of(ClusterShape.SMALL), load, seed, LostReplies::play));
  }

  private static Assessment play(Run run) throws IOException {
    Node gateway = run.testbed().nodes(Role.GATEWAY).get(GATEWAY);
    for (int round = 0; round < ROUNDS; round++) {
      Node owner = run.busiestStorage();
      run.workload().burst(GATEWAY, BURST);
      Active stall = run.faults().begin(PAUSE, List.of(gateway, owner));
      Pause.sleep(Duration.ofMillis(2500));
      stall.end();
      run.awaitHealth();
    }
    return (_, _) -> "each stall began amid " + BURST + " extra writes";
  }
}
