package io.tallow.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.client.Pause;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Materialized views, through a PostgreSQL driver. */
class RollupsTest extends InDatabase {
  private static final String ALL =
      "count(*), count(wind) n, avg(power) a, sum(wind) s, avg(status) b, sum(status) t, min(wind), max(note),"
          + " first(power, time), last(note, time), stddev(wind), var_pop(power), variance(status), bool_or(running), bit_or(status),"
          + " count(*) FILTER (WHERE status = 2) c, avg(power * wind) d";

  private static final String HOURLY =
      "CREATE MATERIALIZED VIEW hourly AS SELECT date_trunc('hour', time) AS time, farm, sum(power) FROM readings GROUP BY 1, 2";

  /** Each takes the name of its table. */
  private static final List<String> QUERIES =
      List.of(
          "SELECT date_bin('12 hours', time) AS time, farm, turbine, "
              + ALL
              + " FROM %s GROUP BY 1, 2, 3",
          "SELECT date_bin('2 days', time, '2024-01-01 06:00Z') AS time, upper(farm), "
              + ALL
              + " FROM %s GROUP BY 1, 2",
          "SELECT date_trunc('month', time) AS time, farm, turbine, "
              + ALL
              + " FROM %s GROUP BY 1, 2, 3",
          "SELECT time_bucket('1 day', time, 'Europe/Paris') AS time, "
              + ALL
              + " FROM %s GROUP BY 1",
          "SELECT date_trunc('day', time AT TIME ZONE 'Asia/Kolkata') AS time, max(power) FROM %s GROUP BY 1",
          "SELECT time::date AS time, farm, max(power) - min(power) AS span FROM %s WHERE running AND farm <> 'Nord' GROUP BY 1, 2 HAVING count(*) > 3 ORDER BY 1");

  @BeforeEach
  void createTable() throws SQLException {
    run("SET TIME ZONE 'UTC'");
    run(Readings.TABLE + " WITH (regions = 2)");
  }

  @Test
  void aViewEqualsItsQueryOverATableWithoutViews() throws Exception {
    run(Readings.TABLE.replace("readings", "plain"));
    var readings = new Readings(1);
    inBoth(readings.nextInsert(4000).replace("%", "%%").replace("readings", "%s"));
    cluster.flush(database);
    for (int i = 0; i < QUERIES.size(); i++) {
      run("CREATE MATERIALIZED VIEW v" + i + " AS " + QUERIES.get(i).formatted("readings"));
    }
    compareAll();
    cluster.compact(database);
    compareAll();
    inBoth(readings.nextInsert(3).replace("%", "%%").replace("readings", "%s"));
    inBoth("UPDATE %s SET power = NULL WHERE wind > 24.9");
    inBoth(
        "DELETE FROM %s WHERE turbine = 't01' AND time BETWEEN '2024-04-02 03:00Z' AND '2024-04-03Z'");
    inBoth("ALTER TABLE %s ADD blade TEXT TAG");
    inBoth(
        "INSERT INTO %s (time, farm, turbine, blade, power) VALUES ('2024-04-05Z', 'marge', 't02', 'b', 5)");
    compareAll();
    cluster.compact(database);
    compareAll();
  }

  private void inBoth(String statement) throws SQLException {
    run(statement.formatted("readings"));
    run(statement.formatted("plain"));
  }

  private void compareAll() throws SQLException {
    for (int i = 0; i < QUERIES.size(); i++) {
      String plain = "(" + QUERIES.get(i).formatted("plain") + ")";
      for (String use :
          List.of(
              "SELECT * FROM %s v",
              "SELECT count(*), max(time) FROM %s v WHERE time > '2024-03-31 12:00Z'",
              "SELECT time FROM %s v ORDER BY 1 DESC LIMIT 3")) {
        compare(use.formatted("v" + i), use.formatted(plain));
      }
      compare(QUERIES.get(i).formatted("readings"), plain);
    }
    String cut = "SELECT farm, " + ALL + " FROM %s WHERE time > '2024-03-30 01:00Z' GROUP BY 1";
    compare(cut.formatted("readings"), cut.formatted("plain"));
  }

