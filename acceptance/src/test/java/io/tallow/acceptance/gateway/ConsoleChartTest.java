package io.tallow.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.check.cluster.ClusterShape;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A chart hides no outage and shows no false one, and can be refreshed, shared and saved. */
class ConsoleChartTest extends ConsoleOnCluster {
  private static final String LAST_HOUR =
      "SELECT time, v FROM stopped WHERE time > now() - INTERVAL '1 hour'";

  @BeforeAll
  void startAndFill(@TempDir Path folder) throws Exception {
    start(new ClusterShape(1, 1, 1, 1, 1), folder);
    root.execute(null, "CREATE DATABASE north WITH (regions = 1, ttl = '30d')");
    root.execute(null, "CREATE DATABASE south WITH (regions = 1)");
    root.execute("north", "CREATE TABLE stopped (time TIMESTAMP PRIMARY KEY, v FLOAT8)");
    root.execute(
        "north",
        "INSERT INTO stopped SELECT now() - n * INTERVAL '1 minute', n % 7 FROM generate_series(25, 45) AS n");
    root.execute("north", "CREATE TABLE older (LIKE stopped INCLUDING ALL)");
    root.execute("north", "INSERT INTO older SELECT * FROM stopped ORDER BY time LIMIT 10");
    root.execute("north", "CREATE VIEW last_hour AS " + LAST_HOUR);
    root.execute(
        "north",
        "CREATE MATERIALIZED VIEW minutes AS SELECT date_trunc('minute', time) AS minute, avg(v) AS v FROM stopped GROUP BY 1");
  }

  @BeforeEach
  void openTheEditor() {
    signIn(cluster.rootToken());
    page.open("SQL");
    page.choose("north");
  }

  @Test
  void theLastHourEndsNowAndNotAtItsLastRow() throws IOException {
    page.run(LAST_HOUR);
    page.awaitText("#chart-remark", "No data in the last");
    assertThat(minutesShown()).isEqualTo(60L);
    page.screenshot("outage");

    page.run("SELECT time, v AS ever FROM stopped");
    page.awaitText("#chart", "ever");
    assertThat(minutesShown()).isEqualTo(20L);
  }

  @Test
  void oneNullIsAGapButASparseFieldHasNone() {
    page.run(
        "SELECT to_timestamp(n), nullif(n, 3) AS one, nullif(n % 2, 0) AS sparse FROM generate_series(1, 7) AS n");
    page.awaitText("#chart", "sparse");
    assertThat(
            page.script(
                "return chart.plot.data.slice(1).map(line => line.filter(y => y === null).length).join()"))
        .isEqualTo("1,0");
  }

  @Test
  void hoveringKeepsEveryDigit() {
    page.run("SELECT to_timestamp(n), 9007199254740992 + n AS big FROM generate_series(1, 3) AS n");
    page.awaitText("#chart", "big");
    page.script("chart.plot.setCursor({left: 1, top: 10})");
    page.awaitText("#chart", "9007199254740993");
  }

  @Test
  void aCutResultHasNoChartAndIsSavedWhole() throws IOException {
    page.run("SELECT to_timestamp(n), n, repeat('x', 1000) FROM generate_series(1, 20000) AS n");
    page.awaitText("#chart-remark", "No chart: some rows are missing");

    page.find("#save-csv").click();
    Path file = page.downloads().resolve("north.csv");
    page.await("the file", () -> Files.exists(file) && Files.size(file) > 0);
    assertThat(Files.readAllLines(file)).hasSize(20_001);
  }

  @Test
  void aRefreshShowsNewRowsAndTurnsGreyWhenItFails() throws IOException {
    root.store("north", "live v=1");
    page.run("SELECT time, v FROM live");
    page.awaitText("#outcome", "1 row");
    page.find("#period option[value='5']").click();
    root.store("north", "live v=2");
    skipTenSeconds();
    page.awaitText("#outcome", "2 rows");

    root.execute("north", "DROP TABLE live");
    skipTenSeconds();
    page.awaitText("#outcome.bad", "live");
    assertThat(page.count("#chart-card.stale canvas")).isOne();
  }

  @Test
  void aLinkOutlastsSigningInAndRunsNothingByItself() {
    page.paste(LAST_HOUR);
    page.find("#period option[value='30']").click();
    page.find("#share").click();
    String link = String.valueOf(page.find("#link").getDomProperty("value"));
    assertThat(link).doesNotContain(cluster.rootToken());
    page.find("#sign-out").click();

    page.script("location.href = arguments[0]", link);
    page.reload();
    page.enterToken(cluster.rootToken());

    page.awaitText("#database", "south");
    assertThat(page.script("return [database.value, period.value, statement.value].join()"))
        .isEqualTo("north,30," + LAST_HOUR);
    assertThat(page.text("#outcome")).contains("Ctrl+Enter");
  }

  @Test
  void onlyTheSelectedStatementOfAScriptRuns() {
    page.paste("SELECT 'first'; SELECT 'second'");
    page.script("statement.setSelectionRange(16, 31)");
    page.find("#run").click();
    page.awaitText("#result", "second");
  }

