package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Time-weighted aggregates count no time between a stale marker and the series' next sample. */
final class StaleMarkersTest extends SqlStage {
  private static final String RANGE = "time >= to_timestamp(0) AND time < to_timestamp(100)";

  @Test
  void aMarkerEndsItsSeries() {
    // A fault is sampled from 0 to 20, ends at 25, returns from 60 to 70, and ends at 75.
    run(
        "CREATE TABLE state (time TIMESTAMPTZ, name TEXT, value DOUBLE PRECISION, PRIMARY KEY (name, time))",
        "CREATE TABLE meter (time TIMESTAMPTZ, name TEXT, kw DOUBLE PRECISION, PRIMARY KEY (name, time))",
        """
        INSERT INTO state SELECT to_timestamp(s), name, v FROM (VALUES
          (0, 'fault', 2), (10, 'fault', 2), (20, 'fault', 2), (25, 'fault', NULL),
          (60, 'fault', 2), (70, 'fault', 2), (75, 'fault', NULL),
          (-50, 'gone', 2), (-40, 'gone', NULL)) r (s, name, v)\
        """,
        "INSERT INTO meter SELECT * FROM state");
    Map<String, String> answers = new LinkedHashMap<>();
    answers.put("HELD, integral(value, time)::int FROM SOURCE WHERE RANGE", "[[80, 60]]");
    answers.put("name, HELD FROM SOURCE WHERE RANGE GROUP BY 1", "[[fault, 80]]");
    answers.put(
        "extract(epoch FROM duration_where(value = 2, time))::int, extract(epoch FROM coverage(value, time, 'locf'))::int FROM SOURCE WHERE RANGE",
        "[[40, 40]]");
    answers.put(
        "HELD, time_weighted_avg(value, time, 'locf')::int FROM SOURCE WHERE RANGE GROUP BY time_bucket_gapfill('25 s', time) ORDER BY time_bucket_gapfill('25 s', time)",
        "[[50, 2], [null, null], [30, 2], [null, null]]");
    answers.put(
        "HELD FROM SOURCE WHERE time >= to_timestamp(22) AND time < to_timestamp(62)", "[[10]]");
    answers.put(
        "HELD FROM SOURCE WHERE time >= to_timestamp(30) AND time < to_timestamp(50)", "[[null]]");
    answers.put(
        "DISTINCT (integral(value, time, INTERVAL '1 s', 'locf') OVER ())::int FROM SOURCE WHERE RANGE",
        "[[80]]");
    answers.put("HELD FROM SOURCE WHERE RANGE AND value IS NOT NULL AND name = 'fault'", "[[200]]");
    answers.put(
        "integral(coalesce(value, 1), time, INTERVAL '1 s', 'locf')::int FROM SOURCE WHERE RANGE",
        "[[240]]");
    answers.forEach((query, answer) -> {
      for (String source :
          new String[] {
            "state",
            "state JOIN (VALUES ('fault'), ('gone')) v (name) USING (name)",
            "(SELECT * FROM state UNION SELECT * FROM state) u"
          }) {
        assertThat(rows(spelled(query).replace("SOURCE", source)))
            .as("%s of %s", query, source)
            .hasToString(answer);
      }
    });
    // Any other null is only a missing sample.
    assertThat(rows(spelled("HELD FROM meter WHERE RANGE").replace("value", "kw")))
        .hasToString("[[400]]");
  }

  @Test
  void aMaterializedViewKeepsTheMarkers() {
    addView("avg(value)");
    run(
        "CREATE MATERIALIZED VIEW totals AS SELECT time_bucket('5 s', time) AS time, max(value) AS value FROM state GROUP BY 1");
    for (String source :
        new String[] {
          "buckets", "totals", "(SELECT * FROM buckets UNION SELECT * FROM buckets) u"
        }) {
      assertThat(rows(spelled("HELD FROM " + source + " WHERE RANGE")))
          .as(source)
          .hasToString("[[130]]");
    }
    assertThat(
            rows(
                spelled(
                    "(integral(value, time, INTERVAL '1 s', 'locf') FILTER (WHERE value > 0))::int FROM buckets WHERE RANGE")))
        .hasToString("[[200]]");
  }

