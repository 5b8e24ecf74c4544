package io.tallow.check.scenario;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.faults.FaultKind;
import io.tallow.check.faults.Injector.Active;
import io.tallow.check.faults.Node.Role;
import io.tallow.check.faults.Testbed;
import io.tallow.check.promises.history.Fault;
import io.tallow.check.promises.load.LoadProfile;
import io.tallow.check.scenario.Trial.Assessment;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;

/** Coordinators are off the path of writes and queries. */
@Command(
    name = "coordinators-down",
    description = "Kills all three coordinators for 60 s. No write or query may be refused.")
final class CoordinatorsDown extends Scenario {
  @Override
  List<Trial> trials() {
    // Procedures run on other tables, which may be refused. The ledger tables have none pending.
    LoadProfile usual = LoadProfile.USUAL;
    var load =
        new LoadProfile(
            usual.tables(),
            usual.regions(),
            usual.writes(),
            usual.queries(),
            usual.sweeps(),
            usual.changingTables(),
            usual.changes(),
            0,
            null);
    return List.of(
        new Trial(
            "coordinators-down",
            Testbed.Setup.of(ClusterShape.SMALL),
            load,
            seed,
            CoordinatorsDown::play));
  }

  private static Assessment play(Run run) throws IOException {
    run.waitSeconds(3);
    Active down = run.faults().begin(FaultKind.KILL, run.testbed().nodes(Role.COORDINATOR));
    run.waitSeconds(60);
    Fault outage = down.end();
    run.awaitHealth();
    run.waitSeconds(5);
    return (verdict, unmet) -> Refusals.expectNone(verdict, outage.start(), Long.MAX_VALUE, unmet);
  }
}
