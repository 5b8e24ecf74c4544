package io.tallow.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.client.Parallel;
import io.tallow.client.Reply;
import io.tallow.client.Sql;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What users do in the console while the cluster is well. */
class ConsoleTest extends ConsoleOnCluster {
  private static final String MARKUP = "<img src=x onerror=window.hacked=1>";

  /** It would run for the better part of a minute. */
  private static final String SLOW =
      IntStream.range(0, 5000)
          .mapToObj(i -> "sin(v * " + i + ") > 2")
          .collect(
              Collectors.joining(
                  " OR ", "SELECT count(*) /* " + MARKUP + " */ FROM big WHERE ", ""));

  private static final String SLOW_ONES =
      "SELECT id FROM system.queries WHERE statement LIKE 'SELECT count%'";

  @Test
  void listsATenantsOwnAlarmsWhichOutliveTheirAuthorsToken() throws IOException {
    for (String database : List.of("watched", "unseen")) {
      root.execute(null, "CREATE DATABASE " + database);
      root.store(database, "t,farm=" + MARKUP.replace(" ", "\\ ").replace("=", "\\=") + " oil=90");
      cluster
          .client(cluster.createToken("author-" + database, database, "admin"))
          .execute(database, "CREATE ALERT hot EVERY '1 second' AS SELECT farm, oil FROM t");
    }
    root.post("/admin/tokens/drop?name=author-watched", new byte[0]).orThrow();
    String reader = cluster.createToken("watcher", "watched", "read");
    assertThat(cluster.client(reader).sql("watched", "DROP ALERT hot").status()).isEqualTo(403);
    assertThat(cluster.client(reader).sql("watched", "SHOW ALERTS FROM unseen").status())
        .isEqualTo(403);
    root.store("watched", "t,farm=later oil=91");

    signIn(reader);
    page.open("Alerts");
    page.awaitText("#alerts", "farm=" + MARKUP);
    page.awaitText("#alerts", "farm=later");
    assertThat(page.text("#alerts"))
        .contains("firing", "oil=90", "--alertmanager")
        .doesNotContain("unseen");
    root.execute(null, "DROP DATABASE unseen");
    root.execute("watched", "DROP ALERT hot");
    page.awaitText("#alerts", "No alarm");
    root.execute(null, "DROP DATABASE watched");
  }

  @Test
  void saysWhichAlertsWatchNothingAndShowsKeysOnAPhone() throws IOException {
    root.execute(null, "CREATE DATABASE quiet");
    root.store("quiet", "t,farm=marge,turbine=t01 oil=90\nother oil=1");
    root.execute("quiet", "CREATE VIEW v AS SELECT farm, turbine, oil FROM t");
    root.execute("quiet", "CREATE ALERT overheated EVERY '1 second' AS SELECT * FROM v");
    root.execute("quiet", "CREATE ALERT resting EVERY '1 second' AS SELECT oil AS t FROM other");
    root.execute("quiet", "ALTER ALERT resting PAUSE");
    signIn(cluster.createToken("quiet-admin", "quiet", "admin"));
    page.open("Alerts");
    page.awaitText("#alerts", "paused");
    page.awaitText("#alerts", "farm=marge");
    assertThat(page.text("#alerts-view")).doesNotContain("Recovery");
    page.setWidth(375);
    try {
      page.screenshot("alerts-on-a-phone");
      assertThat(
              page.script(
                  """
                  const key = [...document.querySelectorAll("#alerts td")].find((cell) => cell.textContent.includes("farm="));
                  return key.getBoundingClientRect().right <= document.documentElement.clientWidth;\
                  """))
          .isEqualTo(true);
    } finally {
      page.setWidth(0);
    }

    page.open("SQL");
    page.run("DROP TABLE t CASCADE");
    page.awaitText("#outcome", "now fail: overheated.");
    root.execute(null, "DROP DATABASE quiet");
  }

