package io.tallow.check.scenario;

import static io.tallow.check.faults.FaultKind.CUT_FROM_COORDINATORS;
import static io.tallow.check.faults.FaultKind.PAUSE;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.faults.Injector.Active;
import io.tallow.check.faults.Node;
import io.tallow.check.faults.Node.Role;
import io.tallow.check.faults.Testbed;
import io.tallow.check.promises.history.Fault;
import io.tallow.check.promises.history.RunClock;
import io.tallow.check.promises.load.Admin;
import io.tallow.check.promises.load.LoadProfile;
import io.tallow.check.scenario.Trial.Assessment;
import io.tallow.client.Pause;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;

/**
 * A storage node stalls for 20 s. It and one gateway are cut from the coordinators meanwhile, so
 * that both still believe in the old routes when it wakes. Without namespaces the gateway stalls
 * too.
 */
@Command(
    name = "stalled-node",
    description =
        "Stalls a node for 20 s, and sends it writes and queries by old routes as it wakes.")
final class StalledNode extends Scenario {
  private static final int STALE_GATEWAY = 1;
  private static final int BURST = 100;

  @Override
  boolean dropsPackets() {
    return true;
  }

  @Override
  List<Trial> trials() {
    LoadProfile load = LoadProfile.USUAL.withoutProcedures();
    return List.of(
        new Trial(
            "stalled-node", Testbed.Setup.of(ClusterShape.SMALL), load, seed, StalledNode::play));
  }

  private static Assessment play(Run run) throws IOException {
    Node victim = run.busiestStorage();
    Node gateway = run.testbed().nodes(Role.GATEWAY).get(STALE_GATEWAY);
    boolean cut = run.testbed().canDropPackets();
    Active ignorance =
        cut
            ? run.faults().begin(CUT_FROM_COORDINATORS, List.of(gateway, victim))
            : run.faults().begin(PAUSE, gateway);
    Active stall = run.faults().begin(PAUSE, victim);
    Pause.sleep(Duration.ofMillis(19_800));
    run.workload().burst(STALE_GATEWAY, BURST);
    Pause.sleep(Duration.ofMillis(200));
    Fault stalled = stall.end();
    if (cut) {
      run.workload().burst(STALE_GATEWAY, BURST);
      run.waitSeconds(3);
    }
    ignorance.end();
    run.awaitHealth();
    double rejoined = RunClock.seconds(RunClock.now() - stalled.end());

    long region =
        run.admin().owners().stream()
            .filter(owner -> !owner.node().equals(victim.name()))
            .findFirst()
            .orElseThrow(() -> new IOException("every region has gone to " + victim.name()))
            .region();
    run.admin().order(Admin.move(region, victim.name()));
    run.expect(
        run.admin().owners().stream().anyMatch(owner -> owner.node().equals(victim.name())),
        victim.name() + " took no region after it woke");
    return (verdict, _) ->
        "service resumed %.2f s into the stall, and the node had rejoined %.1f s after it"
            .formatted(RunClock.seconds(verdict.service().blindTime(stalled)), rejoined);
  }
}
