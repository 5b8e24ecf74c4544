package io.tallow.acceptance.gateway;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The texts of a query's groups take more than a storage node's memory for a scan. */
class LongTextGroupsTest {
  private static final int DEVICES = 1200;
  private static final String FILLING = "x".repeat(15_000);

  private static LocalCluster cluster;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    List<String> smallStorage = List.of("env", "TALLOW_STORAGE_JAVA_OPTIONS=-Xms128m -Xmx202m");
    cluster = LocalCluster.start(new ClusterShape(1, 1, 1, 1, 1), folder, 0, smallStorage);
    cluster.client().execute(null, "CREATE DATABASE d");
    for (int first = 0; first < DEVICES; first += 100) {
      String lines =
          IntStream.range(first, first + 100)
              .mapToObj(i -> "m,device=d%04d report=\"%d%s\" %d".formatted(i, i, FILLING, i * 1000))
              .collect(joining("\n"));
      cluster.client().store("d", lines);
    }
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT max(report) FROM m GROUP BY device ORDER BY device",
        "SELECT first(report, time) FROM m GROUP BY device ORDER BY device",
        "SELECT min(report) FROM m GROUP BY time ORDER BY time"
      })
  void theyAreAllAnswered(String sql) throws IOException {
    List<List<Object>> rows = cluster.client().execute("d", sql).rows();

    assertThat(rows.size()).isEqualTo(DEVICES);
    assertThat(IntStream.range(0, DEVICES)).allMatch(i -> rows.get(i).equals(List.of(i + FILLING)));
  }
}
