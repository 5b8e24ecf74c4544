package io.tallow.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.cluster.LocalCluster;
import io.tallow.client.Pause;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A materialized view whose first step takes many minutes holds up no other upkeep. */
class SlowViewTest {
  private static final String VIEW =
      "CREATE MATERIALIZED VIEW hours AS SELECT date_bin('1 hour', time) AS hour, count(*) FILTER (WHERE ln(%s) > 0) FROM t GROUP BY 1";

  private LocalCluster cluster;
  private TallowClient client;

  @BeforeEach
  void beginASlowStep(@TempDir Path folder) throws Exception {
    cluster = LocalCluster.start(new ClusterShape(1, 1, 1, 1, 1), folder, 0, List.of());
    client = cluster.client();
    for (String database : List.of("slow", "quick")) {
      client.execute(null, "CREATE DATABASE " + database + " WITH (regions = 1)");
      client.execute(database, "CREATE TABLE t (time TIMESTAMPTZ PRIMARY KEY, v BIGINT)");
      client.execute(
          database,
          "INSERT INTO t SELECT to_timestamp(g), g + 1 FROM generate_series(1, 300000) g");
      assertThat(flush(database)).isTrue();
    }
    client.execute("slow", VIEW.formatted("v::numeric(1000, 900)"));
    Thread.sleep(Duration.ofSeconds(3));
  }

  @AfterEach
  void stop() throws IOException {
    cluster.close();
  }

  @Test
  void anotherTenantsViewFills() throws IOException {
    awaitQuickView("quick");
  }

  @Test
  void itsOwnRegionFlushes() throws IOException {
    client.store("slow", "t v=2i");
    assertThat(flush("slow")).isTrue();
  }

  @Test
  void itsDropEndsTheStep() throws IOException {
    client.execute("slow", "DROP MATERIALIZED VIEW hours");
    awaitQuickView("slow");
  }

  @Test
  void aCompactionOnRequestHoldsUpNoFlush() throws Exception {
    var _ =
        Thread.startVirtualThread(
            new FutureTask<>(() -> client.post("/admin/compact?db=slow", new byte[0])));
    Thread.sleep(Duration.ofSeconds(3));
    client.store("slow", "t v=2i");
    assertThat(flush("slow")).isTrue();
  }

  @Test
  void oneSlowBucketIsStoredBesideUpdatesOfOthers() throws IOException {
    client.execute("slow", "DROP MATERIALIZED VIEW hours");
    client.execute("quick", "DELETE FROM t WHERE time > to_timestamp(200)");
    client.store("quick", "t v=1000i");
    assertThat(flush("quick")).isTrue();
    client.execute("quick", VIEW.formatted("v::numeric(1000, 900)"));
    Pause.until(
        "a bucket to be stored",
        Duration.ofMinutes(2),
        () -> {
          client.execute("quick", "UPDATE t SET v = v + 1 WHERE v >= 1000");
          return client
                  .execute("quick", "SELECT count(*) FROM system.rollups WHERE bytes > 0")
                  .integer(0, 0)
              == 1;
        });
    assertThat(client.execute("quick", "SELECT sum(count)::bigint FROM hours").integer(0, 0))
        .isEqualTo(201);
  }

  private boolean flush(String database) throws IOException {
    return TallowClient.retrying(() -> client.post("/admin/flush?db=" + database, new byte[0]))
        .succeeded();
  }

  private void awaitQuickView(String database) throws IOException {
    client.execute(database, VIEW.formatted("v::float8"));
    String filled =
        "SELECT count(*) FROM system.rollups WHERE filled = 1 AND database = '" + database + "'";
    Pause.until(
        "the view to fill",
        Duration.ofSeconds(60),
        () -> client.execute(database, filled).integer(0, 0) == 1);
  }
}
