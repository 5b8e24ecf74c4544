package io.tallow.check.scenario;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.faults.FakeClock;
import io.tallow.check.faults.Testbed;
import io.tallow.check.overlaps.Overlap;
import io.tallow.check.promises.load.LoadProfile;
import io.tallow.check.scenario.Trial.Assessment;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;

/** Runs every {@link Overlap} on real processes. */
@Command(
    name = "overlaps",
    description = "Stops blocks, corrections and lock holders midway, while other clients write.")
final class Overlaps extends Scenario {
  @Override
  List<Trial> trials() {
    requirePrivateNetwork();
    LoadProfile load = LoadProfile.USUAL.withoutProcedures();
    if (!FakeClock.isAvailable()) {
      say("Skipping clock jumps: they need libfaketime, and nodes without images.");
    }
    var setup =
        new Testbed.Setup(ClusterShape.SMALL, FakeClock.isAvailable(), List.of(), List.of());
    return List.of(new Trial("overlaps", setup, load, seed, Overlaps::play));
  }

  private static Assessment play(Run run) throws IOException {
    List<Overlap> overlaps =
        Overlap.all().stream()
            .filter(each -> FakeClock.isAvailable() || !each.shiftsClocks())
            .toList();
    try (var rig = new ProcessRig(run)) {
      for (Overlap overlap : overlaps) {
        List<String> violations = overlap.run(rig::inNewDatabase);
        run.say((violations.isEmpty() ? "kept    " : "BROKEN  ") + overlap);
        violations.forEach(violation -> run.expect(false, violation));
      }
    }
    return (_, _) -> overlaps.size() + " overlaps ran";
  }
}