  @Test
  void aTokenInCurlyQuotesIsNotBlamedOnTheGateway() {
    signIn("\u201C" + cluster.rootToken() + "\u201D");
    page.awaitText("#problem", "curly quotes");
  }

  @Test
  void nodesThatALeaderHasNotYetHeardAreNotCalledDown() {
    page.script(
        """
        const real = fetch;
        window.fetch = async (path, options) => {
          const reply = await real(path, options);
          return options.body?.includes('system.nodes')
              ? new Response((await reply.text()).replaceAll('"up"', '"catching_up"')) : reply;
        };\
        """);
    page.open("Overview");
    page.awaitText("#summary", "not yet confirmed");
  }

  private void skipTenSeconds() {
    page.script(
        "const now = performance.now.bind(performance); performance.now = () => now() + 10000");
  }

  @Test
  void theLastHourOfAGroupedSubqueryEndsNowOrSaysThatItDoesNot() {
    page.run(
        "SELECT * FROM (SELECT date_bin(INTERVAL '1 minute', time) AS minute, avg(v) FROM stopped GROUP BY 1) m WHERE minute > now() - INTERVAL '1 hour'");
    page.await(
        "a remark",
        () ->
            page.text("#chart-remark")
                .matches("No data in the last 2.*|The chart ends at its last row.*"));
  }

  @Test
  void aChartOfLocalTimesSaysThatItEndsAtItsLastRow() {
    page.run(
        "SELECT time AT TIME ZONE 'Asia/Tokyo', v FROM stopped WHERE time > now() - INTERVAL '1 hour'");
    page.awaitText("#chart-remark", "ends at its last row");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT time, v FROM stopped WHERE %1$s ORDER BY time LIMIT 5",
        "SELECT time, b.v FROM (SELECT time FROM stopped WHERE %1$s ORDER BY time LIMIT 5) a JOIN (SELECT * FROM stopped WHERE %1$s) b USING (time)",
        "SELECT time, v FROM (SELECT *, row_number() OVER (ORDER BY time) AS n FROM stopped WHERE %1$s) a WHERE n <= 5"
      })
  void rowsThatALimitCutsOffAreNoOutage(String query) {
    page.run(query.formatted("time > now() - INTERVAL '1 hour'"));
    page.awaitText("#chart-remark", "ends at its last row");
    assertThat(page.text("#chart-remark")).doesNotContain("No data");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM last_hour",
        "SELECT v, time, time - INTERVAL '10 minutes' AS start FROM last_hour ORDER BY v",
        "SELECT time, v - lag(v) OVER (ORDER BY time) FROM last_hour",
        "SELECT time, n FROM last_hour JOIN generate_series(0, 6) AS n ON n = v",
        "SELECT date_trunc('minute', time, 'Europe/Oslo'), avg(v) FROM last_hour GROUP BY 1",
        "SELECT * FROM minutes WHERE minute > now() - INTERVAL '1 hour'"
      })
  void anOutageShowsBehindAView(String query) {
    page.run(query);
    page.awaitText("#outcome", " rows in ");
    assertThat(page.text("#chart-remark")).contains("No data in the last");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT time - INTERVAL '10 minutes', v FROM stopped WHERE %1$s",
        "SELECT time - INTERVAL '10 minutes', avg(v) FROM stopped WHERE %1$s GROUP BY 1",
        "SELECT time, v FROM stopped WHERE %1$s UNION ALL SELECT time - INTERVAL '90 seconds', v FROM stopped WHERE %1$s"
      })
  void shiftedTimesAreNoOutage(String query) {
    page.run(query.formatted("time > now() - INTERVAL '1 hour'"));
    page.await("a remark", () -> !page.text("#chart-remark").isEmpty());
    assertThat(page.text("#chart-remark"))
        .contains("ends at its last row")
        .doesNotContain("No data");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT time - INTERVAL '10 minutes', 'other', v FROM stopped WHERE %1$s",
        "SELECT time, 'other', v FROM stopped WHERE %1$s AND time < now() - INTERVAL '35 minutes'",
        "(SELECT time, 'other', v FROM stopped WHERE %1$s ORDER BY time LIMIT 5)"
      })
  void norIsALineOfOtherTimesBesideAnother(String branch) {
    shiftedTimesAreNoOutage("SELECT time, 'now', v FROM stopped WHERE %1$s UNION ALL " + branch);
  }

  @ParameterizedTest
  @ValueSource(strings = {"true", "time > now() - INTERVAL '1 hour'"})
  void aLineThatStopsInAUnionOfTheSameTimesIsAnOutage(String range) {
    page.run(
        "SELECT time, 'all', v FROM stopped WHERE %1$s UNION ALL SELECT time, 'old', v FROM older WHERE %1$s"
            .formatted(range));
    page.awaitText("#chart-remark", "No data in the last");
  }

  private Object minutesShown() {
    return page.script(
        "const {min, max} = chart.plot.scales.x; return Math.round((max - min) / 60)");
  }
}
