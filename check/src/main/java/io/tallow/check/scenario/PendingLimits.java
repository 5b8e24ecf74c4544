package io.tallow.check.scenario;

import static io.tallow.check.scenario.Partition.WITH_OWNERS;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.faults.Injector.Active;
import io.tallow.check.faults.Testbed;
import io.tallow.check.promises.history.Call;
import io.tallow.check.promises.history.Promise;
import io.tallow.check.promises.load.Admin;
import io.tallow.check.promises.load.LoadProfile;
import io.tallow.check.scenario.Trial.Assessment;
import io.tallow.client.Parallel;
import io.tallow.client.Pause;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;

/** Regions that are marked for a database's new limits miss the commit (S6). */
@Command(
    name = "pending-limits",
    description = "Commits new limits of databases while their regions and a gateway are cut off.")
final class PendingLimits extends Scenario {
  private static final String SPARED_LINE = "t,farm=a n=1i 1";
  private static final String DECIDED_LINES =
      SPARED_LINE + "\nt,farm=b n=1i 1\nt,farm=c n=1i 1\nt,farm=d n=1i 9000000000000000000";

  /** The status is what the new limit gives {@link #DECIDED_LINES}, and the old one does not. */
  private record Change(String database, String old, String next, int status) {}

  private static final List<Change> CHANGES =
      List.of(
          new Change("future_limited", "max_future = 'none'", "max_future = '1 minute'", 400),
          new Change("future_freed", "max_future = '1 minute'", "max_future = 'none'", 204),
          new Change("series_limited", "max_series = 0", "max_series = 3", 400),
          new Change("series_freed", "max_series = 3", "max_series = 0", 204));

  @Override
  List<Trial> trials() {
    requirePrivateNetwork();
    LoadProfile load = LoadProfile.USUAL.withoutProcedures();
    var setup = Testbed.Setup.of(ClusterShape.SMALL);
    return List.of(new Trial("pending-limits", setup, load, seed, PendingLimits::play));
  }

  private static Assessment play(Run run) throws IOException {
    for (Change change : CHANGES) {
      run.gateways()
          .execute(null, "CREATE DATABASE %s WITH (%s)".formatted(change.database, change.old));
      run.gateways().untilDecided(client -> client.write(change.database, SPARED_LINE)).orThrow();
      Pause.until(
          "the other gateway to know the table",
          Run.RECOVERY_LIMIT,
          () -> write(run, WITH_OWNERS, change, SPARED_LINE).succeeded());
    }
    Admin admin = Partition.admin(run);
    admin.order(Admin.hold("commit"));
    var statements =
        CHANGES.stream()
            .map(change -> "ALTER DATABASE %s SET (%s)".formatted(change.database, change.next))
            .map(statement -> Parallel.start(() -> run.gateways().execute(null, statement)))
            .toList();
    Pause.until(
        "the marks", Run.RECOVERY_LIMIT, () -> admin.heldAt("commit").size() == CHANGES.size());

    Active partition = Partition.begin(run);
    admin.order(Admin.release("commit"));
    Pause.until(
        "the commits",
        Run.RECOVERY_LIMIT,
        () -> admin.procedures("state = 'running' AND step = 'publish'").size() == CHANGES.size());
    Parallel.forEach(CHANGES, change -> checkTheOwnersSide(run, change));
    partition.end();

    Parallel.results(statements);
    run.awaitHealth();
    for (Change change : CHANGES) {
      for (int gateway = 0; gateway < run.gateways().count(); gateway++) {
        requireNewLimit(run, change, write(run, gateway, change, DECIDED_LINES));
      }
    }
    return (_, _) -> CHANGES.size() + " changes committed unheard";
  }

  private static void checkTheOwnersSide(Run run, Change change) {
    Call spared = write(run, WITH_OWNERS, change, SPARED_LINE);
    run.expect(spared.succeeded(), "a write that both limits allow failed: " + spared.describe());
    Call query =
        run.gateways()
            .once(WITH_OWNERS, client -> client.sql(change.database, "SELECT * FROM t"))
            .call();
    run.expect(query.succeeded(), "a query failed under pending limits: " + query.describe());
    requireNewLimit(run, change, write(run, WITH_OWNERS, change, DECIDED_LINES));
  }

  private static void requireNewLimit(Run run, Change change, Call write) {
    if (!write.undecided() && write.status() != change.status) {
      run.recorder()
          .report(
              Promise.ATOMIC_SCHEMA,
              "after %s had committed, a write was judged by %s: %s"
                  .formatted(change.next, change.old, write.describe()));
    }
  }

  private static Call write(Run run, int gateway, Change change, String lines) {
    return run.gateways().once(gateway, client -> client.write(change.database, lines)).call();
  }
}
