package io.tallow.check.scenario;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.faults.Injector.Active;
import io.tallow.check.faults.Testbed;
import io.tallow.check.promises.history.RunClock;
import io.tallow.check.promises.load.LoadProfile;
import io.tallow.check.scenario.Trial.Assessment;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Too much load must give 503s, kill no process, lose nothing and waste little. */
@Command(
    name = "overload",
    description = "Measures what a cluster can take, and then offers it three times as much.")
final class Overload extends Scenario {
  private static final Duration MEASUREMENT = Duration.ofSeconds(15);
  private static final Duration OVERLOAD = Duration.ofSeconds(60);
  private static final double LEAST_SHARE_STORED = 0.9;
  private static final double UNLIMITED = 1e6;
  private static final int MOST_IN_FLIGHT = 20_000;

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

  /** Batches a second. */
  private record Rates(double offered, double stored) {}

  private static Assessment play(Run run) throws IOException {
    var bulk = new BulkLoad(run, Duration.ofHours(1));
    Active overload = run.faults().declare("overload", run.testbed().nodes());
    offer(bulk, UNLIMITED, 16, MEASUREMENT);
    double capacity = offer(bulk, UNLIMITED, 64, MEASUREMENT).stored();
    Rates rates = offer(bulk, 3.3 * capacity, MOST_IN_FLIGHT, OVERLOAD);
    // Larger queues batch better, so the first measurement may have been too low.
    for (int repeat = 0; repeat < 2 && rates.offered() < 3 * rates.stored(); repeat++) {
      run.say(describe(rates));
      rates = offer(bulk, 3.6 * rates.stored(), MOST_IN_FLIGHT, OVERLOAD);
    }
    overload.end();
    String figure =
        describe(rates)
            + ", and %.0f before the overload".formatted(capacity * BulkLoad.SAMPLES_PER_BATCH);
    run.expect(
        rates.offered() >= 3 * Math.max(capacity, rates.stored()),
        "the client could not offer three times the capacity");
    run.expect(
        rates.stored() >= LEAST_SHARE_STORED * capacity,
        "under overload it stored less than 90% of its capacity");
    run.awaitHealth();
    bulk.check();
    return (_, _) -> figure;
  }

  private static Rates offer(BulkLoad bulk, double rate, int inFlight, Duration length) {
    long sent = bulk.sentBatches();
    long stored = bulk.storedBatches();
    long start = RunClock.now();
    bulk.offer(rate, inFlight, length);
    return new Rates(
        (bulk.sentBatches() - sent) / (double) length.toSeconds(),
        (bulk.storedBatches() - stored) / RunClock.seconds(RunClock.now() - start));
  }

  private static String describe(Rates rates) {
    return "offered %.0f samples/s, it stored %.0f"
        .formatted(
            rates.offered() * BulkLoad.SAMPLES_PER_BATCH,
            rates.stored() * BulkLoad.SAMPLES_PER_BATCH);
  }
}
