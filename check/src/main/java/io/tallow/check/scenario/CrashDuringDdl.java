package io.tallow.check.scenario;

import static io.tallow.check.faults.FaultKind.KILL;
import static io.tallow.check.faults.FaultKind.PAUSE;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.faults.Injector.Active;
import io.tallow.check.faults.Node;
import io.tallow.check.faults.Node.Role;
import io.tallow.check.faults.Testbed;
import io.tallow.check.promises.history.RunClock;
import io.tallow.check.promises.load.Admin;
import io.tallow.check.promises.load.Gateways.Exchange;
import io.tallow.check.promises.load.LoadProfile;
import io.tallow.check.promises.verdict.Verdict;
import io.tallow.check.scenario.Trial.Assessment;
import io.tallow.client.Parallel;
import io.tallow.client.Pause;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * A storage node is killed under 40 schema changes. A change takes milliseconds, so they are held
 * first, and released once the node is paused. When it dies, half are waiting for its mark, and
 * half have committed and are waiting for it to confirm the new version.
 */
@Command(
    name = "crash-during-ddl",
    description = "Kills a node with 150 regions while 40 schema changes are mid-flight on it.")
final class CrashDuringDdl extends Scenario {
  private static final int CHANGES = 40;
  private static final int REGIONS_ON_VICTIM = 150;
  private static final double LIMIT_SECONDS = 3;
  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final String CHANGE =
      " ADD COLUMN new_a BIGINT, DROP COLUMN old, ADD COLUMN new_b TEXT";

  enum Variant {
    PLAIN,
    FROZEN_CHANGE,
    TARGET_KILLED,
    LEADER_KILLED
  }

  @Option(
      names = "--variant",
      split = ",",
      description = "Of ${COMPLETION-CANDIDATES}. Default: all.")
  private List<Variant> variants = new ArrayList<>();

  private record Result(long killed, int regions, List<String> frozenProcedures)
      implements Assessment {
    @Override
    public String assess(Verdict verdict, Consumer<String> unmet) {
      double writes = RunClock.seconds(verdict.service().writableAfter(killed) - killed);
      double both = RunClock.seconds(verdict.service().servingAfter(killed) - killed);
      if (writes > LIMIT_SECONDS) {
        unmet.accept("writes resumed only after %.2f s".formatted(writes));
      }
      return "after the kill of %d regions under %d changes, writes resumed in %.2f s and queries too in %.2f s"
          .formatted(regions, CHANGES, writes, both);
    }
  }

  @Override
  List<Trial> trials() {
    var setup = Testbed.Setup.of(new ClusterShape(3, 4, 4, 2, 4));
    LoadProfile load = LoadProfile.USUAL.withoutProcedures().withTables(CHANGES, 16, 5);
    return (variants.isEmpty() ? List.of(Variant.values()) : variants)
        .stream()
            .map(variant ->
                new Trial(
                    "crash-during-ddl " + label(variant),
                    setup,
                    load,
                    seed,
                    run -> play(run, variant)))
            .toList();
  }

  private static String label(Variant variant) {
    return variant.name().toLowerCase(Locale.ROOT);
  }

  private static Assessment play(Run run, Variant variant) throws IOException {
    String database = run.workload().database();
    List<String> tables = run.workload().tables();
    Parallel.forEach(
        tables,
        table ->
            run.gateways().execute(database, "ALTER TABLE " + table + " ADD COLUMN old BIGINT"));
    run.waitSeconds(10);
    Node victim = run.busiestStorage();
    Node leader = run.leader();
    String onVictim =
        " FROM system.regions WHERE state = 'open' AND node = '" + victim.name() + "'";
    List<String> struckTables = run.admin().texts("SELECT table_name" + onVictim + " GROUP BY 1");
    run.expect(struckTables.containsAll(tables), victim.name() + " lacks regions of some tables");

    var changes = new ArrayList<>(startHeldChanges(run, tables.subList(0, CHANGES / 2), "commit"));
    changes.addAll(startHeldChanges(run, tables.subList(CHANGES / 2, CHANGES), "plan"));
    List<String> frozen =
        variant == Variant.FROZEN_CHANGE
            ? List.of(run.admin().heldAt("plan").getLast())
            : List.of();

    Active pause = run.faults().begin(PAUSE, victim);
    Parallel.forEach(List.of("plan", "commit"), step -> run.admin().order(Admin.release(step)));
    Pause.until(
        "40 changes to wait for the node", PATIENCE, () -> midFlight(run).size() >= CHANGES);
    for (String procedure : frozen) {
      run.admin().order(Admin.suspend(procedure));
    }
    List<String> procedures = midFlight(run);
    List<String> regions = run.admin().texts("SELECT region_id" + onVictim);
    Active kill = crash(run, variant, victim, leader, regions);
    run.expect(
        regions.size() >= REGIONS_ON_VICTIM && procedures.size() == CHANGES,
        "the node died with %d regions under %d changes"
            .formatted(regions.size(), procedures.size()));

    run.awaitService();
    run.awaitIdleExcept(frozen);
    pause.end();
    kill.end();
    checkTables(run, changes, frozen.size());
    return new Result(kill.start(), regions.size(), frozen);
  }

