package io.tallow.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.client.Pause;
import io.tallow.client.Sql;
import io.tallow.client.TallowClient;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebDriverException;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Drives the console in Chromium. It leaves screenshots in {@code target/console}. */
class ConsoleTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final String MARKUP = "<img src=x onerror=window.hacked=1>";

  private static SecuredCluster cluster;
  private static TallowClient root;
  private static ChromeDriver browser;

  @BeforeAll
  static void start(@TempDir Path folder) throws Exception {
    Optional<File> chromium = onPath("chromium");
    Optional<File> driver = onPath("chromedriver");
    assumeTrue(
        chromium.isPresent() && driver.isPresent(), "needs chromium and chromedriver on the PATH");
    cluster = SecuredCluster.start(new ClusterShape(3, 3, 3, 1, 3), folder);
    root = cluster.root();
    root.execute(null, "CREATE DATABASE north WITH (regions = 24)");
    root.execute(null, "CREATE DATABASE south");
    root.store("north", lastHourOfTurbines());
    root.store("north", "turbines,farm=marge,turbine=t01 power=1 4102444800000000000");
    root.store("north", "masts,farm=marge wind=7.5\nalarms,farm=marge code=17i");

    var options = new ChromeOptions().setBinary(chromium.get());
    options.setAcceptInsecureCerts(true);
    options.addArguments(
        "--headless",
        "--disable-gpu",
        "--disable-quic",
        "--no-first-run",
        "--disable-background-networking",
        "--disable-component-update",
        "--disable-sync",
        "--window-size=1280,1000",
        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
        "--user-data-dir=" + folder.resolve("browser"));
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    browser =
        new ChromeDriver(
            new ChromeDriverService.Builder().usingDriverExecutable(driver.get()).build(), options);
  }

  @AfterAll
  static void stop() throws IOException {
    try (var _ = cluster) {
      if (browser != null) {
        browser.quit();
      }
    }
  }

  @Test
  void showsAFailoverAsItHappens() throws IOException {
    signIn(cluster.rootToken());
    awaitText("#summary", "72 of 72");
    awaitText("#summary", "10 of 10");

    cluster.nodes().kill("storage-2");
    awaitText("#summary", "9 of 10");
    awaitText("#hosts", "down");
    awaitText("#recent", "storage-2");
    await(
        "regions that moved",
        () -> !browser.findElements(By.cssSelector(".region.good.moved")).isEmpty());
    screenshot("cluster");
    cluster.nodes().restart("storage-2");
  }

  @Test
  void showsWhatAStuckProcedureWaitsFor() throws IOException {
    root.post("/admin/steps/hold?step=commit&db=north", new byte[0]).orThrow();
    for (String column : List.of("first", "second")) {
      Thread.startVirtualThread(
          () -> alterIgnoringTheReply("ALTER TABLE masts ADD COLUMN " + column + " BIGINT"));
    }
    signIn(cluster.rootToken());
    browser.findElement(By.linkText("Procedures")).click();

    awaitText("#procedures-view", "Lock waits");
    awaitText("#procedures-view", "table/north.masts");
    awaitText("#procedures-view", "queued");
    screenshot("procedures");
    root.post("/admin/steps/release?step=commit&db=north", new byte[0]).orThrow();
    await("the queue to empty", () -> !textOf("#procedures-view").contains("queued"));
  }

  @Test
  void chartsTheLastHourOfATable() throws IOException {
    signIn(cluster.createToken("operator", "north", "read"));
    browser.findElement(By.linkText("Tables")).click();
    awaitText("#tables-view", "turbines");
    assertThat(textOf("#database")).isEqualTo("north");

    browser.findElement(By.xpath("//summary[strong='turbines']")).click();
    awaitText("#tables-view", "double precision");
    browser.findElement(By.cssSelector("#tables-view button")).click();
    awaitText("#chart", "power");
    awaitText("#outcome", "Database north: ");
    assertThat(textOf("#result")).doesNotContain("2100-");

    run(
        "SELECT time, turbine, power FROM turbines WHERE time <= now() ORDER BY time DESC, turbine");
    awaitText("#outcome", "1,440 rows");
    awaitText("#chart", "t04 power");
    assertThat(browser.findElement(By.cssSelector("#chart canvas")).isDisplayed()).isTrue();
    screenshot("sql");

    run("DROP TABLE turbines");
    awaitText("#outcome", "may not");
    assertThat(
            browser.executeScript(
                "return performance.getEntriesByType('resource').map(each => each.name)"))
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
        "south", "INSERT INTO %s VALUES (now(), '%s', 9007199254740993)".formatted(name, MARKUP));
    signIn(cluster.createToken("tenant", "south", "admin"));
    awaitText("#recent", MARKUP);
    browser.findElement(By.linkText("Tables")).click();
    awaitText("#tables-view", MARKUP);
    openEditor("south");

    run("SELECT * FROM " + name);
    awaitText("#result", MARKUP + " 9007199254740993");
    awaitText("#chart", MARKUP + " " + MARKUP);
    assertThat(browser.findElements(By.cssSelector("main img"))).isEmpty();
    assertThat(browser.executeScript("return window.hacked")).isNull();
    root.execute("south", "DROP TABLE " + name);
  }

  @Test
  void aWrongTokenShowsNothing() throws IOException {
    signIn("tallow_guessed");

    awaitText("#problem", "not valid");
    assertThat(textOf("main")).doesNotContain("storage", "north").contains("Sign in");
  }

  @Test
  void staysWithTheChosenDatabaseAndNamesIt() throws IOException {
    root.execute(null, "CREATE DATABASE west WITH (regions = 1)");
    root.store("west", "alarms code=1i");
    signIn(cluster.rootToken());
    openEditor("west");
    run("TRUNCATE alarms");
    awaitText("#outcome", "No database: ");

    browser.findElement(By.cssSelector("#database option[value=west]")).click();
    browser.navigate().refresh();
    run("TRUNCATE alarms");
    awaitText("#outcome", "Database west: TRUNCATE");
    assertThat(root.execute("west", "SELECT * FROM alarms").size()).isZero();

    root.execute(null, "DROP DATABASE west");
    browser.navigate().refresh();
    awaitText("#database", "west (not available)");
    run("TRUNCATE alarms");
    await("a refusal", () -> !browser.findElements(By.cssSelector("#outcome.bad")).isEmpty());
    assertThat(textOf("#outcome")).startsWith("Database west: ");
    assertThat(root.execute("north", "SELECT * FROM alarms").size()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void forgetsATenantWhoLeaves(boolean revoked) throws IOException {
    signIn(cluster.createToken(revoked ? "expelled" : "leaver", "north", "read"));
    browser.findElement(By.linkText("Tables")).click();
    awaitText("#tables-view", "masts");
    openEditor("north");
    run("SELECT time, farm, wind FROM masts");
    awaitText("#result", "marge");

    if (revoked) {
      root.post("/admin/tokens/drop?name=expelled", new byte[0]).orThrow();
      await(
          "the refusal",
          () -> {
            browser.executeScript("document.getElementById('run').click()");
            return textOf("#problem").contains("not valid");
          });
    } else {
      browser.findElement(By.id("sign-out")).click();
    }
    awaitText("#sign-in", "Token");
    assertThat(allThatTheTabHolds()).doesNotContain("north", "marge", "masts", "tallow_");

    String next = cluster.createToken("next" + revoked, "south", "read");
    browser.findElement(By.id("token")).sendKeys(next + "\n");
    awaitText("#database", "south");
    assertThat(allThatTheTabHolds().replace(next, "")).doesNotContain("north", "marge", "masts");
  }

  @Test
  void aReplyAfterSigningOutIsNotShown() throws IOException {
    signIn(cluster.createToken("hasty", "north", "read"));
    openEditor("north");
    browser.findElement(By.id("statement")).sendKeys("SELECT farm FROM masts");
    browser.executeScript(
        "document.getElementById('run').click(); document.getElementById('sign-out').click()");
    awaitText("#sign-in", "Token");
    browser
        .findElement(By.id("token"))
        .sendKeys(cluster.createToken("slow", "south", "read") + "\n");
    awaitText("#database", "south");
    assertThat(allThatTheTabHolds()).doesNotContain("marge", "Database north");
  }

  private static String allThatTheTabHolds() {
    return String.valueOf(
        browser.executeScript(
            "return document.body.innerHTML + document.getElementById('statement').value"
                + " + JSON.stringify(sessionStorage) + JSON.stringify(localStorage)"));
  }

  private static void openEditor(String offeredDatabase) throws IOException {
    browser.findElement(By.linkText("SQL")).click();
    awaitText("#database", offeredDatabase);
  }

  private static void signIn(String token) throws IOException {
    browser.get(root.url() + "/health");
    browser.executeScript("sessionStorage.clear()");
    browser.get(root.url() + "/");
    awaitText("#sign-in", "Token");
    browser.findElement(By.id("token")).sendKeys(token + "\n");
  }

  private static void run(String statement) throws IOException {
    await(
        "the editor",
        () -> !textOf("#database").isEmpty() && browser.findElement(By.id("run")).isEnabled());
    browser.findElement(By.id("statement")).clear();
    browser.findElement(By.id("statement")).sendKeys(statement);
    browser.findElement(By.id("run")).click();
  }

  private static void alterIgnoringTheReply(String statement) {
    try {
      root.sql("north", statement);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static String textOf(String selector) {
    return browser.findElement(By.cssSelector(selector)).getText();
  }

  private static void awaitText(String selector, String text) throws IOException {
    await(selector + " to show " + text, () -> textOf(selector).contains(text));
  }

  private static void await(String what, BooleanSupplier condition) throws IOException {
    try {
      Pause.until(what, PATIENCE, condition::getAsBoolean);
    } catch (IOException | WebDriverException failure) {
      throw new AssertionError("the page shows:\n" + textOf("body"), failure);
    }
  }

  private static void screenshot(String name) throws IOException {
    Path folder = Files.createDirectories(Path.of("target/console"));
    Files.write(folder.resolve(name + ".png"), browser.getScreenshotAs(OutputType.BYTES));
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

  private static Optional<File> onPath(String program) {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
        .map(folder -> new File(folder, program))
        .filter(File::canExecute)
        .findFirst();
  }
}
