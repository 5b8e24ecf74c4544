package io.tallow.check.scenario;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.faults.Testbed;
import io.tallow.check.promises.load.LoadProfile;
import io.tallow.check.scenario.Trial.Assessment;
import io.tallow.client.Parallel;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/**
 * Under steady load with a short TTL and as short an undrop window, nothing may keep growing. A
 * quantity has levelled off if its peak in the last third of the run is at most 20% (and 32 units)
 * above its peak in the middle one. Steady growth from zero would put it 50% above.
 */
@Command(
    name = "soak",
    description =
        "Runs with a short TTL and 300 schema changes a minute. Nothing may keep growing.")
final class Soak extends Scenario {
  private static final Duration TIME_TO_LIVE = Duration.ofMinutes(3);
  private static final Duration SAMPLE_PERIOD = Duration.ofSeconds(30);
  private static final double BATCHES_PER_SECOND = 10;

  @Option(names = "--minutes", description = "Default: 60.")
  private int minutes = 60;

  @Override
  List<Trial> trials() {
    if (minutes < 3) {
      throw new ParameterException(spec().commandLine(), "--minutes must be at least 3");
    }
    var load = new LoadProfile(2, 6, 30, 10, 1, 2, 5.5, 0.2, TIME_TO_LIVE);
    return List.of(new Trial("soak", Testbed.Setup.of(ClusterShape.SMALL), load, seed, this::play));
  }

  private Assessment play(Run run) throws IOException {
    shortenUndropWindows(run);
    var bulk = new BulkLoad(run, TIME_TO_LIVE);
    var samples = new ArrayList<Map<String, Long>>();
    long count = Duration.ofMinutes(minutes).dividedBy(SAMPLE_PERIOD);
    while (samples.size() < count) {
      var sampling = Parallel.start(() -> Usage.sample(run.testbed()));
      bulk.offer(BATCHES_PER_SECOND, 100, SAMPLE_PERIOD);
      bulk.check();
      Map<String, Long> sample = Parallel.results(List.of(sampling)).getFirst();
      sample.put("procedures listed", count(run, "system.procedures"));
      long kept = count(run, "system.dropped_tables");
      run.expect(kept > 0, "no dropped table is kept");
      sample.put("dropped tables kept", kept);
      samples.add(sample);
      run.say(sample.toString());
    }
    var figure = new StringJoiner(", ", "peaks in the middle and last third: ", "");
    int third = samples.size() / 3;
    for (String quantity : samples.getFirst().keySet()) {
      long middle = peak(samples.subList(third, 2 * third), quantity);
      long last = peak(samples.subList(2 * third, samples.size()), quantity);
      run.expect(
          last <= 1.2 * middle + 32, "%s grew from %d to %d".formatted(quantity, middle, last));
      figure.add("%s %d and %d".formatted(quantity, middle, last));
    }
    return (_, _) -> figure.toString();
  }

  /** Under the default of an hour, what is kept for UNDROP must grow until the run ends. */
  private static void shortenUndropWindows(Run run) throws IOException {
    for (String database : run.admin().texts("SHOW DATABASES")) {
      run.gateways()
          .executeDespiteCancels(
              null,
              "ALTER DATABASE %s SET (undrop_window = '%d seconds')"
                  .formatted(database, TIME_TO_LIVE.toSeconds()));
    }
  }

  private static long count(Run run, String table) throws IOException {
    return run.gateways().execute(null, "SELECT count(*) FROM " + table).integer(0, 0);
  }

  private static long peak(List<Map<String, Long>> samples, String quantity) {
    return samples.stream().mapToLong(sample -> sample.getOrDefault(quantity, 0L)).max().orElse(0);
  }
}
