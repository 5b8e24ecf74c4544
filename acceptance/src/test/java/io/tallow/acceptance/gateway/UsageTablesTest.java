package io.tallow.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.client.Pause;
import io.tallow.client.Rows;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The sizes and the traffic that the system tables report, against what was sent. */
class UsageTablesTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private static SecuredCluster cluster;
  private static TallowClient root;

  @BeforeAll
  static void start(@TempDir Path folder) throws Exception {
    cluster = SecuredCluster.start(new ClusterShape(1, 1, 2, 2, 1), folder);
    root = cluster.root();
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @Test
  void countsEachSeriesOnceWhereverItsRowsAre() throws IOException {
    root.execute(null, "CREATE DATABASE sized WITH (regions = 4)");
    root.store("sized", turbines(0, 100, 1) + "plain v=1 1");
    assertThat(size("series")).isEqualTo(100);
    assertThat(size("bytes")).isPositive().isEqualTo(size("unflushed_bytes"));

    root.post("/admin/flush?db=sized", new byte[0]).orThrow();
    assertThat(size("unflushed_bytes")).isZero();
    assertThat(size("bytes")).isPositive();
    root.store("sized", turbines(50, 170, 2));
    assertThat(size("series")).isEqualTo(170);

    root.post("/admin/compact?db=sized", new byte[0]).orThrow();
    cluster.nodes().restart("storage-1");
    assertThat(size("series")).isEqualTo(170);

    root.execute("sized", "TRUNCATE turbines");
    assertThat(size("series")).isZero();
    assertThat(size("bytes")).isZero();
    String plain = "SELECT series FROM system.tables WHERE table_name = 'plain'";
    assertThat(figure(plain)).isEqualTo(1);
    root.execute("sized", "TRUNCATE plain");
    assertThat(figure(plain)).isZero();
  }

  @Test
  void addsUpATenantsRequestsOverAllGatewaysAndShowsItNoOthers() throws IOException {
    root.execute(null, "CREATE DATABASE counted");
    root.execute(null, "CREATE DATABASE other");
    root.execute(
        "counted",
        "CREATE TABLE turbines (time TIMESTAMP, farm TEXT, turbine TEXT, power DOUBLE PRECISION, PRIMARY KEY (farm, turbine, time))");
    String token = cluster.createToken("counted", "counted", "admin");
    root.store("other", turbines(0, 500, 1));
    for (TallowClient gateway : cluster.nodes().clients()) {
      TallowClient tenant = gateway.withTls(cluster.tls()).withToken(token);
      tenant.store("counted", turbines(0, 30, 1));
      tenant.execute("counted", "INSERT INTO turbines VALUES (now(), 'f', 't', 1)");
      tenant.execute("counted", "SELECT count(*) FROM turbines");
      assertThat(tenant.sql("counted", "SELECT nothing FROM turbines").status()).isEqualTo(400);
    }

    TallowClient tenant = cluster.client(token);
    String totals =
        "SELECT kind, round(5 * sum(requests_per_second))::int, round(5 * sum(errors_per_second))::int,"
            + " round(5 * sum(samples_per_second))::int FROM system.traffic"
            + " WHERE kind <> 'schema_change' GROUP BY kind ORDER BY kind";
    Pause.until(
        "the interval's end",
        PATIENCE,
        () -> tenant.execute(null, totals).rows().toString().startsWith("[[query, 4"));
    assertThat(tenant.execute(null, totals).rows())
        .hasToString("[[query, 4, 2, 0], [write, 4, 0, 62]]");
    assertThat(
            tenant
                .execute(
                    null,
                    "SELECT database, samples_per_second > 0, write_p99_ms > 0 FROM system.tenants")
                .rows())
        .containsExactly(List.of("counted", true, true));
    TallowClient collector = cluster.client(cluster.createToken("collector", "counted", "write"));
    for (String table : List.of("traffic", "tenants", "tables")) {
      assertThat(collector.execute(null, "SELECT * FROM system." + table).rows()).isEmpty();
    }
  }

  @Test
  void bytesOutlastASplitAndADrop() throws IOException {
    root.execute(null, "CREATE DATABASE kept WITH (regions = 1)");
    root.store("kept", turbines(0, 1000, 1));
    root.post("/admin/flush?db=kept", new byte[0]).orThrow();
    long bytes = figure("SELECT bytes FROM system.tables WHERE database = 'kept'");
    long region = figure("SELECT region_id FROM system.regions WHERE database = 'kept'");

    root.post("/admin/regions/split?region=" + region, new byte[0]).orThrow();
    // The children may have been compacted already, each into objects of its own.
    assertThat(figure("SELECT bytes FROM system.tables WHERE database = 'kept' AND regions = 2"))
        .isCloseTo(bytes, withinPercentage(25));

    root.execute("kept", "DROP TABLE turbines");
    assertThat(
            figure("SELECT sum(bytes)::bigint FROM system.dropped_tables WHERE database = 'kept'"))
        .isCloseTo(bytes, withinPercentage(25));
    root.execute(null, "DROP DATABASE kept");
  }

  private static long size(String column) throws IOException {
    return figure(
        "SELECT "
            + column
            + " FROM system.tables WHERE database = 'sized' AND table_name = 'turbines'");
  }

  private static long figure(String query) throws IOException {
    var answer = new AtomicReference<Rows>();
    Pause.until(
        "every region's size",
        PATIENCE,
        () -> {
          answer.set(root.execute(null, query));
          return answer.get().size() > 0 && answer.get().cell(0, 0) != null;
        });
    return answer.get().integer(0, 0);
  }

  private static String turbines(int first, int end, long time) {
    return IntStream.range(first, end)
        .mapToObj(i -> "turbines,farm=f%d,turbine=t%d power=%d %d\n".formatted(i % 17, i, i, time))
        .collect(Collectors.joining());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "%s r WHERE database = 'east' AND table_name IN ('a', 'none')",
        "%s r WHERE database IN ('east', 'west') AND NOT (r.table_name = 'a' OR 'c' = table_name)",
        "%s r WHERE database = 'east' OR table_name = 'c'",
        "%s r (table_name, database) WHERE table_name = 'west'",
        "(VALUES ('a'), ('c')) v (t) LEFT JOIN %s r ON t = table_name WHERE r.database <> 'east'",
        "%1$s r JOIN %1$s s USING (table_name) WHERE r.database = 'east' AND s.database = 'west'"
      })
  void aNarrowedListingGivesWhatTheWholeOneWould(String from) throws IOException {
    root.execute(null, "CREATE DATABASE IF NOT EXISTS east WITH (regions = 2)");
    root.execute(null, "CREATE DATABASE IF NOT EXISTS west WITH (regions = 3)");
    root.store("east", "a v=1 1\nb v=1 1");
    root.store("west", "a v=1 1\nc v=1 1");
    for (String table : List.of("system.regions", "system.tables")) {
      assertThat(figure("SELECT count(*) FROM " + from.formatted(table)))
          .isPositive()
          .isEqualTo(
              figure("SELECT count(*) FROM " + from.formatted("(SELECT * FROM " + table + ")")));
    }
  }
}