  @Test
  void theHistoryOfAlarmsIsNoTraffic() throws IOException {
    root.execute(null, "CREATE DATABASE idle");
    TallowClient tenant = cluster.client(cluster.createToken("idler", "idle", "admin"));
    tenant.execute("idle", "CREATE ALERT always EVERY '1 hour' AS SELECT 1 AS n");
    page.await(
        "the history",
        () ->
            tenant.sql("idle", "SELECT state FROM tallow_alert_history").text().contains("firing"));
    // The listing shows a period once it is over.
    String shown = tenant.execute("idle", "SELECT now()::text").text(0, 0);
    String later = "SELECT 1 FROM system.traffic WHERE time > '" + shown + "'";
    page.await("the next period", () -> tenant.execute("idle", later).size() > 0);
    assertThat(
            tenant
                .execute("idle", "SELECT 1 FROM system.traffic WHERE samples_per_second > 0")
                .size())
        .isZero();
    root.execute(null, "DROP DATABASE idle");
  }

  @BeforeAll
  void startAndFill(@TempDir Path folder) throws Exception {
    start(new ClusterShape(1, 1, 1, 1, 1), folder);
    root.execute(null, "CREATE DATABASE north");
    root.execute(null, "CREATE DATABASE south");
    root.store("north", lastHourOfTurbines());
    root.store("north", "turbines,farm=marge,turbine=t01 power=1 4102444800000000000");
    root.store("north", "masts,farm=marge wind=7.5\nalarms,farm=marge code=17i");
    root.execute(null, "CREATE DATABASE large WITH (regions = 1)");
    root.store(
        "large",
        IntStream.range(0, 300_000)
            .mapToObj(i -> "big v=" + i + "i " + i)
            .collect(Collectors.joining("\n")));
  }

  @Test
  void showsWhatAStuckProcedureWaitsFor() throws IOException {
    root.post("/admin/steps/hold?step=commit&db=north", new byte[0]).orThrow();
    for (String column : List.of("first", "second")) {
      Thread.startVirtualThread(
          () -> alterIgnoringTheReply("ALTER TABLE masts ADD COLUMN " + column + " BIGINT"));
    }
    signIn(cluster.rootToken());
    page.open("Procedures");

    page.awaitText("#procedures-view", "Lock waits");
    page.awaitText("#procedures-view", "table/north.masts");
    page.awaitText("#procedures-view", "queued");
    page.screenshot("procedures");
    root.post("/admin/steps/release?step=commit&db=north", new byte[0]).orThrow();
    page.await("the queue to empty", () -> !page.text("#procedures-view").contains("queued"));
  }

  @Test
  void chartsTheLastHourOfATable() throws IOException {
    signIn(cluster.createToken("operator", "north", "read"));
    page.open("Tables");
    page.awaitText("#tables-view", "turbines");
    assertThat(page.text("#database")).isEqualTo("north");

    page.press("tables", "turbines");
    page.awaitText("#tables-view", "double precision");
    page.press("table", "Query the last hour");
    page.awaitText("#chart", "power");
    page.awaitText("#outcome", "Database north: ");
    assertThat(page.text("#result")).doesNotContain("2100-");

    page.run(
        "SELECT time, turbine, power FROM turbines WHERE time <= now() ORDER BY time DESC, turbine");
    page.awaitText("#outcome", "1,440 rows");
    page.awaitText("#chart", "t04 power");
    assertThat(page.find("#chart canvas").isDisplayed()).isTrue();
    page.screenshot("sql");

    page.run("DROP TABLE turbines");
    page.awaitText("#outcome", "may not");
    assertThat(
            page.script("return performance.getEntriesByType('resource').map(each => each.name)"))
        .asInstanceOf(InstanceOfAssertFactories.list(String.class))
        .allMatch(url -> url.startsWith(root.url().toString()));
  }

