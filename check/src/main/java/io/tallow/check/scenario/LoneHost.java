package io.tallow.check.scenario;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.faults.FakeClock;
import io.tallow.check.faults.FaultKind;
import io.tallow.check.faults.Injector.Active;
import io.tallow.check.faults.Testbed;
import io.tallow.check.promises.load.LoadProfile;
import io.tallow.check.scenario.Trial.Assessment;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParameterException;

/** A cluster on one host starts with its clock five minutes ahead, which is a whole TTL (S24). */
@Command(
    name = "lone-host",
    description =
        "Restarts a lone host with its clock ahead. No row expires until it is confirmed.")
final class LoneHost extends Scenario {
  private static final String DATABASE = "lone";

  @Override
  List<Trial> trials() {
    if (!FakeClock.isAvailable()) {
      throw new ParameterException(
          spec().commandLine(), "this scenario needs libfaketime, and nodes without images");
    }
    var setup =
        new Testbed.Setup(new ClusterShape(1, 1, 1, 1, 1), true, List.of(), List.of("--copies=1"));
    LoadProfile load = LoadProfile.USUAL.withoutProcedures();
    return List.of(new Trial("lone-host", setup, load, seed, LoneHost::play));
  }

  private static Assessment play(Run run) throws IOException {
    run.gateways().execute(null, "CREATE DATABASE " + DATABASE);
    execute(
        run,
        "CREATE TABLE t (time TIMESTAMPTZ PRIMARY KEY, n BIGINT) WITH (ttl = '280 seconds')",
        "INSERT INTO t SELECT now() - g * INTERVAL '1 ms', g FROM generate_series(1, 100) g");

    Active down = run.faults().begin(FaultKind.KILL, run.testbed().nodes());
    Active ahead = run.faults().begin(FaultKind.CLOCK_AHEAD, run.testbed().nodes());
    down.end();
    run.awaitHealth();
    expectRows(run, "t", 100, "with the clock ahead");
    execute(
        run,
        "INSERT INTO t VALUES (now(), 0)",
        "DELETE FROM t WHERE n > 90 RETURNING n",
        "ALTER TABLE t SET (ttl = '290 seconds')",
        "CREATE MATERIALIZED VIEW v AS SELECT date_bin('1 hour', time) AS time, count(*) AS n FROM t GROUP BY 1");
    expectRows(run, "t WHERE time > now() - INTERVAL '1 minute'", 1, "of the last minute");

    confirmClock(run);
    expectRows(run, "t", 1, "once the clock is confirmed");
    run.gateways()
        .untilDecided(client -> client.post("/admin/compact?db=" + DATABASE, new byte[0]));
    ahead.end();
    confirmClock(run);
    expectRows(run, "t", 91, "once the clock is set right and confirmed");
    long counted = run.gateways().execute(DATABASE, "SELECT sum(n)::bigint FROM v").integer(0, 0);
    run.expect(counted == 91, "the view counts %d rows, not 91".formatted(counted));
    return Assessment.NONE;
  }

  /** A shifted clock is read within a second, and a probe then brings the time to each node. */
  private static void confirmClock(Run run) throws IOException {
    run.waitSeconds(2);
    run.gateways()
        .untilDecided(client -> client.post("/admin/clock/confirm", new byte[0]))
        .orThrow();
    run.waitSeconds(3);
  }

  private static void execute(Run run, String... statements) throws IOException {
    for (String statement : statements) {
      run.gateways().execute(DATABASE, statement);
    }
  }

  private static void expectRows(Run run, String from, long expected, String which)
      throws IOException {
    long found = run.gateways().execute(DATABASE, "SELECT count(*) FROM " + from).integer(0, 0);
    run.expect(found == expected, "%d rows, not %d, %s".formatted(found, expected, which));
  }
}
