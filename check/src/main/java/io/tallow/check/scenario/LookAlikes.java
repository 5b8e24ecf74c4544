package io.tallow.check.scenario;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.faults.FaultKind;
import io.tallow.check.faults.Injector.Active;
import io.tallow.check.faults.Node;
import io.tallow.check.faults.Node.Role;
import io.tallow.check.faults.Testbed;
import io.tallow.check.promises.load.LoadProfile;
import io.tallow.check.scenario.Trial.Assessment;
import io.tallow.client.Pause;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;

/** Other processes of the same cluster could be taken for its nodes (S12, S17). */
@Command(
    name = "look-alikes",
    description =
        "Starts a copy of the coordinators, and swaps disk nodes' addresses in blackouts.")
final class LookAlikes extends Scenario {
  private static final ClusterShape TWO_DISKS_A_HOST = new ClusterShape(3, 6, 3, 2, 3);
  private static final int SWAPS = 3;

  @Override
  List<Trial> trials() {
    return List.of(
        new Trial(
            "copied-coordinators",
            Testbed.Setup.of(ClusterShape.SMALL),
            LoadProfile.USUAL,
            seed,
            LookAlikes::copy),
        new Trial(
            "swapped-disks",
            Testbed.Setup.of(TWO_DISKS_A_HOST),
            LoadProfile.USUAL,
            seed,
            LookAlikes::swap));
  }

  private static Assessment copy(Run run) throws IOException {
    Testbed testbed = run.testbed();
    Active copying = run.faults().declare("copy", testbed.nodes(Role.COORDINATOR));
    List<Node> copies = testbed.startACopyOf(testbed.nodes(Role.COORDINATOR));
    var first = new TallowClient(testbed.statusUrl(copies.getFirst()));
    Pause.until(
        "the copy to have a leader", Run.RECOVERY_LIMIT, () -> first.get("/ready").succeeded());
    // Longer than a disk node takes to ask which regions it may delete.
    run.waitSeconds(25);
    for (Node copy : copies) {
      testbed.destroy(copy);
    }
    run.say(copying.end().describe());
    // Only a failover reads back what the disks have kept.
    run.say(run.faults().begin(FaultKind.KILL, testbed.nodes(Role.STORAGE)).end().describe());
    return Assessment.NONE;
  }

  /** The disks start first, so that the new leader's fences can reach them before they register. */
  private static Assessment swap(Run run) throws IOException {
    Testbed testbed = run.testbed();
    List<Node> disks = testbed.nodes(Role.DISK);
    for (int round = 1; round <= SWAPS; round++) {
      run.waitSeconds(3);
      Active blackout = run.faults().begin(FaultKind.KILL, testbed.nodes());
      for (int i = 0; i < disks.size(); i++) {
        int sameHost = (i + round * TWO_DISKS_A_HOST.hosts()) % disks.size();
        testbed.giveAddress(disks.get(i), disks.get(sameHost));
        testbed.process(disks.get(i)).start();
      }
      run.waitSeconds(8);
      run.say(blackout.end().describe());
      run.awaitHealth();
    }
    return Assessment.NONE;
  }
}
