package io.tallow.check.scenario;

import static io.tallow.check.faults.FaultKind.EMPTY_DISK;
import static io.tallow.check.faults.FaultKind.KILL;
import static io.tallow.check.faults.FaultKind.OLD_DISK;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.faults.FaultKind;
import io.tallow.check.faults.Injector.Active;
import io.tallow.check.faults.Node;
import io.tallow.check.faults.Node.Role;
import io.tallow.check.faults.Testbed;
import io.tallow.check.promises.load.LoadProfile;
import io.tallow.check.scenario.Trial.Assessment;
import io.tallow.client.Parallel;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;

/** Nodes come back with their own disk, an empty one and an old one. */
@Command(
    name = "lost-disks",
    description =
        "Restarts each role, and a whole host, with its own disk, an empty one and an old one.")
final class LostDisks extends Scenario {
  @Override
  List<Trial> trials() {
    return List.of(
        new Trial(
            "lost-disks",
            Testbed.Setup.of(ClusterShape.SMALL),
            LoadProfile.USUAL,
            seed,
            LostDisks::play));
  }

  private static Assessment play(Run run) throws IOException {
    Testbed testbed = run.testbed();
    for (FaultKind kind : List.of(KILL, EMPTY_DISK, OLD_DISK)) {
      restart(run, kind, List.of(run.leader()));
      restart(run, kind, List.of(testbed.nodes(Role.DISK).getFirst()));
      restart(run, kind, List.of(run.busiestStorage()));
      restart(run, kind, List.of(testbed.nodes(Role.GATEWAY).getFirst()));
      restart(run, kind, testbed.onHost(run.leader().host()));
    }
    Node leader = run.leader();
    List<Node> followers =
        testbed.nodes(Role.COORDINATOR).stream().filter(node -> !node.equals(leader)).toList();
    forgetfulMajority(run, List.of(leader), followers.get(0), followers.get(1));
    // Only a failover reads the log back, so the busiest writer dies too.
    List<Node> disks = testbed.nodes(Role.DISK);
    forgetfulMajority(run, List.of(disks.get(0), run.busiestStorage()), disks.get(1), disks.get(2));
    forgetfulCoordinators(run);
    return Assessment.NONE;
  }

  /** Only the disk nodes can tell them that they have all gone back, and they must then stop. */
  private static void forgetfulCoordinators(Run run) throws IOException {
    List<Node> all = run.testbed().nodes(Role.COORDINATOR);
    Parallel.forEach(all, node -> run.testbed().process(node).copyDisk());
    run.waitSeconds(10);
    Active down = run.faults().begin(KILL, all);
    Parallel.forEach(
        all,
        node ->
            run.expect(
                run.testbed().process(node).stopsOnOldDisk(Duration.ofMinutes(1)),
                node.name() + " went on, although all coordinators had old disks"));
    run.say(down.end().describe());
    run.awaitHealth();
  }

  private static void restart(Run run, FaultKind kind, List<Node> victims) throws IOException {
    if (kind == OLD_DISK) {
      Parallel.forEach(victims, victim -> run.testbed().process(victim).copyDisk());
    }
    run.waitSeconds(2);
    Active fault = run.faults().begin(kind, victims);
    run.awaitService();
    run.say(fault.end().describe());
    run.awaitHealth();
  }

  /**
   * A and B commit while C is down. Then A dies, and B returns with a disk from before. B and C are
   * a majority that knows nothing of those commits, and must not act as if it did.
   */
  private static void forgetfulMajority(Run run, List<Node> a, Node b, Node c) throws IOException {
    run.testbed().process(b).copyDisk();
    Active cDown = run.faults().begin(KILL, c);
    run.waitSeconds(5);
    Active aDown = run.faults().begin(KILL, a);
    run.say(run.faults().begin(OLD_DISK, b).end().describe());
    run.say(cDown.end().describe());
    run.waitSeconds(15);
    run.say(aDown.end().describe());
    run.awaitHealth();
  }
}
