package io.tallow.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.ColumnType;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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
    client.backend.add(60, "marge", "t01", 1000.0);
    client.backend.add(50, "marge", "t01", null);
    client.backend.add(10, "marge", "t01", 1000.0);
    client.backend.rows.replaceAll(row -> row.subList(0, columns.size()));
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
          """)
  void anExpressionKeepsTheMarkersThatItLeavesNull(String value, String total) {
    String rows = "SELECT farm, time, %s AS kw FROM fleet".formatted(value);
    for (String source :
        List.of(
            "(%s) s",
            "(%1$s UNION ALL %1$s WHERE farm = 'b') s",
            "(%1$s UNION %1$s) s",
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
          count(*) @ 60
          """)
  void aGroupOfOnlyMarkersIsOne(String value, String total) {
    assertTotal("(SELECT farm, time, %s AS kw FROM fleet GROUP BY 1, 2) s".formatted(value), total);
  }

  @Test
  @ExpectedToFail(
      value = "above the union, a null may also come from the other operand",
      withExceptions = AssertionError.class)
  void anExpressionWithAnotherColumnKeepsTheMarkers() {
    String rows = "SELECT farm, time, value / 200 / length(farm) AS kw FROM fleet";
    assertTotal("(%1$s UNION %1$s) s".formatted(rows), "20");
  }

  @Test
  @ExpectedToFail(
      value = "above the union, a null may also be the other branch's missing sample",
      withExceptions = AssertionError.class)
  void aUnionWithOtherRowsKeepsTheMarkers() {
    assertTotal(
        "(SELECT farm, time, value / 1000 AS kw FROM fleet UNION ALL SELECT farm, time, length(farm) FROM fleet WHERE farm = 'b') s",
        "20");
  }

  private void assertTotal(String source, String total) {
    String query =
        "SELECT integral(kw, time, INTERVAL '1 minute', 'locf') FROM %s WHERE time >= now() - INTERVAL '1 hour' AND time < now() GROUP BY farm"
            .formatted(source);
    assertThat(client.run(query)).as(source).containsExactly(total);
  }
}