  private static List<Future<Exchange>> startHeldChanges(Run run, List<String> tables, String step)
      throws IOException {
    run.admin().order(Admin.hold(step));
    List<Future<Exchange>> changes = tables.stream().map(table -> startChange(run, table)).toList();
    Pause.until(
        "changes to reach step " + step,
        PATIENCE,
        () -> run.admin().heldAt(step).size() >= tables.size());
    return changes;
  }

  private static Future<Exchange> startChange(Run run, String table) {
    String database = run.workload().database();
    return Parallel.start(() ->
        run.gateways()
            .untilDecided(client -> client.sql(database, "ALTER TABLE " + table + CHANGE)));
  }

  private static List<String> midFlight(Run run) throws IOException {
    return run.admin().procedures("state = 'running' AND step IN ('await_marks', 'publish')");
  }

  /**
   * A failover takes milliseconds too. Pausing its targets keeps it open for the second blow. Any
   * survivor may be one, since the victim's regions may all have the same heir.
   */
  private static Active crash(
      Run run, Variant variant, Node victim, Node leader, List<String> regions) throws IOException {
    if (variant == Variant.PLAIN || variant == Variant.FROZEN_CHANGE) {
      return run.faults().begin(KILL, victim);
    }
    List<Node> survivors =
        run.testbed().nodes(Role.STORAGE).stream().filter(node -> !node.equals(victim)).toList();
    Active pause = run.faults().begin(PAUSE, survivors);
    Active kill = run.faults().begin(KILL, victim);
    Node target = awaitChiefHeir(run, victim, regions);
    Active second = run.faults().begin(KILL, variant == Variant.TARGET_KILLED ? target : leader);
    pause.end();
    run.awaitService();
    second.end();
    return kill;
  }

  /** The node that the failover gives the most of these regions. */
  private static Node awaitChiefHeir(Run run, Node victim, List<String> regions)
      throws IOException {
    String query =
        "SELECT node, count(*) FROM system.regions WHERE region_id IN (%s) AND node <> '%s' GROUP BY node ORDER BY 2 DESC, 1"
            .formatted(String.join(", ", regions), victim.name());
    List<String> heirs = new ArrayList<>();
    Pause.until(
        "the failover to give regions away",
        PATIENCE,
        () -> heirs.addAll(run.admin().texts(query)));
    return run.testbed().node(heirs.getFirst());
  }

  /**
   * Every gateway must show each table wholly changed if its client was told so, else unchanged.
   */
  private static void checkTables(Run run, List<Future<Exchange>> changes, int frozen)
      throws IOException {
    Pause.until(
        "the changes' clients to be answered",
        Run.RECOVERY_LIMIT,
        () -> changes.stream().filter(Future::isDone).count() >= CHANGES - frozen);
    List<String> tables = run.workload().tables();
    for (int index = 0; index < CHANGES; index++) {
      Future<Exchange> change = changes.get(index);
      boolean applied = change.isDone() && change.resultNow().call().succeeded();
      change.cancel(true);
      List<String> expected = applied ? List.of("new_a", "new_b") : List.of("old");
      for (int gateway = 0; gateway < run.gateways().count(); gateway++) {
        List<String> columns =
            run.gateways()
                .execute(
                    run.workload().database(), "SELECT * FROM " + tables.get(index) + " LIMIT 1")
                .columnNames();
        List<String> changed = columns.subList(columns.indexOf("note") + 1, columns.size());
        run.expect(
            changed.equals(expected),
            tables.get(index) + " ends in " + changed + ", not " + expected);
      }
    }
  }
}
