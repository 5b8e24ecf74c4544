package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** With enough written tables, every node is always about to flush one of them. */
final class ManyActiveTablesTest {
  private static final int TABLES = 200;

  private final Stage stage = new Stage(1, Duration.ofSeconds(5));
  private final TextClient client =
      new TextClient(stage.world, stage.cluster, stage.world.machine("gateway-1"));
  private int tables;

  @Test
  void anotherTenantsViewFillsAndItsExpiredRowsGo() {
    stage.stopLoad();
    sql("CREATE DATABASE metrics WITH (regions = 1)");
    sql("CREATE DATABASE other WITH (undrop_window = 'none', regions = 12)");
    sql("CREATE TABLE t (time TIMESTAMPTZ, k TEXT, v FLOAT8, PRIMARY KEY (k, time))");
    write("other", IntStream.range(0, 2000).mapToObj(k -> "t,k=" + k + " v=1 1"));
    writeEveryTableFor(16);
    assertThat(storedBytes()).isPositive();

    sql(
        "CREATE MATERIALIZED VIEW hours AS"
            + " SELECT date_bin('1 hour', time) AS time, k, avg(v) FROM t GROUP BY 1, 2");
    sql("ALTER TABLE t SET (ttl = '1 hour')");
    writeEveryTableFor(10);

    assertThat(number("SELECT filled FROM system.rollups")).isEqualTo(1);
    assertThat(storedBytes()).isEqualTo(number("SELECT bytes FROM system.rollups"));
  }

  private double storedBytes() {
    return number("SELECT sum(bytes) FROM system.tables WHERE database = 'other'");
  }

  private void writeEveryTableFor(int seconds) {
    for (int second = 0; second < seconds; second++) {
      // Tables that began together would fall due together, and leave gaps.
      tables = Math.min(TABLES, tables + TABLES / 10);
      write("metrics", IntStream.range(0, tables).mapToObj(table -> "m" + table + " v=1"));
      stage.world.runFor(Duration.ofSeconds(1));
    }
  }

  private void write(String database, Stream<String> lines) {
    String body = lines.collect(Collectors.joining("\n"));
    assertThat(stage.await(client.write(database, body)).status()).isEqualTo(204);
  }

  private double number(String query) {
    var rows = stage.await(client.sql("other", query)).rows().rows();
    return Double.parseDouble(rows.getFirst().getFirst().toString());
  }

  private void sql(String statement) {
    assertThat(stage.await(client.sql("other", statement)).status()).isEqualTo(200);
  }
}
