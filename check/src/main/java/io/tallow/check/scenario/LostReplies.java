package io.tallow.check.scenario;

import static io.tallow.check.faults.FaultKind.KILL;
import static io.tallow.check.faults.FaultKind.PAUSE;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.faults.Injector.Active;
import io.tallow.check.faults.Node;
import io.tallow.check.faults.Node.Role;
import io.tallow.check.faults.PrivateNetwork;
import io.tallow.check.faults.Testbed;
import io.tallow.check.promises.load.LoadProfile;
import io.tallow.check.scenario.Trial.Assessment;
import io.tallow.client.Pause;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;

/** Owners store writes whose replies do not arrive, and other clients then correct those (S9). */
@Command(
    name = "lost-replies",
    description = "Keeps back the replies to writes, which other clients then correct.")
final class LostReplies extends Scenario {
  private static final int GATEWAY = 0;
  private static final int ROUNDS = 12;
  private static final int BURST = 200;

  @Override
  boolean dropsPackets() {
    return true;
  }

  @Override
  List<Trial> trials() {
    LoadProfile load = LoadProfile.USUAL.withoutProcedures();
    Testbed.Setup setup = Testbed.Setup.of(ClusterShape.SMALL);
    Trial stalls = new Trial("lost-replies", setup, load, seed, LostReplies::stall);
    Trial restarts = new Trial("restarted-owner", setup, load, seed, LostReplies::restart);
    return PrivateNetwork.isEntered() ? List.of(stalls, restarts) : List.of(stalls);
  }

  /**
   * A gateway and an owner stall between the logging of writes and their replies. They wake after
   * the failover and the corrections, but before those writes' deadlines.
   */
  private static Assessment stall(Run run) throws IOException {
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

  /**
   * The gateway stalls until the owner has restarted, so the new process gets the copies that go
   * around the cut. The failover waits for the stalled disks until it has refused them.
   */
  private static Assessment restart(Run run) throws IOException {
    Node gateway = run.testbed().nodes(Role.GATEWAY).get(GATEWAY);
    for (int round = 0; round < ROUNDS; round++) {
      Node owner = run.busiestStorage();
      Active cut = run.faults().cutOneWay(owner, gateway);
      run.workload().burst(GATEWAY, BURST);
      Pause.sleep(Duration.ofMillis(50));
      Active stall = run.faults().begin(PAUSE, gateway);
      Pause.sleep(Duration.ofMillis(400));
      Active disks = run.faults().begin(PAUSE, run.testbed().nodes(Role.DISK));
      run.faults().begin(KILL, owner).end();
      Pause.sleep(Duration.ofMillis(1300));
      stall.end();
      Pause.sleep(Duration.ofMillis(800));
      disks.end();
      run.waitSeconds(1);
      cut.end();
      run.awaitHealth();
    }
    return (_, _) -> "each cut began amid " + BURST + " extra writes";
  }
}
