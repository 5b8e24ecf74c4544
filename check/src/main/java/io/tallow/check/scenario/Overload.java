package io.tallow.check.scenario;

import io.tallow.check.client.ClusterShape;
import io.tallow.check.faults.Injector.Active;
import io.tallow.check.faults.Testbed;
import io.tallow.check.promises.load.LoadProfile;
import io.tallow.check.scenario.Trial.Assessment;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Too much load must give 503s, kill no process and lose nothing. */
@Command(
    name = "overload",
    description = "Measures what a cluster can take, and then offers it three times as much.")
final class Overload extends Scenario {
  private static final Duration MEASUREMENT = Duration.ofSeconds(15);
  private static final Duration OVERLOAD = Duration.ofSeconds(60);

  @Option(
      names = "--cores",
      paramLabel = "LIST",
      description =
          "Pins the nodes, as taskset does, so that one client can outrun them. Default: 0.")
  private String cores = "0";

  @Override
  List<Trial> trials() {
    var setup =
        new Testbed.Setup(ClusterShape.SMALL, false, List.of("taskset", "-c", cores), List.of());
    var load = new LoadProfile(2, 6, 20, 10, 4, 1, 1, 0, null);
    return List.of(new Trial("overload", setup, load, seed, Overload::play));
  }

  private static Assessment play(Run run) throws IOException {
    var bulk = new BulkLoad(run, Duration.ofHours(1));
    bulk.offer(1e6, 16, MEASUREMENT.multipliedBy(2));
    long warm = bulk.storedBatches();
    bulk.offer(1e6, 16, MEASUREMENT);
    double capacity = (bulk.storedBatches() - warm) / (double) MEASUREMENT.toSeconds();
    run.say("the cluster holds %.0f samples/s".formatted(capacity * BulkLoad.SAMPLES_PER_BATCH));

    long sentBefore = bulk.sentBatches();
    long storedBefore = bulk.storedBatches();
    Active overload = run.faults().declare("overload", run.testbed().nodes());
    bulk.offer(3.1 * capacity, 10_000, OVERLOAD);
    overload.end();
    double offered = (bulk.sentBatches() - sentBefore) / capacity / OVERLOAD.toSeconds();
    double stored = (bulk.storedBatches() - storedBefore) / capacity / OVERLOAD.toSeconds();
    run.expect(
        offered >= 3, "the client could offer only %.1f times the capacity".formatted(offered));
    run.awaitHealth();
    bulk.check();
    return (_, _) ->
        "offered %.1f times the %.0f samples/s that it holds, it stored %.2f times that"
            .formatted(offered, capacity * BulkLoad.SAMPLES_PER_BATCH, stored);
  }
}