  @Test
  void aMaterializedViewKeepsTheMarkersOfAComputedValue() {
    addView("avg(abs(value))");
    assertThat(rows(spelled("HELD FROM buckets WHERE RANGE"))).hasToString("[[130]]");
  }

  @Test
  void aFilterOnTheValueIsAnsweredFromAView() {
    String down = "count(*) FILTER (WHERE value = 0)";
    addView(down);
    addManyRows();
    // The second and third use a template.
    for (int end = 200; end < 215; end += 5) {
      String query = "SELECT %s FROM state WHERE time < to_timestamp(%d)".formatted(down, end);
      assertThat(rows(query)).hasToString("[[1000]]");
      assertThat(rows("EXPLAIN ANALYZE " + query).toString()).containsPattern("Rows read: \\d\\b");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "count(*) FILTER (WHERE value = 0)",
        "avg(value) FILTER (WHERE value > 0)",
        "sum(value) FILTER (WHERE name = 'fault')",
        "avg(nullif(value, 0))"
      })
  void aWeighedSubqueryIsAnsweredFromAView(String value) {
    addView(value);
    addManyRows();
    String query =
        "SELECT coverage(value, time) FROM (SELECT name, time_bucket('5 s', time) AS time,"
            + " %s AS value FROM state GROUP BY 1, 2) s".formatted(value);
    assertThat(rows(query)).isEqualTo(rows("SELECT coverage(value, time) FROM buckets"));
    assertThat(rows("EXPLAIN ANALYZE " + query).toString()).containsPattern("Rows read: \\d\\b");
  }

  @Test
  void aHavingIsAnsweredFromAView() {
    addView("avg(value)");
    addManyRows();
    run("INSERT INTO state VALUES (to_timestamp(0), 'cold', -1), (to_timestamp(500), 'new', 1)");
    String query = "SELECT name FROM state GROUP BY 1 HAVING avg(value) > 0 ORDER BY 1";
    assertThat(rows(query)).hasToString("[[fault], [new]]");
    assertThat(rows("EXPLAIN ANALYZE " + query).toString()).containsPattern("Rows read: 1?\\d\\b");
  }

  /** The groups are not those of the aggregate's time, so no earlier sample can settle a marker. */
  @Test
  void aMarkerThatNoSeriesCanSettleIsRefused() {
    addView("avg(value)");
    String query =
        """
        SELECT coverage(x, time)::text FROM (VALUES (to_timestamp(0)), (to_timestamp(9))) v (time),
        (SELECT sum(CASE WHEN value < 0 THEN 0 WHEN name = 'other' THEN value END) AS x FROM state) s
        """;
    assertThat(errorOf(query)).contains("cannot tell whose stale markers count");
    run("INSERT INTO state VALUES (to_timestamp(0), 'other', 1)");
    assertThat(rows(query.replace("END)", "END) FILTER (WHERE name = 'other')")))
        .hasToString("[[00:00:09]]");
  }

  private void addManyRows() {
    run(
        "INSERT INTO state SELECT to_timestamp(100 + n / 100.0), 'fault', n % 2"
            + " FROM generate_series(0, 1999) n");
    awaitUpkeep();
  }

  private void addView(String value) {
    run(
        "CREATE TABLE state (time TIMESTAMPTZ, name TEXT, value DOUBLE PRECISION, PRIMARY KEY (name, time))",
        "INSERT INTO state SELECT to_timestamp(s), 'fault', v FROM (VALUES (0, 2), (25, NULL), (60, 2)) r (s, v)",
        "CREATE MATERIALIZED VIEW buckets AS SELECT name, time_bucket('5 s', time) AS time, %s AS value FROM state GROUP BY 1, 2"
            .formatted(value));
  }

  private static String spelled(String query) {
    return "SELECT "
        + query
            .replace("HELD", "integral(value, time, INTERVAL '1 s', 'locf')::int")
            .replace("RANGE", RANGE);
  }
}
