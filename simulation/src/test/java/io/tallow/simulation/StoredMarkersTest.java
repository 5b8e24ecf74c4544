package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.version.VersionRange;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A time-weighted aggregate of a materialized view sees the stale markers that its query has. */
final class StoredMarkersTest extends SqlStage {
  private static final VersionRange THIS = VersionRange.OF_THIS_BUILD;
  private static final VersionRange LAST = new VersionRange(THIS.oldest(), 6);

  /** Their nulls say why they are null. */
  private static final List<String> CLEAR =
      List.of(
          "avg(value)",
          "avg(value * 8)",
          "sum(abs(value) / length(name))",
          "max(value) - min(value * 2)",
          "last(value + 1, time)",
          "stddev(value * 2)",
          "var_pop(value)",
          "bool_or(value > 2)::int",
          "max(value::int)",
          "sum(value::numeric)",
          "min(value::real)",
          "count(value * 2)",
          "avg(coalesce(value, 1))",
          "max(greatest(value, nullif(length(name), 1)))",
          "sum(value) FILTER (WHERE name = 'a')",
          "sum(value * 2) FILTER (WHERE name <> 'a')",
          "avg(value) FILTER (WHERE value > 2)",
          "avg(value) FILTER (WHERE name = 'a' AND value < 7)",
          "avg(value) FILTER (WHERE extract(second FROM time) < 43 AND value < 7)",
          "avg(value) FILTER (WHERE extract(minute FROM time) = 0)",
          "sum(value * CASE name WHEN 'a' THEN 1 END)",
          "max(CASE WHEN value > 2 THEN 1 ELSE 0 END)",
          "max(CASE WHEN name = 'a' THEN value WHEN name = 'bb' THEN -value END)",
          "avg(nullif(value, 7)) + 0 * count(value)",
          "avg(avg(value * 2)) FILTER (WHERE avg(value * 2) > 0) OVER (PARTITION BY min(time))");

  /** They can be null for a sample too, or leave out a part of a bucket. */
  private static final List<String> UNCLEAR =
      List.of(
          "avg(nullif(value, 7))",
          "max(CASE WHEN value < 7 THEN value END)",
          "avg(value) FILTER (WHERE value IS NULL OR value < 7)",
          "avg(value) FILTER (WHERE extract(second FROM time) < 27)");

  private static final String TABLE =
      "CREATE TABLE %s (time TIMESTAMPTZ, name TEXT, value DOUBLE PRECISION, PRIMARY KEY (name, time))";
  private static final String HELD = "integral(kw, time, INTERVAL '1 s', 'locf')";
  private static final String RANGE =
      " WHERE time >= to_timestamp(%d) AND time < to_timestamp(100)";
  private static final List<String> QUERIES =
      List.of(
          "SELECT " + HELD + " FROM SOURCE" + RANGE.formatted(0),
          "SELECT " + HELD + " FROM SOURCE" + RANGE.formatted(42),
          "SELECT " + HELD + " FILTER (WHERE kw IS NOT NULL) FROM SOURCE" + RANGE.formatted(0),
          "WITH w AS (SELECT time, sum(kw) AS kw FROM SOURCE GROUP BY 1) SELECT "
              + HELD
              + " FROM (SELECT * FROM w UNION SELECT * FROM w) u"
              + RANGE.formatted(0));

  StoredMarkersTest() {
    super(
        new Stage(
            1, null, cluster -> cluster.machines().forEach(each -> cluster.install(each, LAST))));
    run(
        TABLE.formatted("m"),
        """
        INSERT INTO m SELECT to_timestamp(s), name, v FROM (VALUES
          (0, 'a', 2), (1, 'a', 3), (10, 'a', 7), (11, 'a', 7), (25, 'a', NULL), (60, 'a', 2),
          (61, 'a', 5), (75, 'a', NULL), (0, 'bb', 4), (2, 'bb', 1), (18, 'bb', NULL),
          (40, 'bb', 3), (41, 'bb', 4), (48, 'bb', NULL), (90, 'bb', 7), (91, 'bb', 7)) r (s, name, v)
        """);
  }

