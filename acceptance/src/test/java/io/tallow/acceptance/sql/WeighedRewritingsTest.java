package io.tallow.acceptance.sql;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Each refusal of a time-weighted aggregate advises a rewriting, which must give the right value.
 */
class WeighedRewritingsTest extends InDatabase {
  private static final String HOUR = "date_trunc('hour', f.time)";
  private static final String HOURS =
      "(SELECT time_bucket_gapfill('1 hour', time) AS hour, KWH(kw) AS kwh FROM fleet f WHERE DAY GROUP BY 1) h";

  /**
   * Two turbines make 100 kW and 10 kW, and say so every four hours from 2:00. So the day starts
   * and ends between two samples. The first is retired at noon. A kWh costs 2, and 3 from 14:00.
   */
  @BeforeEach
  void addRows() throws SQLException {
    run(
        """
        SET TIME ZONE 'UTC';
        CREATE TABLE fleet (time TIMESTAMPTZ, k TEXT, kw FLOAT8, PRIMARY KEY (k, time));
        INSERT INTO fleet SELECT t, k, kw FROM generate_series(TIMESTAMPTZ '2026-01-01 2:00', '2026-01-05', '4h') t,
          (VALUES ('a', 100), ('b', 10)) v (k, kw);
        CREATE TABLE assets (k TEXT PRIMARY KEY, until TIMESTAMPTZ);
        INSERT INTO assets VALUES ('a', '2026-01-02 12:00'), ('b', NULL);
        CREATE TABLE prices (time TIMESTAMPTZ PRIMARY KEY, price FLOAT8);
        INSERT INTO prices SELECT t, 2 + (t >= '2026-01-02 14:00')::int FROM generate_series(TIMESTAMPTZ '2026-01-01', '2026-01-05', '1h') t;
        CREATE TABLE daily (day DATE PRIMARY KEY, price FLOAT8);
        INSERT INTO daily SELECT DISTINCT time::date, 1 FROM prices
        """);
  }

  @Test
  void aTestOfTheTimeBecomesARangeOrATestOfGroups() throws SQLException {
    refused("SELECT KWH(kw) FROM fleet f WHERE time::date = '2026-01-02'", "time >= start");
    gives("SELECT KWH(kw) FROM fleet f WHERE DAY", 24 * 110);

    refused("SELECT KWH(kw) FROM fleet f WHERE DAY AND extract(hour FROM time) < 5", "HAVING");
    gives(
        """
        SELECT sum(kwh) FROM (SELECT KWH(kw) AS kwh FROM fleet f WHERE DAY GROUP BY time_bucket_gapfill('1 hour', time)
          HAVING extract(hour FROM time_bucket_gapfill('1 hour', time)) < 5) h\
        """,
        5 * 110);
  }

  @Test
  void anEndForEachDeviceGoesIntoALateralSubquery() throws SQLException {
    String live = "FROM fleet JOIN assets USING (k) WHERE until IS NULL OR time < until";
    for (String rows :
        List.of(
            "SELECT time, k, kw " + live,
            "SELECT DISTINCT time, k, kw " + live,
            "SELECT time, k, avg(kw) AS kw " + live + " GROUP BY 1, 2",
            "SELECT time, k, kw FROM fleet JOIN assets USING (k) WHERE time < until",
            "SELECT DISTINCT time, k, kw FROM fleet JOIN assets USING (k) WHERE time < until")) {
      refused("SELECT KWH(kw) FROM (" + rows + ") f WHERE DAY", "LATERAL");
    }
    gives(
        """
        SELECT sum(kwh) FROM assets a, LATERAL (SELECT KWH(kw) AS kwh FROM fleet f
          WHERE k = a.k AND DAY AND time < coalesce(a.until, now())) each\
        """,
        12 * 100 + 24 * 10);
  }

