package io.tallow.check.scenario;

import static io.tallow.check.faults.FaultKind.KILL;
import static io.tallow.check.scenario.Partition.WITH_COORDINATORS;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.faults.Injector.Active;
import io.tallow.check.faults.Node;
import io.tallow.check.faults.Node.Role;
import io.tallow.check.faults.Testbed;
import io.tallow.check.promises.history.Call;
import io.tallow.check.promises.history.Promise;
import io.tallow.check.promises.load.Admin;
import io.tallow.check.promises.load.LoadProfile;
import io.tallow.check.scenario.Trial.Assessment;
import io.tallow.client.Rows;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;

/**
 * An owner that cannot open a region confirms changes by holding their orders, and only so (S7). It
 * might open at any moment, and then serves by the last that it heard.
 */
@Command(
    name = "lost-region",
    description = "Changes a table while all copies of its region are away, and brings them back.")
final class LostRegion extends Scenario {
  private static final String DATABASE = "lost";
  private static final Path AWAY = Path.of("away");

  @Override
  List<Trial> trials() {
    requirePrivateNetwork();
    LoadProfile load = LoadProfile.USUAL.withoutProcedures();
    var setup = Testbed.Setup.of(ClusterShape.SMALL);
    return List.of(new Trial("lost-region", setup, load, seed, LostRegion::play));
  }

  private static Assessment play(Run run) throws IOException {
    run.gateways().execute(null, "CREATE DATABASE " + DATABASE + " WITH (regions = 1)");
    execute(run, "CREATE TABLE t (time TIMESTAMP, farm TEXT, a BIGINT, PRIMARY KEY (farm, time))");
    execute(run, "INSERT INTO t VALUES (now(), 'north', 7)");
    run.admin().order(Admin.flush(DATABASE, "t"));
    String region =
        run.admin()
            .texts("SELECT region_id FROM system.regions WHERE database = '" + DATABASE + "'")
            .getFirst();

    moveCopies(run, Path.of("objects", region), AWAY);
    Call query = run.gateways().once(0, client -> client.sql(DATABASE, "SELECT * FROM t")).call();
    run.expect(query.undecided(), "a region without copies answered: " + query.describe());
    execute(run, "ALTER TABLE t RENAME COLUMN a TO b");
    changeWhileTheOwnerIsCutOff(run, "ALTER TABLE t RENAME COLUMN b TO c");
    for (String change : List.of("DROP TABLE t", "UNDROP TABLE t", "ALTER TABLE t ADD a BIGINT")) {
      execute(run, change);
    }
    moveCopies(run, AWAY, Path.of("objects", region));

    for (int gateway = 0; gateway < run.gateways().count(); gateway++) {
      Rows rows = execute(run, "SELECT * FROM t WHERE c = 7 AND a IS NULL");
      if (rows.size() != 1 || !rows.columnNames().equals(List.of("time", "farm", "c", "a"))) {
        run.recorder().report(Promise.ATOMIC_SCHEMA, "the region came back as " + rows);
      }
    }
    return (_, _) -> "five changes finished without the region";
  }

  private static void changeWhileTheOwnerIsCutOff(Run run, String statement) throws IOException {
    Active partition = Partition.begin(run);
    Call change =
        run.gateways().once(WITH_COORDINATORS, client -> client.sql(DATABASE, statement)).call();
    if (change.succeeded()) {
      run.recorder()
          .report(
              Promise.ATOMIC_SCHEMA,
              "`%s` was acknowledged, which the owner cannot have heard of".formatted(statement));
    } else {
      run.expect(
          !Partition.admin(run).procedures("state = 'running' AND step = 'await_marks'").isEmpty(),
          "the change does not wait for its mark: " + change.describe());
    }
    partition.end();
  }

  /** Storage nodes restart too, since owners and heirs have copies of their own. */
  private static void moveCopies(Run run, Path from, Path to) throws IOException {
    Active storage = run.faults().begin(KILL, run.testbed().nodes(Role.STORAGE));
    Active disks = run.faults().begin(KILL, run.testbed().nodes(Role.DISK));
    for (Node disk : run.testbed().nodes(Role.DISK)) {
      Path folder = run.testbed().process(disk).folder();
      Files.move(folder.resolve(from), folder.resolve(to));
    }
    disks.end();
    storage.end();
    run.awaitHealth();
  }

  private static Rows execute(Run run, String statement) throws IOException {
    return run.gateways().execute(DATABASE, statement);
  }
}