  @ParameterizedTest
  @ValueSource(strings = {"GROUP BY 1, name", "GROUP BY 1", "WHERE value < 9 GROUP BY 1, name"})
  void aViewAnswersAsItsQueryDoes(String grouping) {
    upgrade();
    var softly = new SoftAssertions();
    for (String value : all()) {
      run("CREATE MATERIALIZED VIEW v AS " + query("m", value, grouping));
      compare(softly, "v", value, grouping);
      awaitUpkeep();
      compare(softly, "v", value, grouping);
      run("DROP MATERIALIZED VIEW v");
    }
    softly.assertAll();
  }

  @ParameterizedTest
  @ValueSource(strings = {"GROUP BY 1, name", "GROUP BY 1", "WHERE value < 9 GROUP BY 1, name"})
  void aViewWithoutFlagsAnswersLikewiseOrRefuses(String grouping) {
    List<String> values = all();
    for (int i = 0; i < values.size(); i++) {
      run(
          TABLE.formatted("m" + i),
          "INSERT INTO m%d SELECT * FROM m".formatted(i),
          "CREATE MATERIALIZED VIEW v%d AS %s"
              .formatted(i, query("m" + i, values.get(i), grouping)));
    }
    upgrade();
    var softly = new SoftAssertions();
    for (int i = 0; i < values.size(); i++) {
      if (i < CLEAR.size() || grouping.startsWith("WHERE")) {
        compare(softly, "v" + i, values.get(i), grouping);
      } else {
        softly
            .assertThat(errorOf(QUERIES.getFirst().replace("SOURCE", "v" + i)))
            .as(values.get(i))
            .contains("make the view again");
        assertThat(count("v" + i)).isPositive();
      }
    }
    softly.assertAll();
  }

