package io.tallow.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.check.cluster.ClusterShape;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.Keys;

/** The editor's results are exact, and are those of the statement that they stand under. */
class ConsoleEditorTest extends ConsoleOnCluster {
  private static final String SLOW = "SELECT 'tardy' AS answer";
  private static final String CHANGE = "INSERT INTO copies SELECT time, v FROM masts -- tardy";

  @BeforeAll
  void startAndFill(@TempDir Path folder) throws Exception {
    start(new ClusterShape(1, 1, 1, 1, 1), folder);
    root.execute(null, "CREATE DATABASE north WITH (regions = 1)");
    root.store("north", "masts v=7.5\ncopies v=1");
  }

  @BeforeEach
  void openTheEditor() {
    signIn(cluster.rootToken());
    page.open("SQL");
    page.awaitText("#database", "north");
    page.holdReplies("tardy");
  }

  @Test
  void aLinkToAnotherDatabaseShowsNoResultOfThisOne() throws Exception {
    root.execute(null, "CREATE DATABASE south WITH (regions = 1)");
    try {
      page.run("SELECT v FROM masts");
      page.awaitText("#result", "7.5");
      page.script("location.hash = '#sql?db=south&q=SELECT+v+FROM+masts&refresh=5'");
      page.await("the result to go", () -> !page.text("#result").contains("7.5"));
    } finally {
      root.execute(null, "DROP DATABASE south");
    }
  }

  @Test
  void aCancelIsNoQueryToRunAgain() {
    page.run("SELECT pg_cancel_backend(1)");
    page.awaitText("#result", "false");
    assertThat(page.find("#save-csv").isEnabled()).isFalse();
  }

  @Test
  void aMaterializedViewShowsItsTtlAndCallsNoTimeAField() throws Exception {
    root.execute(
        "north",
        "CREATE MATERIALIZED VIEW hours WITH (ttl = '9 days') AS SELECT date_trunc('hour', time), max(v) FROM masts GROUP BY 1");
    page.open("Tables");
    page.press("tables", "hours");
    page.awaitText("#table", "kept for 9");
    assertThat(page.text("#table")).contains("materialized").doesNotContain("field");
  }

  @Test
  void aStatementTypedOverARunningOneRunsInATabOfItsOwn() {
    page.run(SLOW);
    page.type("#statement", "SELECT 'prompt' AS answer" + Keys.chord(Keys.CONTROL, Keys.ENTER));
    page.awaitText("#result", "prompt");

    page.releaseReplies();
    page.find("#drafts .tab").click();
    page.awaitText("#result", "tardy");
    assertThat(page.find("#statement").getDomProperty("value")).isEqualTo(SLOW);
  }

  @Test
  void aProposedQueryLeavesAClearedTabToItsStatement() {
    page.run(SLOW);
    page.overwrite("");
    page.open("Tables");
    page.press("tables", "masts");
    page.press("table", "Show some rows");

    page.awaitText("#result", "7.5");
    assertThat(page.count("#drafts .tab")).isEqualTo(2);
  }

  @Test
  void aResultNamesItsStatementOnceTheEditorHoldsAnother() {
    page.run(SLOW);
    page.overwrite("SELECT 'never run'");
    page.releaseReplies();
    page.awaitText("#result", "tardy");
    assertThat(page.text("#sql-view")).contains("earlier statement\n" + SLOW);

    page.overwrite(SLOW);
    assertThat(page.text("#sql-view")).doesNotContain("earlier statement");
  }

  /** A browser does so when a reused connection closes before the reply. */
  @Test
  void anInsertThatTheBrowserSendsTwiceRunsOnce() throws IOException {
    root.store("north", "counters n=1i 1");
    page.script(
        """
        const real = fetch;
        window.fetch = (...call) => real(...call).then(() => real(...call));\
        """);

    page.run("INSERT INTO counters (time, n) SELECT time, n + 1 FROM counters");

    page.awaitText("#outcome", "INSERT 0 1");
    assertThat(root.execute("north", "SELECT n FROM counters").integer(0, 0)).isEqualTo(2);
  }

  @Test
  void anUpdateAfterWithThatTheBrowserSendsTwiceRunsOnce() throws IOException {
    root.store("north", "halves n=800i 1");
    page.script(
        """
        const real = fetch;
        window.fetch = (...call) => real(...call).then(() => real(...call));\
        """);

    page.run("WITH w AS (SELECT 2 AS d) UPDATE halves SET n = n / (SELECT d FROM w)");

    page.awaitText("#outcome", "UPDATE 1");
    assertThat(root.execute("north", "SELECT n FROM halves").integer(0, 0)).isEqualTo(400);
  }

  @Test
  void aChangeThatSucceedsIsNoError() throws Exception {
    root.execute(null, "CREATE DATABASE calm WITH (regions = 1)");
    try {
      page.awaitText("#database", "calm");
      page.choose("calm");
      page.run("CREATE TABLE notes (id TEXT PRIMARY KEY)");
      page.awaitText("#outcome", "CREATE TABLE");
      page.run("INSERT INTO notes VALUES ('a')");
      page.awaitText("#outcome", "INSERT 0 1");

      String load = "SELECT %s FROM system.tenants WHERE database = 'calm'";
      page.await(
          "the insert to be counted",
          () -> root.execute(null, load.formatted("1") + " AND write_p99_ms > 0").size() == 1);
      assertThat(root.execute(null, load.formatted("errors_per_second > 0")).rows())
          .hasToString("[[false]]");
    } finally {
      page.choose("north");
      root.execute(null, "DROP DATABASE calm");
    }
  }

