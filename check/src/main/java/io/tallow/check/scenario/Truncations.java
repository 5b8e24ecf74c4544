package io.tallow.check.scenario;

import static io.tallow.check.faults.FaultKind.PAUSE;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.faults.Injector.Active;
import io.tallow.check.faults.Node;
import io.tallow.check.faults.Node.Role;
import io.tallow.check.faults.Testbed;
import io.tallow.check.promises.load.LoadProfile;
import io.tallow.check.scenario.Trial.Assessment;
import io.tallow.client.Parallel;
import io.tallow.client.Pause;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;

/** Requests by old routes must not teach a truncation's kept regions a later schema (S5). */
@Command(
    name = "truncations",
    description = "Truncates and alters tables while a gateway stalls, and brings their rows back.")
final class Truncations extends Scenario {
  private static final String DATABASE = "truncated";
  private static final int STALLED = 1;
  private static final int ROUNDS = 20;
  private static final int READERS = 8;

  @Override
  List<Trial> trials() {
    LoadProfile load = LoadProfile.USUAL.withoutProcedures();
    return List.of(
        new Trial(
            "truncations", Testbed.Setup.of(ClusterShape.SMALL), load, seed, Truncations::play));
  }

  private static Assessment play(Run run) throws IOException {
    run.gateways().execute(null, "CREATE DATABASE " + DATABASE + " WITH (regions = 1)");
    for (int round = 0; round < ROUNDS; round++) {
      String table = "t" + round;
      execute(
          run,
          "CREATE TABLE %s (time TIMESTAMP, farm TEXT, v BIGINT, PRIMARY KEY (farm, time))",
          table);
      execute(run, "INSERT INTO %s VALUES (now(), 'north', 1)", table);
      truncateDuringStall(run, table);
      execute(run, "UNDROP TABLE %1$s AS %1$s_kept", table);
      String count = "SELECT count(v) FROM " + table + "_kept";
      run.expect(
          run.gateways().execute(DATABASE, count).integer(0, 0) == 1,
          table + " came back without its value");
    }
    return (_, _) -> ROUNDS + " truncations were undone";
  }

  private static void truncateDuringStall(Run run, String table) throws IOException {
    // Lets both gateways learn of the table.
    Pause.sleep(Duration.ofMillis(300));
    Node gateway = run.testbed().nodes(Role.GATEWAY).get(STALLED);
    Active stall = run.faults().begin(PAUSE, gateway);
    Parallel.forEach(
        IntStream.rangeClosed(0, READERS).boxed().toList(),
        client -> {
          if (client > 0) {
            run.gateways().once(STALLED, reader -> reader.sql(DATABASE, "SELECT * FROM " + table));
            return;
          }
          // The first change uses up the poll that the stalled gateway has open.
          for (String change :
              List.of(
                  "ALTER TABLE %s ADD w BIGINT", "TRUNCATE %s", "ALTER TABLE %s DROP COLUMN v")) {
            execute(run, change, table);
          }
          stall.end();
        });
  }

  private static void execute(Run run, String statement, String table) throws IOException {
    run.gateways().once(0, client -> client.sql(DATABASE, statement.formatted(table))).orThrow();
  }
}