  @Test
  void namesAndValuesStayText() throws IOException {
    String name = Sql.name(MARKUP);
    root.execute(
        "south",
        "CREATE TABLE %s (time TIMESTAMP, t TEXT, %s BIGINT, PRIMARY KEY (t, time)) WITH (regions = 1)"
            .formatted(name, name));
    root.execute(
        "south",
        "INSERT INTO %s VALUES (now(), '%s', 9007199254740993), ('2020-01-01', '%s', 1)"
            .formatted(name, MARKUP, MARKUP));
    signIn(cluster.createToken("tenant", "south", "admin"));
    page.open("Procedures");
    page.awaitText("#procedures", MARKUP);
    page.open("Tables");
    page.press("tables", MARKUP);
    page.awaitText("#table td", "time");
    assertThat(page.text("#table")).contains(MARKUP + " bigint");
    openEditor("south");

    page.run("SELECT * FROM " + name);
    page.awaitText("#result", MARKUP + " 9007199254740993");
    page.awaitText("#chart", MARKUP + " " + MARKUP);
    assertThat(page.count("main img")).isZero();
    assertThat(page.script("return window.hacked")).isNull();
    root.execute("south", "DROP TABLE " + name);
  }

  @Test
  void aWrongTokenShowsNothing() throws IOException {
    signIn("tallow_guessed");

    page.awaitText("#problem", "not valid");
    assertThat(page.text("main")).doesNotContain("storage", "north").contains("Sign in");
  }