  @Test
  void aJoinedTableGoesWithoutItsRange() throws SQLException {
    String days = "(SELECT * FROM daily WHERE day >= '2026-01-02' AND day < '2026-01-03')";
    String hours = "(SELECT * FROM prices WHERE DAY)";
    for (String join :
        List.of(
            "ASOF JOIN " + days + " p ON day <= f.time",
            "ASOF JOIN " + days + " p ON day <= f.time::date",
            "JOIN " + days + " p ON day = f.time::date",
            "ASOF JOIN " + hours + " p ON p.time <= f.time",
            "JOIN "
                + hours
                + " p ON to_char(p.time, 'YYYYMMDDHH24') = to_char(f.time, 'YYYYMMDDHH24')",
            "LEFT JOIN (SELECT time AS h, b.price FROM %s a JOIN %s b ON day = time::date) p ON h = %s"
                .formatted(hours, days, HOUR),
            "LEFT JOIN prices p ON p.time = %s AND p.time >= (SELECT min(time) + INTERVAL '1 day' FROM prices)"
                .formatted(HOUR))) {
      String query = "SELECT KWH(kw * price) FROM fleet f %s WHERE f.DAY";
      refused(query.formatted(join), "leave that test out");
      String without =
          join.replace(days, "daily").replace(hours, "prices").replaceAll(" AND p.time >=.*", "");
      gives(query.formatted(without), 110 * (join.contains(days) ? 24 : 14 * 2 + 10 * 3));
    }
  }

  @Test
  void hourlyPricesMayRepeatTheRangeAndNameTheBuckets() throws SQLException {
    String query = "SELECT KWH(kw * price) FROM fleet f JOIN %s WHERE f.DAY";
    for (String hour : List.of("p.time", "date_trunc('hour', p.time)")) {
      String join = "(SELECT * FROM prices WHERE DAY) p ON " + hour + " = " + HOUR;
      gives(query.formatted(join), 110 * (14 * 2 + 10 * 3));
    }
    gives(
        query.formatted("prices p ON p.time = " + HOUR)
            + " GROUP BY p.time ORDER BY p.time LIMIT 1",
        110 * 2);
  }

  @Test
  void aSubqueryIsJoinedToTheWeighedGroups() throws SQLException {
    for (String prices :
        List.of(
            "SELECT date_trunc('hour', time) AS hour, avg(price) AS price FROM prices WHERE DAY GROUP BY 1",
            "SELECT time_bucket_gapfill('1h', time) AS hour, locf(avg(price)) AS price FROM prices WHERE DAY GROUP BY 1",
            "SELECT DISTINCT time AS hour, price FROM prices WHERE DAY",
            "SELECT time AS hour, avg(price) OVER (PARTITION BY time) AS price FROM prices WHERE DAY",
            "SELECT time AS hour, a.price FROM (SELECT * FROM prices WHERE DAY) a FULL JOIN (SELECT * FROM prices WHERE DAY) b USING (time)")) {
      refused(
          "SELECT KWH(kw * price) FROM fleet f JOIN (%s) p ON hour = %s WHERE DAY"
              .formatted(prices, HOUR),
          "join those groups");
      gives(
          "SELECT sum(kwh * price) FROM %s JOIN (%s) p USING (hour)".formatted(HOURS, prices),
          110 * (14 * 2 + 10 * 3));
    }
  }

  @Test
  void aLookupDecidesTheValueOrPicksGroups() throws SQLException {
    String join = " prices p ON p.time = " + HOUR + " WHERE f.DAY";
    refused("SELECT KWH(kw) FROM fleet f JOIN" + join, "looked up by time");
    refused("SELECT KWH(kw * price) FROM fleet f JOIN" + join + " AND price < 3", "ELSE 0");
    gives(
        "SELECT KWH(CASE WHEN price < 3 THEN kw ELSE 0 END) FROM fleet f LEFT JOIN" + join,
        14 * 110);
    gives(
        "SELECT sum(kwh) FROM " + HOURS + " JOIN prices ON time = hour WHERE price < 3", 14 * 110);
  }

  @Test
  void listedTimesAreNoRange() throws SQLException {
    String hours = "generate_series(TIMESTAMPTZ '2026-01-02', '2026-01-02 23:00', '1h')";
    for (String rows :
        List.of(
            "JOIN " + hours + " t ON t = time",
            "WHERE time IN (SELECT * FROM " + hours + ")",
            "JOIN assets ON until = time")) {
      refused("SELECT KWH(kw) FROM fleet f " + rows, "looked up by time");
    }
  }

