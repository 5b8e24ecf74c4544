package io.tallow.check.scenario;

import static io.tallow.check.faults.FaultKind.KILL;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.faults.Node;
import io.tallow.check.faults.Node.Role;
import io.tallow.check.faults.Testbed;
import io.tallow.check.promises.history.RunClock;
import io.tallow.check.promises.load.LoadProfile;
import io.tallow.check.scenario.Trial.Assessment;
import io.tallow.client.Folders;
import io.tallow.client.Parallel;
import io.tallow.client.Pause;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Takeover and cold start must cost the same on a new cluster and after a long history. */
@Command(
    name = "coordinator-burst",
    description =
        "Kills the leader under 1,000 queued procedures, before and after a long history.")
final class CoordinatorBurst extends Scenario {
  private static final int RETENTION_SECONDS = 30;
  private static final int CLIENTS = 200;
  private static final int DATABASES = 10;
  private static final int STAGES = 20;

  @Option(names = "--history", description = "Procedures between the two bursts. Default: 1000000.")
  private int history = 1_000_000;

  @Override
  List<Trial> trials() {
    var setup =
        new Testbed.Setup(
            ClusterShape.SMALL,
            false,
            List.of(),
            List.of("--keep-results=" + RETENTION_SECONDS + "s"));
    var load = new LoadProfile(2, 6, 40, 20, 4, 0, 0, 0, null);
    return List.of(new Trial("coordinator-burst", setup, load, seed, this::play));
  }

  private Assessment play(Run run) throws IOException {
    QueuedBurst.Result first = new QueuedBurst(run, "first").play();
    if (history <= 0) {
      return first::assess;
    }
    double firstStart = coldStart(run, "first");
    List<Long> diskUse = makeHistory(run);
    run.waitSeconds(RETENTION_SECONDS);
    Pause.until(
        "the results to expire",
        Run.RECOVERY_LIMIT,
        () -> run.admin().procedures("true").size() < 1000);
    QueuedBurst.Result second = new QueuedBurst(run, "second").play();
    double secondStart = coldStart(run, "second");

    run.expect(second.seconds() <= 1.5 * first.seconds() + 1, "the history slowed the takeover");
    run.expect(secondStart <= 1.5 * firstStart + 1, "the history slowed the cold start");
    long early =
        diskUse.subList(0, STAGES / 2).stream().mapToLong(Long::longValue).max().orElseThrow();
    long late =
        diskUse.subList(STAGES / 2, STAGES).stream().mapToLong(Long::longValue).max().orElseThrow();
    run.expect(late <= 1.25 * early + (16 << 20), "the coordinators' disk use grew: " + diskUse);
    return (verdict, unmet) ->
        "%s; cold start %.2f s; after %d more procedures: %s; cold start %.2f s; a coordinator's disk peaked at %d MB in their first half and %d MB in their second"
            .formatted(
                first.assess(verdict, unmet),
                firstStart,
                history,
                second.assess(verdict, unmet),
                secondStart,
                early >> 20,
                late >> 20);
  }

  /** Seconds from starting all three coordinators until a schema change is acknowledged. */
  private static double coldStart(Run run, String name) throws IOException {
    long started = run.faults().begin(KILL, run.testbed().nodes(Role.COORDINATOR)).end().end();
    run.gateways().execute(null, "CREATE DATABASE after_" + name + "_cold_start");
    double seconds = RunClock.seconds(RunClock.now() - started);
    run.awaitHealth();
    return seconds;
  }

  /** Returns the largest coordinator folder after each stage. */
  private List<Long> makeHistory(Run run) throws IOException {
    for (int index = 0; index < DATABASES; index++) {
      run.gateways().execute(null, "CREATE DATABASE " + database(index));
    }
    List<Integer> clients = IntStream.range(0, CLIENTS).boxed().toList();
    Parallel.forEach(
        clients,
        client -> run.gateways().execute(database(client), QueuedBurst.createTable("t" + client)));
    var diskUse = new ArrayList<Long>();
    for (int stage = 1; stage <= STAGES; stage++) {
      var left = new AtomicInteger(Math.ceilDiv(history, STAGES));
      Parallel.forEach(
          clients,
          client -> {
            for (int number = left.getAndDecrement(); number > 0; number = left.getAndDecrement()) {
              run.gateways()
                  .execute(
                      database(client),
                      "ALTER TABLE t%d SET (ttl = '%d seconds')"
                          .formatted(client, 86_400 + number));
            }
          });
      long largest = 0;
      for (Node node : run.testbed().nodes(Role.COORDINATOR)) {
        largest = Math.max(largest, Folders.bytesOnDisk(run.testbed().process(node).folder()));
      }
      diskUse.add(largest);
      run.say(
          "%d procedures done, %d MB on a coordinator's disk"
              .formatted(stage * Math.ceilDiv(history, STAGES), largest >> 20));
    }
    return diskUse;
  }

  private static String database(int client) {
    return "history_" + client % DATABASES;
  }
}