  private void compare(String query, String reference) throws SQLException {
    assertThat(rounded(query)).as(query).isNotEmpty().isEqualTo(rounded(reference));
  }

  /** Sums of doubles depend on their order. */
  private List<String> rounded(String query) throws SQLException {
    return Jdbc.query(connection, query).stream()
        .map(row ->
            row.stream()
                .map(value -> value instanceof Double number ? (Object) number.floatValue() : value)
                .toList()
                .toString())
        .sorted()
        .toList();
  }

  @Test
  void itsDaysAreThoseOfTheZoneThatItWasMadeIn() throws SQLException {
    run(
        "INSERT INTO readings VALUES ('2024-01-01 22:30Z', 'f', 't', 1), ('2024-01-01 23:30Z', 'f', 't', 2)");
    run("SET TIME ZONE 'Europe/Paris'");
    run(
        "CREATE MATERIALIZED VIEW daily AS SELECT date_trunc('day', time), sum(power) FROM readings GROUP BY 1 WITH NO DATA");
    run("SET TIME ZONE 'UTC'");
    expect("SELECT sum FROM daily ORDER BY 1", "[[1.0], [2.0]]");
  }

  @Test
  void aQueryThatCannotBeKeptIsRefused() throws SQLException {
    run(HOURLY);
    String create = "CREATE MATERIALIZED VIEW v AS SELECT ";
    String hour = create + "date_trunc('hour', r.time), ";
    refuse(create + "* FROM readings", "0A000", "bucket of time");
    refuse(create + "farm, count(*) FROM readings GROUP BY 1", "0A000", "bucket of time");
    refuse(create + "time, count(*) FROM readings GROUP BY 1", "0A000", "bucket of time");
    refuse(
        create + "extract(hour FROM time), count(*) FROM readings GROUP BY 1",
        "0A000",
        "bucket of time");
    refuse(hour + "status FROM readings r GROUP BY 1, 2", "0A000", "only by tags and time");
    refuse(hour + "median(power) FROM readings r GROUP BY 1", "0A000", "can use only");
    refuse(hour + "count(DISTINCT power) FROM readings r GROUP BY 1", "0A000", "DISTINCT");
    refuse(
        hour + "count(*) FROM readings r WHERE time > now() - INTERVAL '1 day' GROUP BY 1",
        "0A000",
        "now()");
    refuse(
        hour + "count(*) FROM readings r JOIN readings s USING (farm) GROUP BY 1",
        "0A000",
        "one table");
    refuse(hour + "count(*) FROM hourly r GROUP BY 1", "0A000", "not another view");
  }

  @Test
  void aChangeThatWouldBreakItIsRefusedByName() throws SQLException {
    run(HOURLY);
    run("INSERT INTO readings VALUES ('2024-01-01Z', 'f', 't', 1)");
    refuse("ALTER TABLE readings DROP power", "2BP01", "materialized view \"hourly\"");
    refuse("DROP TABLE readings", "2BP01", "materialized view \"hourly\"");
    refuse("DROP VIEW hourly", "42809", "DROP MATERIALIZED VIEW");
    refuse(HOURLY.replace("MATERIALIZED", "OR REPLACE"), "42809", "materialized");
    refuse("REFRESH MATERIALIZED VIEW readings", "42809", "not a materialized view");
    run("ALTER TABLE readings DROP wind, RENAME power TO kw");
    run("ALTER TABLE readings RENAME TO fleet");
    run("ALTER MATERIALIZED VIEW hourly RENAME TO hours");
    run("ALTER MATERIALIZED VIEW hours SET (ttl = '36500 days')");
    run("REFRESH MATERIALIZED VIEW hours");
    expect("SELECT sum FROM hours", "[[1.0]]");
    expect("SELECT matviewname FROM pg_matviews", "[[hours]]");
    assertThat(Jdbc.query(connection, "SHOW CREATE VIEW hours").toString())
        .contains("CREATE MATERIALIZED VIEW", "ttl = '36500 days'");
    run("ALTER TABLE fleet DROP kw CASCADE");
    run("DROP TABLE fleet");
    run("UNDROP TABLE fleet");
    expect("SHOW TABLES", "[[fleet]]");
  }