  @Test
  void aMaterializedViewIsJoinedAsATable() throws SQLException {
    run(
        "CREATE MATERIALIZED VIEW hourly AS SELECT date_trunc('hour', time) AS hour, avg(price) AS price FROM prices GROUP BY 1");
    gives(
        "SELECT KWH(kw * price) FROM fleet f JOIN hourly ON hour = " + HOUR + " WHERE DAY",
        110 * (14 * 2 + 10 * 3));
  }

  @Test
  void anAsOfJoinMayMatchADayToo() throws SQLException {
    run("CREATE TABLE bids (time TIMESTAMPTZ PRIMARY KEY, day DATE, price FLOAT8)");
    run("INSERT INTO bids SELECT time, time::date, price FROM prices");
    for (String on :
        List.of(
            "day = f.time::date AND p.time <= f.time", "p.time <= f.time AND day = f.time::date")) {
      gives(
          "SELECT KWH(kw * price) FROM fleet f ASOF JOIN bids p ON " + on + " WHERE f.DAY",
          110 * (14 * 2 + 10 * 3));
    }
  }

  @Test
  void aJoinByTimeFollowsTheSubquery() throws SQLException {
    String join = " JOIN prices p ON p.time = " + HOUR;
    refused(
        "SELECT KWH(cost) FROM (SELECT f.time, sum(kw * price) AS cost FROM fleet f%s GROUP BY 1) f WHERE DAY"
            .formatted(join),
        "join the rows of that subquery");
    gives(
        "SELECT KWH(kw * price) FROM (SELECT time, sum(kw) AS kw FROM fleet GROUP BY 1) f%s WHERE f.DAY"
            .formatted(join),
        110 * (14 * 2 + 10 * 3));
  }

  @Test
  void theSamplesTableComesFirst() throws SQLException {
    for (String rows :
        List.of(
            "SELECT time, kw * price AS cost FROM fleet FULL JOIN prices USING (time)",
            "SELECT f.time, kw * price AS cost FROM prices p ASOF JOIN fleet f ON f.time <= p.time")) {
      refused("SELECT KWH(cost) FROM (" + rows + ") f WHERE DAY", "LEFT JOIN the other");
    }
    gives(
        "SELECT KWH(kw * price) FROM fleet f LEFT JOIN prices USING (time) WHERE DAY",
        110 * (14 * 2 + 10 * 3));
  }

  @Test
  void aComputedTimeIsStoredFirst() throws SQLException {
    String rows =
        "SELECT k, lead(time, 1, now()) OVER (PARTITION BY k ORDER BY time) AS time, kw FROM fleet";
    refused("SELECT KWH(kw) FROM (" + rows + ") f WHERE DAY", "store those rows");
    run("CREATE TABLE later (k TEXT, time TIMESTAMPTZ, kw FLOAT8, PRIMARY KEY (k, time))");
    run("INSERT INTO later " + rows);
    gives("SELECT KWH(kw) FROM later f WHERE DAY", 24 * 110);
  }

  @Test
  void aValueIsGivenAtAllTimes() throws SQLException {
    String early = "CASE WHEN extract(hour FROM time) BETWEEN 2 AND 9 THEN kw";
    refused("SELECT KWH(kw) FILTER (WHERE DAY) FROM fleet f", "range in WHERE");
    refused("SELECT KWH(" + early + " END) FROM fleet f WHERE DAY", "ELSE or coalesce");
    gives("SELECT KWH(" + early + " ELSE 0 END) FROM fleet f WHERE DAY", 8 * 110);
    gives("SELECT KWH(coalesce(" + early + " END, 0)) FROM fleet f WHERE DAY", 8 * 110);
  }

  @Test
  void aRangeIsEndedWherePartnersMayRunOut() throws SQLException {
    String query =
        "SELECT KWH(kw * price) FROM fleet f JOIN daily ON day = time::date WHERE time >= '2026-01-02'";
    refused(query, "end the range");
    gives(query + " AND time < '2026-01-03'", 24 * 110);
  }

