package io.tallow.check.scenario;

import static io.tallow.check.faults.FaultKind.CUT_FROM_COORDINATORS;
import static io.tallow.check.faults.FaultKind.CUT_FROM_DISKS;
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
 * A deposed owner answers scans that go to so many nodes that the gateway confirms the owners
 * (S13). Both stall through the failover, and wake behind cuts that keep the news from them. Relays
 * soon lead around those cuts, so the scans come in a burst.
 */
@Command(
    name = "stalled-among-many",
    description = "Wakes a deposed owner, one of six, under queries of whole tables by old routes.")
final class StalledAmongMany extends Scenario {
  private static final int SOUND_GATEWAY = 0;
  private static final int STALE_GATEWAY = 1;
  private static final int ROUNDS = 4;
  private static final int BURST = 10;

  @Override
  List<Trial> trials() {
    requirePrivateNetwork();
    var setup = Testbed.Setup.of(new ClusterShape(3, 3, 6, 2, 3));
    // Queries of one farm would wait for the owner's own check, and keep the scans in the queue.
    var load = new LoadProfile(1, 12, 0, 0, 10, 0, 0, 0, null);
    return List.of(new Trial("stalled-among-many", setup, load, seed, StalledAmongMany::play));
  }

  private static Assessment play(Run run) throws IOException {
    Node gateway = run.testbed().nodes(Role.GATEWAY).get(STALE_GATEWAY);
    for (int round = 0; round < ROUNDS; round++) {
      Node owner = run.busiestStorage();
      Active noRoutes = run.faults().begin(PAUSE, gateway);
      Active noOrders = run.faults().begin(CUT_FROM_COORDINATORS, List.of(gateway, owner));
      Active noFence = run.faults().begin(CUT_FROM_DISKS, owner);
      Active stall = run.faults().begin(PAUSE, owner);
      run.expect(
          run.workload().awaitService(Run.RECOVERY_LIMIT, List.of(SOUND_GATEWAY)),
          owner.name() + " was not failed over");
      run.workload().burstOfScans(STALE_GATEWAY, BURST);
      noRoutes.end();
      run.workload().burstOfScans(STALE_GATEWAY, BURST);
      Pause.sleep(Duration.ofMillis(100));
      stall.end();
      run.waitSeconds(2);
      noFence.end();
      noOrders.end();
      run.awaitHealth();
    }
    return Assessment.NONE;
  }
}
