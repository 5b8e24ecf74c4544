package io.tallow.check.scenario;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.faults.FaultKind;
import io.tallow.check.faults.Injector.Active;
import io.tallow.check.faults.Node;
import io.tallow.check.faults.Node.Role;
import io.tallow.check.faults.Testbed;
import io.tallow.check.promises.history.RunClock;
import io.tallow.check.promises.load.Admin;
import io.tallow.check.promises.load.LoadProfile;
import io.tallow.check.scenario.Trial.Assessment;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;

/** All data must outlive every disk that it was first written to. */
@Command(
    name = "disk-turnover",
    description =
        "Destroys and replaces the disk nodes one by one, until none of the first is left.")
final class DiskTurnover extends Scenario {

  @Override
  List<Trial> trials() {
    var setup = Testbed.Setup.of(new ClusterShape(3, 4, 3, 2, 4));
    return List.of(new Trial("disk-turnover", setup, LoadProfile.USUAL, seed, DiskTurnover::play));
  }

  private static Assessment play(Run run) throws IOException {
    Testbed testbed = run.testbed();
    run.waitSeconds(10);
    for (String table : run.workload().tables()) {
      run.admin().order(Admin.flush(run.workload().database(), table));
    }
    long slowest = 0;
    for (Node disk : testbed.nodes(Role.DISK)) {
      testbed.destroy(disk);
      Active loss = run.faults().declare("destroy", List.of(disk));
      testbed.add(Role.DISK, disk.host());
      run.awaitHealth();
      // The removal ends only once the node's copies are restored.
      run.admin().order(Admin.remove(disk.name()));
      slowest = Math.max(slowest, RunClock.now() - loss.start());
      run.say(loss.end().describe());
    }
    // Storage nodes hold everything in memory, which would hide a loss from the final read.
    run.faults().begin(FaultKind.KILL, testbed.nodes(Role.STORAGE)).end();
    String figure = "the slowest replacement took %.1f s".formatted(RunClock.seconds(slowest));
    return (_, _) -> figure;
  }
}
