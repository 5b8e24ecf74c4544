package io.tallow.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.model.ErrorCode;
import io.tallow.model.expression.Timestamps;
import io.tallow.sql.api.Result;
import io.tallow.sql.api.SqlLimits;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class LimitsTest {
  private final Client client =
      new Client(new SqlLimits(1 << 20, 32, 1000, Duration.ofSeconds(60)));

  @BeforeEach
  void addRows() {
    client.backend.rowsInPage = 100;
    for (int minute = 0; minute < 2000; minute++) {
      client.backend.add(minute, "marge", "t01", (double) (minute * 37 % 2000));
    }
  }

  static Stream<String> oversizedStatements() {
    return Stream.of(
        "SELECT '" + "x".repeat(1 << 20) + "'",
        "SELECT " + "(".repeat(33) + "1" + ")".repeat(33),
        "SELECT " + "CASE WHEN true THEN ".repeat(33) + "1" + " END".repeat(33),
        "SELECT 1" + " + 1".repeat(20_000),
        "SELECT 1" + "::int".repeat(20_000),
        "SELECT " + "NOT ".repeat(40_000) + "true",
        "SELECT 1 IN (" + "1,".repeat(100_000) + "1)",
        "SELECT " + "nullif(".repeat(31) + "power" + ", 1)".repeat(31) + " FROM fleet",
        "SELECT " + "(".repeat(31) + "true" + " BETWEEN false AND true)".repeat(31),
        "SELECT " + "replace(".repeat(31) + "'a'" + ", 'a', 'aaaaaaaaaa')".repeat(31),
        "SELECT "
            + "(SELECT x + x AS x FROM ".repeat(30).substring(8)
            + "(SELECT power AS x FROM fleet"
            + ") s".repeat(30),
        "SELECT " + "*, ".repeat(2000) + "1 FROM fleet",
        "SELECT 'a' ~ '((a{1000}){1000}){1000}'",
        "SELECT mode() WITHIN GROUP (ORDER BY power) FROM fleet",
        "SELECT 1"
            + IntStream.range(0, 2000)
                .mapToObj(", rank() OVER (ORDER BY power + %d)"::formatted)
                .collect(Collectors.joining())
            + " FROM fleet WHERE false",
        "SELECT lag(power) OVER (ORDER BY power) FROM fleet",
        "SELECT count(*) FROM fleet a JOIN fleet b ON a.power < b.power",
        "SELECT n FROM generate_series(1, 5000) n GROUP BY n",
        "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT count(*) FROM r",
        "SELECT time, count(*) FROM fleet GROUP BY time",
        "SELECT time_bucket_gapfill('1 ns', time, '1700-01-01', '2200-01-01') FROM fleet WHERE false GROUP BY 1");
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("oversizedStatements")
  void whatIsPastALimitIsRefused(String statement) {
    assertThat(client.failure(statement).code()).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ORDER BY time, farm, turbine",
        "ORDER BY time DESC, power",
        "ORDER BY farm, turbine, time",
        "ORDER BY farm, power DESC",
        "ORDER BY turbine, power % 3, -power LIMIT 3000 OFFSET 5",
        "ORDER BY time DESC, farm, turbine, power FETCH FIRST 2500 ROWS WITH TIES",
        "ORDER BY turbine DESC, farm NULLS FIRST, time DESC",
        "WHERE farm IN ('marge', 'f3') AND power > 5 ORDER BY farm, time, power",
        "WHERE turbine IS DISTINCT FROM 't1' ORDER BY farm DESC, time, turbine LIMIT 2500 OFFSET 9"
      })
  void rowsSortedByTimeOrTagsNeedNotFitInMemory(String clauses) {
    // Many rows share a time, some lack a tag, and two are centuries from the rest.
    for (int row = 0; row < 1500; row++) {
      String farm = row % 5 == 0 ? null : "f" + row % 5;
      client.backend.add(row / 30, farm, row % 6 == 0 ? null : "t" + row % 6, 3000.0 + row);
    }
    client.backend.add(150_000_000, "f1", "t1", 6.5);
    client.backend.add(-120_000_000, "f1", "t1", 7.5);
    Client roomy = new Client();
    roomy.backend.rows.addAll(client.backend.rows);
    String sql = "SELECT power + 1, turbine, farm, time FROM fleet " + clauses;
    assertThat(client.run(sql)).hasSizeGreaterThan(2000).isEqualTo(roomy.run(sql));
  }

  @ParameterizedTest
  @ValueSource(strings = {"turbine", "farm, turbine DESC"})
  void aTagMayHaveMoreValuesThanFitInMemory(String keys) {
    client.backend.rows.clear();
    for (int row = 0; row < 4000; row++) {
      client.backend.add(row, "marge", "t" + row, 1.0);
    }
    Client roomy = new Client();
    roomy.backend.rows.addAll(client.backend.rows);
    String sql = "SELECT farm, turbine, time FROM fleet ORDER BY " + keys;

    assertThat(client.run(sql)).hasSize(4000).isEqualTo(roomy.run(sql));
  }

  @Test
  void aSpilledSortByTagsOutlastsNewRowsCorrectionsAndExpiry() {
    client.backend.rows.clear();
    for (int row = 1000; row < 5000; row++) {
      client.backend.add(row, "marge", "t" + row, 1.0);
    }
    Result result = client.start("SELECT turbine, power FROM fleet ORDER BY turbine, time");
    client.backend.rows.subList(0, 2).clear();
    client.backend.add(1001, "marge", "t1001", 2.0);
    client.backend.add(2000, "marge", "t0", 1.0);

    assertThat(Client.rows(result)).hasSize(4000).doesNotHaveDuplicates().isSorted();
  }

  @Test
  void aSortInPartsStaysInOrderWhileRowsArrive() {
    client.backend.rows.clear();
    for (int row = 0; row < 4000; row++) {
      client.backend.add(1, "f" + row % 8, "t" + row, 1.0);
    }
    client.backend.beforeScan =
        scan -> {
          if (!scan.tagFilters().isEmpty()) {
            client.backend.add(0, "f0", "new" + client.backend.rows.size(), 2.0);
          }
        };

    var rows = client.run("SELECT power, time, farm, turbine FROM fleet ORDER BY time, farm");

    assertThat(rows.subList(0, 4000)).noneMatch(row -> row.toString().contains("new"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ORDER BY farm",
        "ORDER BY farm LIMIT 1500",
        "ORDER BY farm, power > 1200 LIMIT 1900",
        "ORDER BY farm FETCH FIRST 1 ROW WITH TIES",
        "ORDER BY farm, power > 1200 OFFSET 3 FETCH FIRST 1 ROW WITH TIES",
        "ORDER BY time DESC FETCH FIRST 2 ROWS WITH TIES"
      })
  void anyNumberOfRowsMayTie(String clauses) {
    Client roomy = new Client();
    roomy.backend.rows.addAll(client.backend.rows);
    String sql = "SELECT farm, power, time FROM fleet " + clauses;

    assertThat(client.run(sql)).isNotEmpty().isEqualTo(roomy.run(sql));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "WHERE power > 1500"})
  void rowsWithTiesNeedNotFitInMemoryUnderAnAggregate(String filter) {
    Client roomy = new Client();
    roomy.backend.rows.addAll(client.backend.rows);
    String ties = "SELECT * FROM fleet ORDER BY farm, power > 1200 FETCH FIRST 1300 ROWS WITH TIES";
    String sql = "SELECT count(*), sum(power) FROM (" + ties + ") s " + filter;

    assertThat(client.run(sql))
        .isEqualTo(roomy.run("SELECT count(*), sum(power) FROM fleet " + filter));
  }

  @Test
  void aSpilledSortLeavesOutRowsOfLaterTimes() {
    Result result = client.start("SELECT power FROM fleet ORDER BY farm, power");
    client.backend.add(-1, "marge", "t01", 0.5);

    assertThat(Client.rows(result))
        .isEqualTo(IntStream.range(0, 2000).mapToObj(Integer::toString).toList());
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "LIMIT 1500"})
  void aSpilledSortNeverGivesARowTwice(String limit) {
    Result result = client.start("SELECT power, time FROM fleet ORDER BY farm, power " + limit);
    client.backend.rows.removeFirst();
    client.backend.add(0, "marge", "t01", 1000.5);

    assertThat(Client.rows(result).stream().map(row -> row.substring(row.indexOf('|'))))
        .hasSize(limit.isEmpty() ? 2000 : 1500)
        .doesNotHaveDuplicates();
  }

  @Test
  void aSpilledSortOutlastsACorrection() {
    Result result = client.start("SELECT power, time FROM fleet ORDER BY farm, power");
    client.backend.rows.removeFirst();
    client.backend.add(0, "marge", "t01", 1000.5);

    assertThat(Client.rows(result)).hasSize(2000);
  }

  /** More rows expire within the hour than fit in memory, and the first of them has been given. */
  @ParameterizedTest
  @ValueSource(strings = {"", "LIMIT 2300"})
  void aSpilledSortOutlastsAnExpiry(String limit) {
    addRowsAboutToExpire(10);
    String sql = "SELECT power FROM fleet ORDER BY farm, power " + limit;
    List<String> all = client.run(sql);
    Result result = client.start(sql);
    client.backend.rows.subList(2000, 2010).clear();

    assertThat(Client.rows(result)).hasSizeGreaterThan(2200).isEqualTo(all).doesNotHaveDuplicates();
  }

  @Test
  void aSpilledSortGivesNoRowTwiceThatIsCorrectedBeforeItExpires() {
    addRowsAboutToExpire(1);
    Result result = client.start("SELECT time, turbine FROM fleet ORDER BY farm, power");
    client.backend.rows.get(2000).set(3, 1000.5);

    assertThat(Client.rows(result)).hasSize(2060).doesNotHaveDuplicates();
  }

  @Test
  void aSpilledSortOutlastsTheExpiryOfManyRows() {
    addRowsAboutToExpire(10);
    assertSortOutlastsTheLossOf(2000, 2600);
  }

  @Test
  void aSpilledSortOutlastsTheExpiryOfAnyOtherRow() {
    assertSortOutlastsTheLossOf(0, 1);
  }

  private void assertSortOutlastsTheLossOf(int from, int to) {
    String sql = "SELECT power FROM fleet ORDER BY farm, power";
    List<String> before = client.run(sql);
    Result result = client.start(sql);
    client.backend.rows.subList(from, to).clear();

    List<String> given = Client.rows(result);
    assertThat(given).containsSubsequence(client.run(sql));
    assertThat(before).containsSubsequence(given);
  }

  private void addRowsAboutToExpire(int eachMinute) {
    int ttlMinutes = (int) Duration.ofNanos(client.backend.current.ttlNanos()).toMinutes();
    for (int row = 0; row < 60 * eachMinute; row++) {
      client.backend.add(ttlMinutes - 1 - row / eachMinute, "marge", "t" + row, row * 3 - 0.5);
    }
  }

  @Test
  void longListsAreNotDeep() {
    String values =
        IntStream.range(0, 5000).mapToObj(Integer::toString).collect(Collectors.joining(","));
    assertThat(client.run("SELECT count(*) FROM fleet WHERE power IN (" + values + ")"))
        .containsExactly("2000");
    assertThat(
            client.run(
                "SELECT count(*) FROM fleet WHERE power = " + values.replace(",", " OR power = ")))
        .containsExactly("2000");
  }

  @Test
  void streamingAndTopRowsHoldLittle() {
    assertThat(client.run("SELECT * FROM fleet")).hasSize(2000);
    assertThat(client.run("SELECT power FROM fleet ORDER BY power DESC LIMIT 2 OFFSET 1"))
        .containsExactly("1998", "1997");
  }

  @Test
  void aSubqueryThatStopsEarlyFreesWhatItHeld() {
    assertThat(
            client.run(
                """
                SELECT sum((SELECT 1 FROM generate_series(1, 200000) a JOIN generate_series(1, 20) b ON a % 20 = b
                            WHERE a + b > n LIMIT 1)) FROM generate_series(1, 40) n\
                """))
        .containsExactly("40");
  }

  @Test
  void aLargeResultLeavesInSlices() {
    Client roomy = new Client();
    for (int minute = 0; minute < 150_000; minute++) {
      roomy.backend.add(minute, "marge", "t01", (double) minute);
    }
    Result result = roomy.start("SELECT power, time FROM fleet ORDER BY time");
    assertThat(result.first().last()).isFalse();
    assertThat(
            Client.rows(result).stream()
                .map(row -> Integer.valueOf(row.substring(0, row.indexOf('|')))))
        .hasSize(150_000)
        .isSortedAccordingTo(Comparator.reverseOrder());
  }

  @Test
  void aWindowWorksOnAFewPartitionsAtATime() {
    Client tight = new Client(new SqlLimits(1 << 20, 32, 500_000, Duration.ofSeconds(60)));
    assertThat(
            tight.run(
                """
                SELECT count(*), count(step), min(step), max(step), max(place) FROM (
                  SELECT n - lag(n) OVER w AS step, row_number() OVER w AS place FROM generate_series(1, 100000) n
                  WINDOW w AS (PARTITION BY n % 100 ORDER BY n)) steps\
                """))
        .containsExactly("100000|99900|100|100|1000");
  }

  @Test
  void aLimitStopsTheScan() {
    assertThat(client.run("SELECT power FROM fleet LIMIT 150")).hasSize(150);
    assertThat(client.backend.scans).hasSize(2);
  }

  @Test
  void aSlowQueryIsStopped() {
    client.backend.nanosPerScan = Timestamps.SECOND;
    client.run("SET statement_timeout = 2500");
    assertThat(client.failure("SELECT power FROM fleet ORDER BY power LIMIT 1").code())
        .isEqualTo(ErrorCode.CANCELLED);
    assertThat(client.backend.scans).hasSize(3);
  }

  @Test
  void aCancelledQueryReadsNoFurther() {
    Result result = client.start("SELECT power FROM fleet");
    client.session.cancel();
    assertThatThrownBy(() -> Client.rows(result)).hasMessageContaining("user request");
    assertThat(client.run("SELECT count(*) FROM fleet")).containsExactly("2000");
  }
}
