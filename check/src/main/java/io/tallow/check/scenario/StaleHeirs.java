package io.tallow.check.scenario;

import static io.tallow.check.faults.FaultKind.KILL;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.faults.Injector.Active;
import io.tallow.check.faults.Node;
import io.tallow.check.faults.Node.Role;
import io.tallow.check.faults.Testbed;
import io.tallow.check.promises.load.Admin;
import io.tallow.check.promises.load.LoadProfile;
import io.tallow.check.scenario.Trial.Assessment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;

/**
 * The orders of a failover give a schema as its last change, and the heirs have missed the ones
 * before (S2). An heir that applied it anyway would take a new column for a dropped one.
 */
@Command(
    name = "stale-heirs",
    description = "Changes a table while its heirs are cut off, and then kills the owner.")
final class StaleHeirs extends Scenario {
  private static final String DATABASE = "heirs";
  private static final int ROWS = 200;

  @Override
  List<Trial> trials() {
    requirePrivateNetwork();
    LoadProfile load = LoadProfile.USUAL.withoutProcedures();
    var setup = Testbed.Setup.of(ClusterShape.SMALL);
    return List.of(new Trial("stale-heirs", setup, load, seed, StaleHeirs::play));
  }

  private static Assessment play(Run run) throws IOException {
    run.gateways().execute(null, "CREATE DATABASE " + DATABASE + " WITH (regions = 1)");
    execute(
        run,
        "CREATE TABLE t (time TIMESTAMPTZ, k BIGINT, old BIGINT, PRIMARY KEY (k, time))",
        insertInto("old"));
    // An owner tells its heir of a region within 4 s.
    run.waitSeconds(6);
    String regions = "SELECT node FROM system.regions WHERE database = '" + DATABASE + "'";
    Node owner = run.testbed().node(run.admin().texts(regions).getFirst());

    List<Active> faults = new ArrayList<>();
    for (Node other : run.testbed().nodes(Role.STORAGE)) {
      if (!other.equals(owner)) {
        faults.add(run.faults().cutOneWay(owner, other));
      }
    }
    execute(
        run,
        "ALTER TABLE t DROP old",
        "ALTER TABLE t ADD added BIGINT",
        "ALTER TABLE t SET (ttl = '1 year')",
        insertInto("added"));
    faults.add(run.faults().begin(KILL, owner));
    run.awaitService();
    run.admin().order(Admin.flush(DATABASE, "t"));
    long found = run.gateways().execute(DATABASE, "SELECT count(added) FROM t").integer(0, 0);
    run.expect(found == ROWS, "the new column has %d values, not %d".formatted(found, ROWS));
    for (Active fault : faults) {
      fault.end();
    }
    return Assessment.NONE;
  }

  private static String insertInto(String column) {
    return "INSERT INTO t (time, k, %s) SELECT now(), g, g FROM generate_series(1, %d) g"
        .formatted(column, ROWS);
  }

  private static void execute(Run run, String... statements) throws IOException {
    for (String statement : statements) {
      run.gateways().execute(DATABASE, statement);
    }
  }
}