  /** One sample has no variance, so a marker in its bucket ends the series. A lone one does not. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aMarkerBesideOneSampleEndsItsVariance(boolean hasFlags) {
    run(
        """
        INSERT INTO m SELECT to_timestamp(s), name, v FROM (VALUES (5, 'a', 4), (15, 'a', 3),
          (16, 'a', NULL), (50, 'bb', 1), (51, 'bb', 5), (55, 'bb', 6), (65, 'bb', 3),
          (66, 'bb', NULL), (80, 'a', 3), (81, 'a', 6), (85, 'a', 3), (86, 'bb', NULL)) r (s, name, v)
        """);
    List<String> values =
        List.of(
            "stddev(value)",
            "var_samp(value * 2)",
            "var_pop(value) + 0 * variance(value)",
            "coalesce(stddev(value), var_pop(value))",
            "stddev(value) FILTER (WHERE name = 'a')",
            "stddev(value) FILTER (WHERE value > 0)",
            "stddev(CASE WHEN name = 'a' THEN value ELSE -value END)",
            "stddev(nullif(value, 7)) + 0 * count(value)");
    List<String> groupings = List.of("GROUP BY 1, name", "GROUP BY 1");
    if (hasFlags) {
      upgrade();
    }
    for (int i = 0; i < 2 * values.size(); i++) {
      run(
          TABLE.formatted("m" + i),
          "INSERT INTO m%d SELECT * FROM m".formatted(i),
          "CREATE MATERIALIZED VIEW v%d AS %s"
              .formatted(i, query("m" + i, values.get(i / 2), groupings.get(i % 2))));
    }
    String mayBeSample = "stddev(coalesce(value, 1))";
    run("CREATE MATERIALIZED VIEW v AS " + query("m", mayBeSample, groupings.getFirst()));
    if (!hasFlags) {
      upgrade();
    }
    var softly = new SoftAssertions();
    for (int i = 0; i < 2 * values.size(); i++) {
      compare(softly, "v" + i, values.get(i / 2), groupings.get(i % 2));
    }
    if (hasFlags) {
      compare(softly, "v", mayBeSample, groupings.getFirst());
    } else {
      softly
          .assertThat(answerOf(QUERIES.getFirst().replace("SOURCE", "v")))
          .contains("make the view again");
    }
    softly.assertAll();
    assertThat(rows("SELECT count(kw) FROM v"))
        .isEqualTo(
            rows(
                "SELECT count(kw) FROM (%s) q"
                    .formatted(query("m", mayBeSample, "GROUP BY 1, name"))));
  }

  /** Both are stored once, but the FILTER drops a marker and the CASE passes it on. */
  @ParameterizedTest
  @ValueSource(strings = {"GROUP BY 1, name", "GROUP BY 1"})
  void aFilterAndItsCaseKeepTheirOwnMarkers(String grouping) {
    List<List<String>> pairs =
        Stream.of("sum(#)", "avg(#)", "last(#, time)", "stddev(#)", "var_pop(#)")
            .map(each ->
                List.of(
                    each.replace("#", "value") + " FILTER (WHERE value > 1)",
                    each.replace("#", "CASE WHEN value > 1 THEN value END")))
            .toList();
    run(
        "CREATE MATERIALIZED VIEW old AS "
            + query("m", String.join(" AS twin, ", pairs.getFirst()), grouping));
    upgrade();
    assertThat(rows("SELECT count(kw) FROM old")).isEqualTo(rows("SELECT count(twin) FROM old"));
    assertThat(answerOf(QUERIES.getFirst().replace("SOURCE", "old")))
        .contains("make the view again");
    var softly = new SoftAssertions();
    for (List<String> pair : pairs) {
      for (int i = 0; i < 2; i++) {
        run(
            "CREATE MATERIALIZED VIEW v AS "
                + query("m", pair.get(1 - i) + " AS twin, " + pair.get(i), grouping));
        compare(softly, "v", pair.get(i), grouping);
        awaitUpkeep();
        compare(softly, "v", pair.get(i), grouping);
        run("DROP MATERIALIZED VIEW v");
      }
    }
    softly.assertAll();
  }

  private static List<String> all() {
    List<String> all = new ArrayList<>(CLEAR);
    all.addAll(UNCLEAR);
    return all;
  }

  private static String query(String table, String value, String grouping) {
    return "SELECT time_bucket('5 s', time) AS time, %s AS kw%s FROM %s %s"
        .formatted(value, grouping.endsWith("name") ? ", name" : "", table, grouping);
  }

  private void compare(SoftAssertions softly, String view, String value, String grouping) {
    String query = query("m", value, grouping);
    // Only a view can leave out samples by their time, so a table gets the others.
    if (value.contains("extract")) {
      run(
          "DROP TABLE IF EXISTS kept",
          TABLE.formatted("kept"),
          "INSERT INTO kept SELECT * FROM m WHERE (" + value.substring(value.indexOf("extract")));
      query = query("kept", "avg(value)", grouping);
    }
    for (String each : QUERIES) {
      softly
          .assertThat(answerOf(each.replace("SOURCE", view)))
          .as("%s of %s", each, query)
          .isEqualTo(rounded(rows(each.replace("SOURCE", "(" + query + ") q"))));
    }
  }

  private String answerOf(String query) {
    TextClient.Answer answer = client.decide(DATABASE, query);
    return answer.error().isEmpty() ? rounded(answer.rows().rows()) : answer.error();
  }

  private static String rounded(List<List<Object>> rows) {
    return "%.6f".formatted((Double) rows.getFirst().getFirst());
  }

  private void upgrade() {
    for (Machine machine : stage.cluster.machines()) {
      stage.cluster.restartAs(machine, THIS);
      stage.world.runFor(Duration.ofSeconds(2));
    }
    stage.await(stage.ask(new AdminRequest.RaiseVersion(THIS.newest())));
    stage.world.runFor(Duration.ofSeconds(2));
  }
}