  @Test
  void aChangeThatWasNeverSentSaysSo() {
    page.script(
        """
        const real = fetch;
        window.fetch = (path, options) =>
            options.body?.includes('tardy') ? Promise.reject(new TypeError('Failed to fetch')) : real(path, options);\
        """);

    page.run(CHANGE);

    page.awaitText("#outcome.bad", "the gateway does not answer");
    assertThat(page.text("#outcome")).contains("no change was sent");
  }

  @Test
  void aRepeatThatIsRefusedForItsFirstTryHasAnUnknownOutcome() {
    page.script(
        """
        const [real, refusal] = [fetch, '{"error": "the first try is running", "code": "40003"}'];
        window.fetch = async (path, options) =>
            path.startsWith('sql?') && options.body?.includes('tardy') ? new Response(refusal, {status: 409}) : real(path, options);\
        """);

    page.run(CHANGE);

    page.awaitText("#outcome.busy", "the outcome is unknown");
  }

  @Test
  void aSchemaChangeIsNotRepeatedAfterASleepThatItsKeyMayNotHaveOutlasted() throws IOException {
    root.store("north", "sleepers v=1");
    page.script(
        """
        const [real, now] = [fetch, Date.now];
        window.tries = 0;
        window.fetch = async (path, options) => {
          if (!path.startsWith('sql?') || !options.body?.startsWith('TRUNCATE') || ++tries > 1) return real(path, options);
          setTimeout(() => { Date.now = () => now() + 20 * 60e3; });
          throw new TypeError('Failed to fetch');
        };\
        """);

    page.run("TRUNCATE sleepers");

    page.awaitText("#outcome.busy", "the outcome is unknown");
    assertThat(page.script("return tries")).as("the second is refused").isEqualTo(2L);
    assertThat(root.execute("north", "SELECT v FROM sleepers").size()).isOne();
  }

  @Test
  void numbersKeepEveryDigit() {
    page.run(
        "SELECT 12345678901234567.891 AS a, 1.50 AS b, -9007199254740993 AS c, 2::float8 AS d,"
            + " '-0'::float8 AS e, ARRAY[0.12345678901234567891, NULL] AS f, '\"1.0\\' AS g");
    page.awaitText("#outcome", "1 row");
    assertThat(page.text("#result tbody"))
        .isEqualTo(
            "12345678901234567.891 1.50 -9007199254740993 2 -0 [0.12345678901234567891,null] \"1.0\\");
  }

  @Test
  void aTimeToLiveIsNotRounded() throws IOException {
    root.execute(
        "north",
        "CREATE TABLE kept (time TIMESTAMP, v BIGINT, PRIMARY KEY (time)) WITH (ttl = '1234d')");
    page.open("Tables");
    page.press("tables", "kept");
    page.awaitText("#table", "kept for");
    assertThat(page.text("#table")).contains("kept for 1,234 d");
  }

  @Test
  void closingATabOrSigningOutAsksWhileAChangeRuns() {
    page.overwrite("SELECT 1");
    page.press("drafts", "New tab");
    page.run(CHANGE);
    page.awaitHeldReplies(1);

    page.press("drafts", "Close tab");
    assertThat(page.question().getText()).contains("half-way");
    page.question().dismiss();
    page.find("#sign-out").click();
    page.question().dismiss();

    page.releaseReplies();
    page.awaitText("#outcome", "INSERT");
    page.press("drafts", "Close tab");
    assertThat(page.count("#drafts .tab")).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "/* /* nested */ SELECT */ "})
  void aChangeThatAReloadCutOffIsCalledUnknown(String comment) {
    page.run(comment + CHANGE);
    page.awaitHeldReplies(1);
    assertThat(page.script("return dispatchEvent(new Event('beforeunload', {cancelable: true}))"))
        .as("the page may be left unasked")
        .isEqualTo(false);

    page.reload();
    page.awaitText("#outcome.busy", "Database north: the outcome is unknown");
    assertThat(page.text("#outcome")).contains("half-way");

    page.run(CHANGE);
    page.awaitText("#outcome", "INSERT");
    page.reload();
    page.awaitText("#outcome", "Ctrl+Enter");
  }

  @Test
  void statementsLeaveTheViewsSomeOfTheBrowsersConnections() {
    for (int tab = 1; tab <= 4; tab++) {
      page.run(SLOW);
      page.press("drafts", "New tab");
    }
    page.run(SLOW);
    page.awaitText("#outcome.bad", "not run, since 4 statements run");

    page.releaseReplies();
    page.find("#drafts .tab").click();
    page.awaitText("#result", "tardy");
    page.find("#drafts .tab:nth-child(5)").click();
    page.run(SLOW);
    page.awaitText("#result", "tardy");
  }

  @Test
  void aLargeChartIsThinnedAndKeepsItsPeaksAndOutages() throws IOException {
    root.store(
        "north",
        IntStream.range(0, 20_000)
            .filter(second -> second < 5000 || second > 6000)
            .mapToObj(second ->
                "dense v=%d %d000000000".formatted(second == 12_345 ? 99 : second % 7, second))
            .collect(Collectors.joining("\n")));
    page.script(
        "const {parse} = Date; window.parsed = 0; Date.parse = (text) => (parsed++, parse(text))");

    page.run("SELECT time" + ", v".repeat(24) + " FROM dense");
    page.awaitText("#chart", "v");

    assertThat(page.script("return parsed")).as("times read").isEqualTo(18_999L);
    assertThat((Long) page.script("return chart.plot.data[0].length")).isLessThan(5000);
    assertThat(page.script("return Math.max(...chart.plot.data[24])")).isEqualTo(99L);
    assertThat(page.script("return chart.plot.data[24].filter(y => y === null).length"))
        .isEqualTo(1L);
    assertThat(page.text("#chart-remark")).contains("only their highs, lows");
  }
}
