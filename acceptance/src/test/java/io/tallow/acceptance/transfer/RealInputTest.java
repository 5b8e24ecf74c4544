package io.tallow.acceptance.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tallow.bench.load.Clock;
import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.cluster.LocalCluster;
import io.tallow.client.Programs;
import io.tallow.client.Rows;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Real turbine data gives the same answers as the file, before and after every kind of fault. */
class RealInputTest {
  private static final Path FILE =
      Path.of(System.getProperty("tallow.shared", ""), "data", "res_marge_10min_2023-01.csv");
  private static final int SIGNALS = 10;

  private final List<String[]> file = new ArrayList<>();
  private String[] header;

  @Test
  void answersEqualTheFileThroughFaults() throws IOException {
    assumeTrue(Files.exists(FILE), FILE + " is absent; set tallow.shared to run this test");
    Files.readAllLines(FILE).forEach(line -> file.add(line.split(",", -1)));
    header = file.removeFirst();
    try (LocalCluster cluster = LocalCluster.start(new ClusterShape(3, 4, 6, 2, 4))) {
      String options = " --db=north --table=marge --time=dtTimeStamp --tags=TurbineName --url=";
      var arguments =
          new ArrayList<>(List.of(("import" + options + cluster.client().url()).split(" ")));
      arguments.add(FILE.toString());
      assertThat(Programs.run(Programs.tallow(arguments))).contains("imported 3,888 rows");
      checkAnswers(cluster);

      cluster.kill(busiestNode(cluster));
      checkAnswers(cluster);

      String stalled = busiestNode(cluster);
      long wakeAt = Clock.now() + 20 * Clock.SECOND;
      cluster.pause(stalled);
      checkAnswers(cluster);
      Clock.sleepUntil(wakeAt);
      cluster.resume(stalled);
      checkAnswers(cluster);

      cluster.kill(ask(cluster, "SELECT node FROM system.nodes WHERE is_leader"));
      checkAnswers(cluster);

      cluster.down();
      cluster.up();
      checkAnswers(cluster);
    }
  }

  private static String busiestNode(LocalCluster cluster) throws IOException {
    return ask(cluster, "SELECT node FROM system.regions GROUP BY node ORDER BY count(*) DESC");
  }

  private static String ask(LocalCluster cluster, String query) throws IOException {
    return cluster.client().execute("north", query).text(0, 0);
  }

  private void checkAnswers(LocalCluster cluster) throws IOException {
    for (TallowClient gateway : cluster.clients()) {
      for (int signal = 1; signal <= SIGNALS; signal++) {
        checkHourlyAverages(gateway, signal);
        checkLastValues(gateway, signal);
      }
    }
  }

  private void checkHourlyAverages(TallowClient gateway, int signal) throws IOException {
    Map<String, DoubleSummaryStatistics> expected = new HashMap<>();
    for (String[] row : file) {
      String hour = row[11].substring(0, 13).replace(' ', 'T') + ":00:00Z";
      var values = expected.computeIfAbsent(row[0] + hour, _ -> new DoubleSummaryStatistics());
      if (!row[signal].isEmpty()) {
        values.accept(Double.parseDouble(row[signal]));
      }
    }
    Rows answer =
        gateway.execute(
            "north",
            "SELECT TurbineName, date_bin(INTERVAL '1 hour', time), avg(%s) FROM marge GROUP BY 1, 2"
                .formatted(header[signal]));
    for (int row = 0; row < answer.size(); row++) {
      DoubleSummaryStatistics values = expected.remove(answer.text(row, 0) + answer.time(row, 1));
      assertThat(values).as("%s", answer.rows().get(row)).isNotNull();
      if (values.getCount() == 0) {
        assertThat(answer.cell(row, 2)).isNull();
      } else {
        assertThat(answer.real(row, 2)).isCloseTo(values.getAverage(), within(1e-9));
      }
    }
    assertThat(expected).isEmpty();
  }

  private void checkLastValues(TallowClient gateway, int signal) throws IOException {
    Map<String, Double> expected = new HashMap<>();
    for (String[] row : file.stream().sorted(Comparator.comparing(cells -> cells[11])).toList()) {
      expected.put(
          row[0], row[signal].isEmpty() ? expected.get(row[0]) : Double.valueOf(row[signal]));
    }
    Rows answer =
        gateway.execute(
            "north",
            "SELECT TurbineName, last(%s, time) FROM marge GROUP BY 1".formatted(header[signal]));
    Map<String, Double> actual = new HashMap<>();
    for (int row = 0; row < answer.size(); row++) {
      actual.put(answer.text(row, 0), answer.cell(row, 1) == null ? null : answer.real(row, 1));
    }
    assertThat(answer.size()).isEqualTo(9);
    assertThat(actual).isEqualTo(expected);
  }
}