  @Test
  void aListedDeleteRemovesExpiredBucketsToo() throws SQLException {
    run(HOURLY);
    run(
        "INSERT INTO readings SELECT at, farm, 't', 1 FROM unnest(ARRAY['a', 'b', 'c', 'd']) farm,"
            + " (VALUES (TIMESTAMPTZ '2024-01-01Z'), (now())) times (at) WHERE farm <> 'c' OR at < '2025-01-01Z'");
    run("ALTER DATABASE " + database + " SET (undrop_window = 'none')");
    run("ALTER TABLE readings SET (ttl = '1 day')");
    String buckets = "SELECT farm, count(*) FROM hourly GROUP BY 1 ORDER BY 1";
    expect("DELETE FROM readings WHERE farm = 'd' AND power = 1 RETURNING farm", "[[d]]");
    expect("DELETE FROM readings WHERE farm = 'a' RETURNING farm", "[[a]]");
    expect(buckets, "[[b, 2], [c, 1], [d, 1]]");
    connection.setAutoCommit(false);
    run("ALTER TABLE readings ADD z INT; DELETE FROM readings WHERE farm = 'd'");
    connection.rollback();
    run("ALTER TABLE readings ADD z INT; DELETE FROM readings WHERE farm = 'b'");
    connection.commit();
    run("CREATE TABLE other (k TEXT PRIMARY KEY)");
    run("DELETE FROM readings WHERE farm = 'none'; DELETE FROM readings WHERE upper(farm) = 'C'");
    connection.commit();
    expect(buckets, "[[d, 1]]");
  }

  @Test
  void aViewsDefinitionKeepsItsZone() throws SQLException {
    run("INSERT INTO readings VALUES ('2024-01-01 23:30Z', 'f', 't', 1)");
    run("SET TIME ZONE 'Europe/Paris'");
    run(
        "CREATE MATERIALIZED VIEW days AS SELECT time::date AS day, count(*) FROM readings GROUP BY 1");
    run("SET TIME ZONE 'UTC'");
    String definition =
        Jdbc.query(connection, "SHOW CREATE VIEW days").getFirst().getLast().toString();
    run("DROP MATERIALIZED VIEW days");
    refuse(definition.replace("Europe/Paris", "Europe/Nowhere"), "22023", "Europe/Nowhere");
    run(definition);
    expect("SELECT day::text FROM days", "[[2024-01-02]]");
  }

  @Test
  void aSystemTableShowsHowFarAViewIsFilledAndWhatFails() throws Exception {
    run("INSERT INTO readings VALUES ('2024-01-01Z', 'f', 't', 1), ('2024-01-02Z', 'f', 't', 0)");
    run(HOURLY.replace("sum(power)", "sum(1 / power)"));
    String state =
        "SELECT view_name, table_name, filled = 1, failing_bucket::text, error FROM system.rollups WHERE database = current_database()";
    cluster.flush(database);
    Pause.until(
        "the bucket to fail",
        Duration.ofSeconds(90),
        () -> {
          var _ = cluster.http().post("/admin/compact?db=" + database, new byte[0]);
          return cluster.http().execute(database, state + " AND error IS NOT NULL").size() > 0;
        });
    expect(state, "[[hourly, readings, false, 2024-01-02 00:00:00+00, division by zero]]");
    run("DELETE FROM readings WHERE power = 0");
    cluster.compact(database);
    expect(state, "[[hourly, readings, true, null, null]]");
  }

  @Test
  void aBlockSeesTheViewThatItMakes() throws SQLException {
    run("INSERT INTO readings VALUES ('2024-01-01Z', 'f', 't', 1)");
    connection.setAutoCommit(false);
    run(HOURLY);
    expect("SELECT sum FROM hourly", "[[1.0]]");
    connection.rollback();
    run("DROP TABLE readings");
    run(Readings.TABLE);
    run(HOURLY);
    run("INSERT INTO readings VALUES ('2024-01-01Z', 'f', 't', 2)");
    expect("SELECT sum FROM hourly", "[[2.0]]");
    connection.commit();
    expect("SELECT sum FROM hourly", "[[2.0]]");
  }
}
