package io.tallow.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Timestamps;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate;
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

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT m, sum(p) FROM (SELECT farm, turbine, date_bin('1 minute', time) m, avg(power) p FROM fleet GROUP BY 1, 2, 3) t GROUP BY 1",
        "SELECT max(d) FROM (SELECT power - lag(power) OVER (PARTITION BY farm, turbine ORDER BY time) d FROM fleet) t",
        "SELECT * FROM (SELECT time, lead(power) OVER (PARTITION BY turbine ORDER BY time) n FROM fleet WHERE farm = 'a') t WHERE n > 5",
        "SELECT min(d) FROM (SELECT avg(power) - lag(avg(power)) OVER (PARTITION BY farm, turbine ORDER BY date_trunc('minute', time)) d FROM fleet GROUP BY farm, turbine, date_trunc('minute', time)) t"
      })
  void workOnWholeSeriesRunsWhereTheyAre(String query) {
    assertThat(scanOf(query).output()).isInstanceOf(ScanPlan.WholeSeries.class);
  }

  @Test
  void aTurbinesNameAloneMayStandForSeveralSeries() {
    assertThat(
            scanOf("SELECT sum(p) FROM (SELECT avg(power) p FROM fleet GROUP BY turbine) t")
                .output())
        .isInstanceOf(ScanPlan.Groups.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT DISTINCT ON (turbine) turbine, power FROM fleet ORDER BY turbine, time DESC",
        "SELECT t, power FROM (VALUES ('t01'), ('t02')) v (t), LATERAL (SELECT power FROM fleet WHERE turbine = t ORDER BY time DESC LIMIT 1) l",
        "SELECT turbine, power FROM (SELECT *, row_number() OVER (PARTITION BY turbine ORDER BY time DESC) n FROM fleet) t WHERE n = 1"
      })
  void everySpellingOfTheLatestRowAsksOnlyForLastValues(String query) {
    client.backend.add(3, "a", "t01", 1.0);
    client.backend.add(2, "a", "t01", null);
    client.backend.add(2, "a", "t02", 2.0);
    client.backend.add(1, "b", "t02", 3.0);
    assertThat(client.run(query)).containsExactlyInAnyOrder("t01|null", "t02|3");
    var groups = (ScanPlan.Groups) client.backend.scans.getLast().output();
    assertThat(groups.aggregates())
        .extracting(Aggregate::function)
        .containsOnly(Aggregate.Function.LAST);
  }

  @Test
  void theNewestBucketsLetTheScanStopEarly() {
    var groups =
        (ScanPlan.Groups)
            scanOf(
                    "SELECT date_trunc('minute', time), max(power) FROM fleet GROUP BY 1 ORDER BY 1 DESC LIMIT 5")
                .output();
    assertThat(groups.firstBuckets()).extracting("newest", "groups").containsExactly(true, 5L);
  }

  @Test
  void aJoinTellsTheScanItsKeysAndTimes() {
    ScanPlan scan =
        scanOf(
            """
            SELECT power FROM fleet JOIN (VALUES ('a', now()), ('b', now() - INTERVAL '1 hour')) v (f, t)
            ON farm = f AND time >= t\
            """);
    assertThat(scan.tagFilters()).containsExactly(new ScanPlan.TagFilter(1, List.of("a", "b")));
    assertThat(scan.minTime()).isEqualTo(MemoryBackend.NOW - Timestamps.HOUR);
  }

  @Test
  void rowsAreGroupedBeforeAJoinEvenForAnAverageOfItsOtherSide() {
    client.backend.add(3, "a", "t01", 1.0);
    client.backend.add(2, "a", "t01", null);
    client.backend.add(1, "a", "t02", 5.0);
    assertThat(
            client.run(
                """
                SELECT avg(power), avg(rated), count(rated) FROM (SELECT * FROM fleet ORDER BY time) f
                JOIN (VALUES ('t01', 10::float8), ('t02', 40)) v (turbine, rated) USING (turbine)\
                """))
        .containsExactly("3|20|3");
    assertThat(client.backend.scans.getLast().output()).isInstanceOf(ScanPlan.Groups.class);
  }

  @Test
  void aBucketThatAnotherImpliesIsNoKeyOfTheScan() {
    client.backend.add(1, "a", "t01", 1.0);
    client.backend.add(2, "a", "t01", 2.0);
    assertThat(
            client.run(
                """
                SELECT extract(minute FROM hour), count(*) FROM (VALUES ('a'), ('b')) v (f) JOIN
                (SELECT farm, date_trunc('hour', time) AS hour, date_trunc('minute', time), avg(power) FROM fleet GROUP BY 1, 2, 3 ORDER BY 4) s
                ON farm = f GROUP BY 1\
                """))
        .containsExactly("0|2");
    ScanPlan scan = client.backend.scans.getLast();
    assertThat(scan.tagFilters()).hasSize(1);
    assertThat(((ScanPlan.Groups) scan.output()).keys()).hasSize(2);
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
