package io.tallow.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.ColumnType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A stale marker also ends a series whose value a subquery computes. */
class ComputedMarkersTest {
  private final Client client = new Client();

  /** Of the last hour, the series is there for the first and the last ten minutes. */
  @BeforeEach
  void addRows() {
    List<Column> columns = new ArrayList<>(MemoryBackend.COLUMNS.subList(0, 3));
    columns.add(new Column(3, "value", ColumnType.DOUBLE, ColumnRole.FIELD));
    client.backend.current = MemoryBackend.schema("Fleet", 1, 0, columns);
    client.backend.mirrored = client.backend.current;
    add(60, "t01", 1000.0);
    add(50, "t01", null);
    add(10, "t01", 1000.0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      textBlock =
          """
          value / 1000 @ 20
          round(abs(-value) * 0.001) + 1 @ 40
          (value > 0)::int @ 20
          coalesce(value / 1000, 2) @ 100
          value / 200 / length(farm) @ 20
          CASE WHEN value > 0 THEN 1 WHEN value <= 0 THEN 0 END @ 20
          CASE WHEN (value > 0) IS TRUE THEN 1 END @ 20
          CASE WHEN coalesce(farm > 'a', false) AND value > 0 THEN value / 1000 END @ 20
          CASE WHEN value IS NOT NULL THEN length(farm) END @ 100
          CASE farm WHEN 'marge' THEN value / 1000 END @ 20
          coalesce(value / 1000, nullif(length(farm), 5)) @ 20
          """)
  void anExpressionKeepsTheMarkersThatItLeavesNull(String value, String total) {
    String rows = "SELECT farm, time, %s AS kw FROM fleet".formatted(value);
    for (String source :
        List.of(
            "(%s) s",
            "(%1$s UNION ALL %1$s WHERE farm = 'b') s",
            "(%1$s UNION %1$s) s",
            "(SELECT DISTINCT * FROM (%s) r) s",
            "(%1$s EXCEPT %1$s WHERE farm = 'b') s",
            "(SELECT farm, time, avg(kw) AS kw FROM (%s) r GROUP BY 1, 2) s",
            "(SELECT farm, time, last(kw, time) AS kw FROM (%1$s UNION ALL %1$s) r GROUP BY 1, 2) s",
            "(SELECT farm, time_bucket_gapfill('5 min', time, now() - INTERVAL '1 hour', now()) AS time, max(kw) AS kw FROM (%s) r GROUP BY 1, 2) s",
            "(VALUES ('marge')) v (farm) LEFT JOIN (%s) s USING (farm)")) {
      assertTotal(source.formatted(rows), total);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      textBlock =
          """
          avg(value) / 1000 @ 20
          sum(value / 1000) @ 20
          max(value) / 1000 @ 20
          sum(value / 200 / length(farm)) @ 20
          percentile_cont(0.5) WITHIN GROUP (ORDER BY value) / 1000 @ 20
          sum(value) FILTER (WHERE turbine = 't01') / 1000 @ 20
          count(*) @ 60
          """)
  void aGroupOfOnlyMarkersIsOne(String value, String total) {
    assertTotal("(SELECT farm, time, %s AS kw FROM fleet GROUP BY 1, 2) s".formatted(value), total);
  }

  @Test
  void anExpressionWithAnotherColumnKeepsTheMarkers() {
    String rows = "SELECT farm, time, value / 200 / length(farm) AS kw FROM fleet";
    assertTotal("(%1$s UNION %1$s) s".formatted(rows), "20");
  }

  @Test
  void aUnionWithOtherRowsKeepsTheMarkers() {
    assertTotal(
        "(SELECT farm, time, value / 1000 AS kw FROM fleet UNION ALL SELECT farm, time, length(farm) FROM fleet WHERE farm = 'b') s",
        "20");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UNION", "UNION ALL"})
  void anyOtherNullIsAMissingSample(String union) {
    add(55, "t01", 7.0);
    String rows = "SELECT farm, time, nullif(value, 7) / 1000 AS kw FROM fleet";
    assertTotal("(%1$s %2$s %1$s WHERE farm = 'b') s".formatted(rows, union), "20");
    assertTotal(
        "(SELECT farm, time, sum(kw) AS kw FROM (%s) r GROUP BY 1, 2) s".formatted(rows), "20");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sum(value) FILTER (WHERE turbine = 't01')",
        "max(CASE WHEN turbine = 't01' AND value > 0 THEN value END)",
        "max(CASE WHEN turbine <> 't01' OR value < 0 THEN NULL ELSE value END)",
        "max(CASE WHEN value < 0 THEN NULL WHEN turbine = 't01' THEN value END)",
        "max(CASE WHEN turbine <> 't01' THEN NULL WHEN value < 0 THEN 0 ELSE value END)",
        "sum(value * CASE turbine WHEN 't01' THEN 1 END)"
      })
  void aGroupIgnoresTheMarkersOfTheSeriesThatItLeavesOut(String value) {
    add(55, "t02", null);
    assertTotal(
        "(SELECT farm, time, %s / 1000 AS kw FROM fleet GROUP BY 1, 2) s".formatted(value), "20");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          value IS NOT NULL @ 60
          value >= 0 @ 60
          turbine = 't01' AND value >= 0 @ 60
          turbine = 'b' OR value >= 0 @ 60
          value >= 0 OR value IS NULL @ 20
          turbine = 't01' OR value >= 0 @ 20
          turbine = 't01' @ 20
          value IN (SELECT unnest(ARRAY[1000, 7])) @ 60
          EXISTS (SELECT FROM (VALUES (7), (8)) v (least) WHERE value > least) @ 60
          turbine IN (SELECT unnest(ARRAY['t01', 'b'])) @ 20
          """)
  void aFilterKeepsTheMarkersThatWhereWouldKeep(String condition, String total) {
    String rows = "(SELECT *, value / 1000 AS kw FROM fleet) r";
    String filter = " FILTER (WHERE %s)".formatted(condition);
    assertTotal("(SELECT * FROM %s WHERE %s) s".formatted(rows, condition), total);
    assertTotal(filter, rows, total);
    assertTotal(
        "(SELECT farm, time, sum(kw) %s AS kw FROM %s GROUP BY 1, 2) s".formatted(filter, rows),
        total);
    assertTotal(
        "(WITH w AS (SELECT DISTINCT * FROM %s) SELECT farm, time, max(kw) %s AS kw FROM w WHERE EXISTS (SELECT FROM w) GROUP BY 1, 2) s"
            .formatted(rows, filter),
        total);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT farm, time, w.value / 1000 AS kw FROM fleet JOIN fleet w USING (farm, turbine, time) @ 20
          SELECT farm, time, w.value / 1000 AS kw FROM fleet LEFT JOIN fleet w USING (farm, turbine, time) @ 20
          SELECT f.farm, f.time, w.value / 1000 AS kw FROM fleet f LEFT JOIN fleet w ON w.turbine = f.turbine AND w.time = f.time AND w.value > 0 @ 60
          SELECT farm, time, avg(value / 1000) OVER (ORDER BY time RANGE INTERVAL '2 minutes' PRECEDING) AS kw FROM fleet @ 20
          SELECT farm, time, avg(value / 1000) OVER (ORDER BY time) AS kw FROM fleet @ 60
          SELECT farm, time, lag(value / 1000) OVER (ORDER BY time) AS kw FROM fleet @ 40
          SELECT farm, time_bucket_gapfill('5 min', time, now() - INTERVAL '1 hour', now()) AS time, time_weighted_avg(value / 1000, time, 'locf') AS kw FROM fleet GROUP BY 1, 2 @ 20
          """)
  void aJoinAWindowAndAWeighedGroupKeepTheMarkers(String rows, String total) {
    assertTotal("(%s) s".formatted(rows), total);
  }

  /** The other turbine gives a value only while it is negative. Its marker comes at minute 55. */
  @ParameterizedTest
  @CsvSource({"5, 5, 20", "-5, -5, 15", "-5, 5, 15", ", 5, 20", "-5, , 13"})
  void aMarkerCountsIfItsSeriesHasGivenAValue(Double first, Double second, String total) {
    add(58, "t02", first);
    add(57, "t02", second);
    add(55, "t02", null);
    String value = "CASE WHEN value < 0 THEN 1 WHEN turbine = 't01' THEN value / 1000 END";
    String rows = "SELECT farm, turbine, time, %s AS kw FROM fleet".formatted(value);
    for (String source :
        List.of(
            "(SELECT farm, time, sum(kw) AS kw FROM (%s) r GROUP BY 1, 2) s",
            "(SELECT farm, time, max(kw) AS kw FROM (%1$s UNION ALL %1$s) r GROUP BY 1, 2) s",
            "(SELECT farm, time_bucket('1 min', time) AS time, sum(kw) AS kw FROM (%s) r GROUP BY 1, 2) s")) {
      assertTotal(source.formatted(rows), total);
    }
  }

  @Test
  void aValueThatWasGivenBeforeTheRangeCountsToo() {
    add(70, "t02", -5.0);
    add(55, "t02", null);
    assertTotal(
        "(SELECT farm, time, sum(CASE WHEN value < 0 THEN 1 WHEN turbine = 't01' THEN value / 1000 END) AS kw FROM fleet GROUP BY 1, 2) s",
        "15");
  }

  @Test
  void aSubqueryForEachRowKeepsThatRowsMarker() {
    String scaled =
        "SELECT value / size AS kw FROM (VALUES ('marge', 1000), ('b', 1)) v (id, size) WHERE id = farm";
    assertTotal("fleet LEFT JOIN LATERAL (%s) s ON true".formatted(scaled), "20");
    assertTotal("(SELECT farm, time, (%s) AS kw FROM fleet) s".formatted(scaled), "20");
  }

  @Test
  void aUnionStillDropsARowThatRepeatsAMarkersValue() {
    String rows = "SELECT farm, turbine, time, %s AS kw FROM fleet";
    assertThat(
            client.run(
                "SELECT count(*), integral(kw, time, INTERVAL '1 minute', 'locf') FROM (%s UNION %s) s"
                    .formatted(
                        rows.formatted("coalesce(value / 1000, 1)"),
                        rows.formatted("sign(extract(epoch FROM time))"))))
        .containsExactly("3|60");
  }

  @Test
  void aWindowKeepsTheMarkersToo() {
    String rows = "SELECT farm, time, value / 200 / length(farm) AS kw FROM fleet";
    assertThat(
            client.run(
                "SELECT DISTINCT integral(kw, time, INTERVAL '1 minute', 'locf') OVER () FROM (%1$s UNION %1$s) s"
                    .formatted(rows)))
        .containsExactly("10");
  }

  private void add(int minutesAgo, String turbine, @Nullable Double value) {
    client.backend.add(minutesAgo, "marge", turbine, value);
    client.backend.rows.replaceAll(row -> row.subList(0, 4));
  }

  private void assertTotal(String source, String total) {
    assertTotal("", source, total);
  }

  private void assertTotal(String filter, String source, String total) {
    String query =
        "SELECT integral(kw, time, INTERVAL '1 minute', 'locf') %s FROM %s WHERE time >= now() - INTERVAL '1 hour' AND time < now() GROUP BY farm"
            .formatted(filter, source);
    assertThat(client.run(query)).as(source).containsExactly(total);
    assertThat(client.runOnGateway(query)).as(source).containsExactly(total);
  }
}