  @Test
  void staysWithTheChosenDatabaseAndNamesIt() throws IOException {
    root.execute(null, "CREATE DATABASE west WITH (regions = 1)");
    root.store("west", "alarms code=1i");
    signIn(cluster.rootToken());
    openEditor("west");
    page.run("TRUNCATE alarms");
    page.awaitText("#outcome", "No database: ");

    page.find("#database option[value=west]").click();
    page.reload();
    page.run("TRUNCATE alarms");
    page.awaitText("#outcome", "Database west: TRUNCATE");
    assertThat(root.execute("west", "SELECT * FROM alarms").size()).isZero();

    root.execute(null, "DROP DATABASE west");
    page.reload();
    page.awaitText("#database", "west (not available)");
    page.run("TRUNCATE alarms");
    page.await("a refusal", () -> page.count("#outcome.bad") > 0);
    assertThat(page.text("#outcome")).startsWith("Database west: ");
    assertThat(root.execute("north", "SELECT * FROM alarms").size()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void forgetsATenantWhoLeaves(boolean revoked) throws IOException {
    signIn(cluster.createToken(revoked ? "expelled" : "leaver", "north", "read"));
    page.open("Tables");
    page.awaitText("#tables-view", "masts");
    openEditor("north");
    page.run("SELECT time, farm, wind FROM masts");
    page.awaitText("#result", "marge");

    if (revoked) {
      root.post("/admin/tokens/drop?name=expelled", new byte[0]).orThrow();
      page.await(
          "the refusal",
          () -> {
            page.script("document.getElementById('run').click()");
            return page.text("#problem").contains("not valid");
          });
    } else {
      page.find("#sign-out").click();
    }
    page.awaitText("#sign-in", "Token");
    assertThat(allThatTheTabHolds()).doesNotContain("north", "marge", "masts", "tallow_");

    String next = cluster.createToken("next" + revoked, "south", "read");
    page.enterToken(next);
    page.awaitText("#database", "south");
    assertThat(allThatTheTabHolds().replace(next, "")).doesNotContain("north", "marge", "masts");
  }

  @Test
  void aReplyAfterSigningOutIsNotShown() throws IOException {
    signIn(cluster.createToken("hasty", "north", "read"));
    openEditor("north");
    page.find("#statement").sendKeys("SELECT farm FROM masts");
    page.script(
        "document.getElementById('run').click(); document.getElementById('sign-out').click()");
    page.enterToken(cluster.createToken("slow", "south", "read"));
    page.awaitText("#database", "south");
    assertThat(allThatTheTabHolds()).doesNotContain("marge", "Database north");
  }

  @Test
  void offersADatabaseThatWasJustMade() throws IOException {
    signIn(cluster.rootToken());
    openEditor("north");
    page.run("CREATE DATABASE typed");
    page.choose("typed");
    root.execute(null, "CREATE DATABASE elsewhere");
    page.awaitText("#database", "elsewhere");
    assertThat(page.find("#database").getDomProperty("value")).isEqualTo("typed");
  }

  @Test
  void showsAnErrorInTheMiddleOfALargeResult() throws IOException {
    openLarge();
    page.run("SELECT time, 1 / (v - 299999) AS quotient, '\"],[' AS bait FROM big");
    page.awaitText("#outcome.bad", "division by zero");
    assertThat(page.text("#outcome")).containsPattern("failed after [0-9,]{6,} rows");
    assertThat(page.text("#result")).contains("\"],[");
  }

  @Test
  void showsTheStartOfAResultThatIsTooLarge() throws IOException {
    openLarge();
    page.run("SELECT v, repeat('\"],[\\', 100) AS bait FROM big");
    page.awaitText("#outcome.busy", "only the first");
    page.press("result", "Next");
    page.awaitText("#result .pager", "101 to 200 of");
  }

  @Test
  void cancelsAQueryFromTheEditor() throws IOException {
    openLarge();
    page.run(SLOW);
    page.await("the query", () -> root.execute(null, SLOW_ONES).size() == 1);
    page.find("#cancel").click();
    page.awaitText("#outcome", "cancelled");
    page.await("the query's end", () -> root.execute(null, SLOW_ONES).size() == 0);
  }

  @Test
  void listsARunningQueryAndCancelsIt() throws IOException {
    TallowClient reader = cluster.client(cluster.createToken("analyst", "large", "read"));
    Future<Reply> query = Parallel.start(() -> reader.sql("large", SLOW));
    signIn(cluster.createToken("bystander", "north", "admin"));
    page.await("the query", () -> root.execute(null, SLOW_ONES).size() == 1);
    page.open("Queries");
    page.awaitText("#queries", "No statement is running");

    signIn(cluster.createToken("keeper", "large", "admin"));
    page.open("Queries");
    page.awaitText("#queries", "analyst");
    assertThat(page.text("#queries")).contains(MARKUP).doesNotContain("system.");
    page.screenshot("queries");
    page.press("queries", "Cancel");

    assertThat(Parallel.join(query).code()).isEqualTo("57014");
    page.awaitText("#cancelled", "was cancelled");
    page.awaitText("#queries", "No statement is running");
  }

  @Test
  void longNamesFitAndARefreshKeepsTheReadersPlace() throws IOException {
    String name = "n".repeat(200);
    root.execute(null, "CREATE DATABASE " + name + " WITH (regions = 1)");
    root.store(name, name + " " + name + "=1");
    signIn(cluster.rootToken());
    page.open("Tables");
    page.choose(name);
    page.press("tables", name);
    try {
      for (int width : List.of(0, 390)) {
        page.setWidth(width);
        for (List<String> view :
            List.of(
                List.of("Overview", "#hosts", "storage-1"),
                    List.of("Failovers", "#failovers", "No failover"),
                List.of("Tenants", "#tenants", name), List.of("Tables", "#table", name),
                List.of("SQL", "#database", name), List.of("Procedures", "#procedures", name))) {
          page.open(view.get(0));
          page.awaitText(view.get(1), view.get(2));
          page.screenshot(view.get(0) + "-" + width);
          page.await(view.get(0) + " to fit", () -> fits("html"));
          assertThat(width > 0 || fits(".scroller")).as(view.get(0)).isTrue();
        }
      }
      page.script(
          """
          const scroller = [...document.querySelectorAll('#procedures .scroller')].pop();
          scroller.scrollLeft = 120;
          getSelection().selectAllChildren(scroller.querySelector('td.text'));\
          """);
      String selection = "return String(getSelection())";
      Object selected = page.script(selection);
      root.execute(null, "DROP DATABASE " + name);
      page.awaitText("#procedures tbody tr", "drop_database");

      assertThat(page.script(selection)).isEqualTo(selected).isNotEqualTo("");
      assertThat(
              page.script(
                  "return [...document.querySelectorAll('#procedures .scroller')].pop().scrollLeft"))
          .isEqualTo(120L);
    } finally {
      page.setWidth(0);
    }
  }

  @Test
  void findsOneTableAmongManyAndQueriesAllItsFields() throws IOException {
    root.execute(null, "CREATE DATABASE many WITH (regions = 1)");
    for (int table = 0; table < 60; table++) {
      root.store("many", "table" + table + " a=1,b=2,c=3i,d=4u,e=5,word=\"on\",flag=t");
    }
    signIn(cluster.rootToken());
    page.open("SQL");
    page.choose("many");
    page.paste("SELECT 'my draft'");
    page.open("Tables");
    page.awaitText("#tables", "1 to 25 of 60");
    page.type("#tables-filter", "TABLE57");
    page.await("the filter", () -> page.count("#tables tbody tr") == 1);
    page.press("tables", "table57");
    page.script("scrollTo(0, document.body.scrollHeight)");
    page.press("table", "Query the last hour");

    page.awaitText("#result", "time a b c d e count of word count of flag");
    assertThat(page.script("return scrollY")).isEqualTo(0L);
    page.find("#drafts .tab").click();
    assertThat(page.find("#statement").getDomProperty("value")).isEqualTo("SELECT 'my draft'");

    page.open("Procedures");
    page.type("#procedures-filter", "many.table");
    page.awaitText("#procedures tbody tr", "many.table59");
    page.press("procedures", "Next");
    page.awaitText("#procedures tbody tr", "many.table34");
    page.type("#procedures-filter", "many.table7");
    page.await("the filter", () -> page.count("#procedures tbody tr") == 1);
  }

  @Test
  void aChartLeavesAnOutageOpenAndLabelsItsAxisRightly() throws IOException {
    root.store(
        "south",
        IntStream.of(0, 10, 20, 30, 500, 1000, 1010, 1020)
            .mapToObj(second ->
                "meter big=%de5,tiny=%de-7 %d000000000"
                    .formatted(1000 + second, 1000 + second, 1_700_000_000 + second))
            .collect(Collectors.joining("\n")));
    signIn(cluster.createToken("charts", "south", "read"));
    openEditor("south");

    page.run("SELECT time, big FROM meter");
    page.awaitText("#chart", "big");
    assertThat(page.script("return chart.plot.data[1].map(y => y === null ? ' ' : '-').join('')"))
        .isEqualTo("---- - ---");
    assertThat(axisLabels()).contains("100M", "200M");
    page.screenshot("gap");

    page.run("SELECT time, tiny FROM meter");
    page.awaitText("#chart", "tiny");
    assertThat(axisLabels())
        .contains("0.0001", "0.0002")
        .doesNotHaveDuplicates()
        .doesNotContain("0");

    page.run("SELECT time, 1e12 + big / 1e8 AS near FROM meter");
    page.awaitText("#chart", "near");
    assertThat(axisLabels()).doesNotHaveDuplicates();
    assertThat(
            page.script(
                "return chart.plot.bbox.left / devicePixelRatio > 5 * chart.plot.axes[1]._values[1].length"))
        .isEqualTo(true);
  }

  @Test
  void anOutageStaysOpenBesideALineThatGoesOn() throws IOException {
    root.store(
        "south",
        IntStream.range(0, 120)
            .filter(i -> i % 2 == 0 || (i > 20 && i < 30) || (i > 70 && i < 80))
            .mapToObj(i ->
                "pair,farm=%s v=%d %d000000000"
                    .formatted(i % 2 == 0 ? "a" : "b", i, 1_700_000_000 + 60 * i))
            .collect(Collectors.joining("\n")));
    signIn(cluster.createToken("pairs", "south", "read"));
    openEditor("south");
    page.run("SELECT time, farm, v FROM pair");
    page.awaitText("#chart", "b v");

    assertThat(hover(25)).containsExactly("24", "25");
    for (int minute : List.of(4, 36, 50, 68, 110)) {
      assertThat(hover(minute)).containsExactly(String.valueOf(minute), "");
    }
    assertThat(
            page.script(
                """
                const {plot} = chart;
                const at = (minute) => plot.valToPos(1700000000 + 60 * minute, 'x', true);
                return plot.series[2]._paths.gaps.some(([from, to]) => from < at(31) && to > at(69))\
                """))
        .as("the line is cut for the whole outage")
        .isEqualTo(true);
  }

  @Test
  void eachTabShowsItsOwnOutcome() throws IOException {
    openLarge();
    page.run("SELECT 'one' AS first_tab");
    page.awaitText("#result", "first_tab");
    page.press("drafts", "New tab");
    assertThat(page.text("#sql-view")).doesNotContain("1 row");
    assertThat(page.find("#result").isDisplayed()).isFalse();

    page.run(SLOW);
    page.await("the query", () -> root.execute(null, SLOW_ONES).size() == 1);
    page.find("#drafts .tab").click();
    assertThat(page.text("#result")).contains("first_tab");
    assertThat(page.find("#cancel").isDisplayed()).isFalse();
    Object slow = root.execute(null, SLOW_ONES).rows().getFirst().getFirst();
    root.execute(null, "SELECT pg_cancel_backend(" + slow + ")");
    page.await("the query's end", () -> root.execute(null, SLOW_ONES).size() == 0);
    assertThat(page.text("#outcome")).contains("1 row");

    page.find("#drafts .tab:nth-child(2)").click();
    page.awaitText("#outcome", "cancel");
    page.press("drafts", "Close tab");
    assertThat(page.text("#result")).contains("first_tab");
  }

  @Test
  void aSecondClickOnCancelStopsNoOtherQuery() throws IOException {
    TallowClient first = cluster.client(cluster.createToken("early", "large", "read"));
    TallowClient second = cluster.client(cluster.createToken("late", "large", "read"));
    signIn(cluster.rootToken());
    page.open("Queries");
    Future<Reply> meant = Parallel.start(() -> first.sql("large", SLOW));
    page.awaitText("#queries", "early");
    Future<Reply> next = Parallel.start(() -> second.sql("large", SLOW));
    page.awaitText("#queries", "late");

    page.actions().click(page.find("#queries td button")).perform();
    assertThat(Parallel.join(meant).code()).isEqualTo("57014");
    page.await("a refresh", () -> page.count("#queries td button:enabled") == 1);
    page.actions().click().pause(Duration.ofSeconds(1)).perform();
    assertThat(next).isNotDone();

    page.find("#queries td button:enabled").click();
    assertThat(Parallel.join(next).code()).isEqualTo("57014");
  }

  @Test
  void everyLineLooksDifferentAndLatestValuesAreNoChart() throws IOException {
    root.store(
        "north",
        IntStream.range(0, 300)
            .mapToObj(i ->
                "crowd,unit=u%d v=%d %d000000000".formatted(i % 30, i * i % 97, 1_700_000_000 + i))
            .collect(Collectors.joining("\n")));
    signIn(cluster.createToken("crowd", "north", "read"));
    openEditor("north");

    page.run("SELECT time, unit, v FROM crowd");
    page.awaitText("#chart-card", "first 24 of 30 lines");
    assertThat(
            page.script(
                "return new Set(chart.plot.series.slice(1).map(line => line.stroke())).size"))
        .isEqualTo(24L);
    page.screenshot("crowd");

    page.run("SELECT unit, max(time), last(v, time) FROM crowd GROUP BY unit");
    page.awaitText("#outcome", ": 30 rows");
    assertThat(page.find("#chart-card").isDisplayed()).isFalse();

    page.run("SELECT time, power FROM turbines");
    page.awaitText("#chart-card", "several rows share a time");
    assertThat(page.count("#chart canvas")).isZero();
  }

  @Test
  void aDoubleClickRunsAStatementOnce() throws IOException {
    root.store("south", "clicks v=0 1");
    signIn(cluster.createToken("clicker", "south", "admin"));
    openEditor("south");
    page.paste("INSERT INTO clicks (time, v) VALUES (now(), 1)");

    page.actions().click(page.find("#run")).pause(Duration.ofMillis(250)).click().perform();

    page.awaitText("#outcome", "INSERT");
    page.run("SELECT sum(v) AS runs FROM clicks");
    page.awaitText("#result", "runs");
    assertThat(page.text("#result td")).isEqualTo("1");
  }

  @Test
  void aChangeThatGotA503IsFollowedToItsOutcome() throws IOException {
    signIn(cluster.createToken("changer", "south", "admin"));
    openEditor("south");
    root.store("south", "changed v=1");
    root.post("/admin/steps/hold?step=commit&db=south", new byte[0]).orThrow();
    try {
      page.run("-- Sent twice, it would fail.\nALTER TABLE changed ADD COLUMN late BIGINT");
      page.awaitText("#outcome.busy", "asking again");
    } finally {
      root.post("/admin/steps/release?step=commit&db=south", new byte[0]).orThrow();
    }
    page.awaitText("#outcome.faint", "ALTER TABLE in");
  }

  @Test
  void showsEachTenantItsOwnLoadAndSize() throws IOException {
    signIn(cluster.createToken("accountant", "large", "read"));
    page.open("Tenants");
    page.await(
        "some load",
        () -> {
          root.store("large", "big v=0i 0");
          return page.text("#tenants")
              .matches("(?s).*large [0-9.]*[1-9][0-9.,]* .* 1 1 [0-9.]+ [kM]B");
        });
    assertThat(page.count("#tenants tbody tr")).isEqualTo(1);
    page.open("Overview");
    page.awaitText("#summary", "1 of 1");
    assertThat(page.text("body")).doesNotContain("north", "storage-1", "Hosts");
  }

  private void openLarge() throws IOException {
    signIn(cluster.rootToken());
    page.open("SQL");
    page.choose("large");
  }

  private boolean fits(String selector) {
    return (Boolean)
        page.script(
            "return [...document.querySelectorAll(arguments[0])].every(each => each.scrollWidth <= each.clientWidth)",
            selector);
  }

  /** The values in the legend, with the pointer at a minute of the chart. */
  private List<String> hover(int minute) {
    Object values =
        page.script(
            """
            const {plot} = chart;
            plot.setCursor({left: plot.valToPos(1700000000 + 60 * arguments[0], 'x'), top: 10});
            return plot.legend.values.slice(1).map(value => value._).join(',')\
            """,
            minute);
    return List.of(String.valueOf(values).split(",", -1));
  }

  private List<String> axisLabels() {
    return List.of(
        String.valueOf(page.script("return chart.plot.axes[1]._values.join(' ')")).split(" ", -1));
  }

  private String allThatTheTabHolds() {
    return String.valueOf(
        page.script(
            "return document.body.innerHTML + document.getElementById('statement').value"
                + " + JSON.stringify(sessionStorage) + JSON.stringify(localStorage)"));
  }

  private void openEditor(String offeredDatabase) throws IOException {
    page.open("SQL");
    page.awaitText("#database", offeredDatabase);
  }

  private void alterIgnoringTheReply(String statement) {
    try {
      root.sql("north", statement);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static String lastHourOfTurbines() {
    StringBuilder lines = new StringBuilder();
    long now = Instant.now().getEpochSecond();
    SplittableRandom random = new SplittableRandom(1);
    for (int turbine = 1; turbine <= 4; turbine++) {
      long power = 700 + 200L * turbine;
      for (long second = now - 3590; second <= now; second += 10) {
        power = Math.clamp(power + random.nextInt(-40, 41), 0, 2050);
        lines.append(
            "turbines,farm=marge,turbine=t0%d power=%d %d000000000\n"
                .formatted(turbine, power, second));
      }
    }
    return lines.toString();
  }
}
