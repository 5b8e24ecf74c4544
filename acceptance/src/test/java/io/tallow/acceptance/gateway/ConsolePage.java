package io.tallow.acceptance.gateway;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tallow.client.Pause;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.openqa.selenium.Alert;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.NoSuchElementException;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.StaleElementReferenceException;
import org.openqa.selenium.WebDriverException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;

/** The console in Chromium. It leaves screenshots in {@code target/console}. */
final class ConsolePage implements AutoCloseable {
  static final Duration PATIENCE = Duration.ofSeconds(60);

  private final ChromeDriver browser;
  private final Path downloads;

  /** Skips the tests if there is no browser. */
  ConsolePage(Path folder) {
    Optional<File> chromium = onPath("chromium");
    Optional<File> driver = onPath("chromedriver");
    assumeTrue(
        chromium.isPresent() && driver.isPresent(), "needs chromium and chromedriver on the PATH");
    var options = new ChromeOptions().setBinary(chromium.get());
    options.setAcceptInsecureCerts(true);
    downloads = folder.resolve("downloads");
    options.setExperimentalOption(
        "prefs", Map.of("download.default_directory", downloads.toString()));
    options.addArguments(
        "--headless",
        "--disable-gpu",
        "--disable-quic",
        "--no-first-run",
        "--disable-background-networking",
        "--disable-component-update",
        "--disable-sync",
        "--window-size=1360,1100",
        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
        "--user-data-dir=" + folder.resolve("browser"));
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    browser =
        new ChromeDriver(
            new ChromeDriverService.Builder().usingDriverExecutable(driver.get()).build(), options);
  }

  @Override
  public void close() {
    browser.quit();
  }

  Path downloads() {
    return downloads;
  }

  void signIn(URI gateway, String token) {
    browser.get(gateway + "/health");
    script("sessionStorage.clear()");
    browser.get(gateway + "/");
    enterToken(token);
  }

  void enterToken(String token) {
    awaitText("#sign-in", "Token");
    find("#token").sendKeys(token + "\n");
  }

  void open(String view) {
    browser.findElement(By.linkText(view)).click();
    await("the view", () -> text("nav [aria-current=true]").equals(view));
  }

  void reload() {
    browser.navigate().refresh();
  }

  void choose(String database) {
    awaitText("#database", database);
    find("#database option[value='" + database + "']").click();
  }

  void type(String selector, String text) {
    find(selector).sendKeys(Keys.chord(Keys.CONTROL, "a"), Keys.DELETE);
    find(selector).sendKeys(text);
  }

  /** Puts a statement in the editor at once, as pasting does. */
  void paste(String statement) {
    await("the editor", () -> find("#run").isEnabled());
    overwrite(statement);
  }

  /** The same, whether or not a statement runs. */
  void overwrite(String statement) {
    script(
        "statement.value = arguments[0]; statement.dispatchEvent(new Event('input'))", statement);
  }

  void run(String statement) {
    paste(statement);
    find("#run").click();
  }

  /** Presses the first button with this label, inside the element with an id. */
  void press(String id, String label) {
    By button = By.xpath("//*[@id='%s']//button[.='%s']".formatted(id, label));
    await(
        label,
        () -> {
          browser.findElement(button).click();
          return true;
        });
  }

  /**
   * Holds back the replies to requests that have this text in their path or body. The reply that a
   * statement is no query passes, so that the change itself is sent and held.
   */
  void holdReplies(String text) {
    script(
        """
        const [text, real, gate] = [arguments[0], fetch, Promise.withResolvers()];
        Object.assign(window, {releaseReplies: gate.resolve, heldReplies: 0});
        window.fetch = async (path, options) => {
          const reply = await real(path, options);
          if (!`${path} ${options.body}`.includes(text) || reply.headers.has('Tallow-Kind')) return reply;
          heldReplies++;
          const aborted = Promise.withResolvers();
          options.signal.addEventListener('abort', () => aborted.reject(options.signal.reason));
          await Promise.race([gate.promise, aborted.promise]);
          return reply;
        };\
        """,
        text);
  }

  void awaitHeldReplies(long count) {
    await(count + " held replies", () -> (Long) script("return heldReplies") >= count);
  }

  void releaseReplies() {
    script("releaseReplies()");
  }

  Alert question() {
    return browser.switchTo().alert();
  }

  Actions actions() {
    return new Actions(browser);
  }

  WebElement find(String selector) {
    return browser.findElement(By.cssSelector(selector));
  }

  int count(String selector) {
    return browser.findElements(By.cssSelector(selector)).size();
  }

  String text(String selector) {
    return find(selector).getText();
  }

  Object script(String code, Object... arguments) {
    return browser.executeScript(code, arguments);
  }

  /** Counts the visible elements that are drawn in the colour of health. */
  long greenElements() {
    return (Long)
        script(
            """
            const sample = document.body.appendChild(Object.assign(document.createElement('i'), {className: 'good'}));
            const green = getComputedStyle(sample).color;
            sample.remove();
            return [...document.querySelectorAll('body *')]
                .filter(each => each.checkVisibility() && getComputedStyle(each).color === green).length\
            """);
  }

  /** A width of 0 is the window's own. */
  void setWidth(int width) {
    browser.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", width, "height", 0, "deviceScaleFactor", 0, "mobile", false));
  }

  void awaitText(String selector, String text) {
    await(
        selector + " to show " + text, () -> count(selector) > 0 && text(selector).contains(text));
  }

  void await(String what, Pause.Condition condition) {
    try {
      Pause.until(what, PATIENCE, () -> holdsNow(condition));
    } catch (IOException | WebDriverException failure) {
      throw new AssertionError(
          "waited for " + what + ", and the page shows:\n" + text("body"), failure);
    }
  }

  /** A refresh may remove an element between finding and reading it. */
  private static boolean holdsNow(Pause.Condition condition) throws IOException {
    try {
      return condition.holds();
    } catch (StaleElementReferenceException | NoSuchElementException changed) {
      return false;
    }
  }

  void screenshot(String name) throws IOException {
    Path folder = Files.createDirectories(Path.of("target/console"));
    Files.write(folder.resolve(name + ".png"), browser.getScreenshotAs(OutputType.BYTES));
  }

  private static Optional<File> onPath(String program) {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
        .map(folder -> new File(folder, program))
        .filter(File::canExecute)
        .findFirst();
  }
}