  @Test
  void aUnionHasOneRangeOrIsWeighedInEachBranch() throws SQLException {
    String morning = "FROM fleet f WHERE time >= '2026-01-02' AND time < '2026-01-02 12:00'";
    String rest = "FROM fleet f WHERE time >= '2026-01-02 12:00' AND time < '2026-01-03'";
    refused(
        "SELECT KWH(kw) FROM (SELECT * %s UNION ALL SELECT * %s) f".formatted(morning, rest),
        "outside the UNION");
    gives(
        "SELECT sum(kwh) FROM (SELECT KWH(kw) AS kwh %s UNION ALL SELECT KWH(kw) %s) u"
            .formatted(morning, rest),
        24 * 110);
    gives(
        "SELECT KWH(kw) FROM (SELECT * FROM fleet WHERE k = 'a' UNION ALL SELECT * FROM fleet WHERE k = 'b') f WHERE DAY",
        24 * 110);

    String joined =
        "FROM fleet f JOIN (VALUES ('a', 'north'), ('b', 'south')) n (k, node) USING (k) WHERE DAY";
    refused(
        "SELECT KWH(kw) FROM (SELECT time, kw, node %s UNION ALL SELECT time, kw, 'all' FROM fleet WHERE DAY) f"
            .formatted(joined),
        "in each branch");
    gives(
        "SELECT (SELECT KWH(kw) %s) + KWH(kw) FROM fleet f WHERE DAY".formatted(joined), 48 * 110);
  }

  @Test
  void keysAndTimesAreThoseOfTheAggregate() throws SQLException {
    String query =
        "SELECT KWH(kw * price) FROM fleet f LEFT JOIN daily ON day = time::date WHERE DAY";
    refused(query + " GROUP BY day", "of its own time");
    gives(query + " GROUP BY time::date", 24 * 110);

    String later = "integral(kw, time + INTERVAL '1 hour', INTERVAL '1 hour')";
    refused("SELECT KWH(kw) + " + later + " FROM fleet f WHERE DAY", "a subquery");
    gives(
        "SELECT KWH(kw) + (SELECT " + later + " FROM fleet WHERE DAY) FROM fleet f WHERE DAY",
        48 * 110);
  }

  @Test
  void aViewOfARefusedShapeIsListedAndDropped() throws SQLException {
    String query =
        "SELECT KWH(kw * price) AS cost FROM fleet f ASOF JOIN (SELECT * FROM prices WHERE DAY) p ON p.time <= f.time WHERE f.DAY";
    refused("CREATE VIEW costs AS " + query, "leave that test out");

    // Only a reader can tell that these prices start too late.
    run(
        spelled(
            "CREATE VIEW costs AS SELECT KWH(kw * price) AS cost FROM fleet f JOIN prices p ON p.time = "
                + HOUR
                + " WHERE f.DAY AND p.time >= '2026-01-02 6:00'"));
    refused("SELECT * FROM costs", "leave that test out");
    refused("CREATE TABLE kept AS SELECT now() AS time, cost FROM costs", "leave that test out");
    refused("DELETE FROM fleet WHERE kw < (SELECT cost FROM costs)", "leave that test out");
    expect("SELECT count(*) FROM fleet", "[[48]]");
    expect(
        "SELECT table_name, column_name FROM information_schema.columns WHERE table_name IN ('costs', 'kept')",
        "[[costs, cost]]");
    run("SHOW CREATE VIEW costs");
    run("ALTER TABLE prices ADD note TEXT");
    run("DROP VIEW costs");
  }

  private void refused(String sql, String advice) {
    refuse(spelled(sql), "0A000", advice);
  }

  private void gives(String sql, int value) throws SQLException {
    expect("SELECT round(x)::int FROM (" + spelled(sql) + ") q (x)", "[[" + value + "]]");
  }

  private static String spelled(String sql) {
    return sql.replaceAll("(f\\.|)DAY", "$1time >= '2026-01-02' AND $1time < '2026-01-03'")
        .replaceAll(
            "KWH(\\((?:[^()]|\\((?:[^()]|\\([^()]*\\))*\\))*)\\)",
            "integral$1, f.time, INTERVAL '1 hour', 'locf')");
  }
}
