package io.tallow.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Timestamps;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.ScanPlan;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What is sent to the storage nodes decides how fast a query is. */
class PushdownTest {
  private final Client client = new Client();

  private ScanPlan scanOf(String query) {
    client.run(query);
    return client.backend.scans.getLast();
  }

  @Test
  void conditionsGoToTheEarliestPlace() {
    ScanPlan scan =
        scanOf(
            """
            SELECT * FROM fleet WHERE now() - INTERVAL '1 hour' < time AND time < now()
            AND (farm = 'a' OR farm IN ('b', 'c')) AND turbine LIKE 't%' AND power > 1\
            """);
    assertThat(scan.minTime()).isEqualTo(MemoryBackend.NOW - Timestamps.HOUR + 1);
    assertThat(scan.maxTime()).isEqualTo(MemoryBackend.NOW - 1);
    assertThat(scan.tagFilters())
        .singleElement()
        .satisfies(tag -> assertThat(tag.values()).containsExactlyInAnyOrder("a", "b", "c"));
    assertThat(scan.seriesFilter().columnIds()).containsExactly(2);
    assertThat(scan.rowFilter().columnIds()).containsExactly(3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "date_bin('1 minute', time)",
        "time_bucket('60.000s', time)",
        "date_trunc('minute', time)",
        "date_trunc('minute', time, 'UTC+3')",
        "floor(extract(epoch from time)/60)*60",
        "to_timestamp(floor(extract(epoch from time)/6e+01)*6e+01)"
      })
  void everySpellingOfABucketTakesTheFastPath(String bucket) {
    ScanPlan scan =
        scanOf("SELECT " + bucket + " AS \"time\", avg(power) FROM fleet GROUP BY 1 ORDER BY 1");
    assertThat(((ScanPlan.Groups) scan.output()).keys())
        .containsExactly(
            new Expression.Bucket(
                new Expression.Column(0, ValueType.TIMESTAMP), Timestamps.MINUTE, 0));
  }

  @Test
  void anOuterQueryReachesThroughAPlainSubquery() {
    ScanPlan scan =
        scanOf(
            "SELECT sum(kw) FROM (SELECT farm AS f, power / 1000 AS kw FROM fleet) s WHERE f = 'a'");
    assertThat(scan.tagFilters()).hasSize(1);
    assertThat(scan.output()).isInstanceOf(ScanPlan.Groups.class);
  }

  @Test
  void anOrderWithALimitLetsTheScanCutRows() {
    var rows =
        (ScanPlan.RawRows)
            scanOf("SELECT power FROM fleet ORDER BY time DESC, power LIMIT 5 OFFSET 2").output();
    assertThat(rows.orderToCutBy())
        .extracting(ScanPlan.RowOrder::descending)
        .containsExactly(true, false);
    assertThat(rows.limit()).isEqualTo(7);
    assertThat(scanOf("SELECT power FROM fleet ORDER BY power").output())
        .hasFieldOrPropertyWithValue("limit", ScanPlan.RawRows.NO_LIMIT);
  }

  @Test
  void aSharedParseKeepsEachStatementsOwnNamesAndLiterals() {
    assertThat(scanOf("SELECT time FROM fleet WHERE farm = 'a'").tagFilters())
        .containsExactly(new ScanPlan.TagFilter(1, List.of("a")));
    assertThat(scanOf("SELECT time FROM fleet WHERE turbine = 'b'").tagFilters())
        .containsExactly(new ScanPlan.TagFilter(2, List.of("b")));
  }

  @Test
  void explainAnalyzeReportsWhatWasRead() {
    client.backend.add(1, "a", "t01", 1.0);
    assertThat(client.run("EXPLAIN ANALYZE SELECT max(power) FROM fleet WHERE farm = 'a'"))
        .contains(
            "  Tag: farm in [a]",
            "  Aggregate: max(Power)",
            "Regions read: 1 of 8",
            "Blocks read: 2",
            "Rows returned: 1");
  }
}
