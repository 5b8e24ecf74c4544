package io.tallow.check.scenario;

import static io.tallow.check.faults.FaultKind.EMPTY_DISK;
import static io.tallow.check.faults.FaultKind.ISOLATE;
import static io.tallow.check.faults.FaultKind.PAUSE;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.faults.FaultKind;
import io.tallow.check.faults.Injector.Active;
import io.tallow.check.faults.Testbed;
import io.tallow.check.promises.history.Fault;
import io.tallow.check.promises.history.RunClock;
import io.tallow.check.promises.load.LoadProfile;
import io.tallow.check.scenario.Trial.Assessment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;

/** Whole racks fail, and the others must serve everything before they are back. */
@Command(
    name = "lost-racks",
    description = "Stalls a whole rack, cuts it off, and then destroys each rack's disks in turn.")
final class LostRacks extends Scenario {
  private static final int RACKS = 3;

  @Override
  boolean dropsPackets() {
    return true;
  }

  @Override
  List<Trial> trials() {
    var setup = Testbed.Setup.of(new ClusterShape(3, 6, 6, 2, 6, RACKS));
    return List.of(new Trial("lost-racks", setup, LoadProfile.USUAL, seed, LostRacks::play));
  }

  private static Assessment play(Run run) throws IOException {
    Testbed testbed = run.testbed();
    List<Fault> faults = new ArrayList<>();
    faults.add(strike(run, PAUSE, testbed.rackOf(run.leader())));
    faults.add(strike(run, PAUSE, testbed.rackOf(run.busiestStorage())));
    if (testbed.canDropPackets()) {
      faults.add(strike(run, ISOLATE, testbed.rackOf(run.leader())));
    }
    for (String rack : testbed.nodes().stream().map(testbed::rackOf).distinct().toList()) {
      faults.add(strike(run, EMPTY_DISK, rack));
    }
    return (verdict, _) ->
        faults.stream()
            .map(fault ->
                "%s %.2f s"
                    .formatted(fault.kind(), RunClock.seconds(verdict.service().blindTime(fault))))
            .collect(Collectors.joining(", ", "blind time: ", ""));
  }

  private static Fault strike(Run run, FaultKind kind, String rack) throws IOException {
    run.waitSeconds(3);
    Active active = run.faults().begin(kind, run.testbed().inRack(rack));
    run.awaitService();
    Fault fault = active.end();
    run.say(rack + ": " + fault.describe());
    run.awaitHealth();
    return fault;
  }
}
