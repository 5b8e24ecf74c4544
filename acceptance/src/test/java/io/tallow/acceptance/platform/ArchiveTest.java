package io.tallow.acceptance.platform;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.client.Pause;
import io.tallow.client.Ports;
import io.tallow.client.Programs;
import io.tallow.client.TallowClient;
import io.tallow.model.version.VersionRange;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Uses the release archive, unpacked outside the checkout, as its README says to. */
@Timeout(300)
class ArchiveTest {
  private static final Pattern QUICK_START =
      Pattern.compile("## Quick start\\s+```sh\n(.*?)```", Pattern.DOTALL);

  @TempDir static Path folder;
  private static Releases releases;
  private static Path installed;

  @BeforeAll
  static void unpack() throws IOException {
    releases = new Releases(folder);
    installed = releases.install("a folder with spaces");
  }

  @Test
  void theQuickStartWorksAsWritten() throws IOException {
    Matcher commands = QUICK_START.matcher(Files.readString(installed.resolve("README.md")));
    assertThat(commands.find()).isTrue();
    // Only the port and the folder differ, so that the test can run beside anything else.
    String port = String.valueOf(Ports.freeRange(20));
    Path cluster = folder.resolve("cluster");
    String script =
        commands.group(1).replace("4000", port).replace("/tmp/tallow", cluster.toString());
    var shell = new ProcessBuilder("bash", "-ec", script).directory(installed.toFile());
    shell.environment().put("TALLOW_URL", "http://127.0.0.1:" + port);

    try {
      assertThat(Programs.run(shell)).containsPattern("t01 +817.6").contains("Stopped");
    } finally {
      Tallow.run("cluster", "down", "--dir", cluster);
    }
  }

  @Test
  void oneProcessKeepsItsWritesThroughAKill() throws Exception {
    int port = Ports.freeRange(3);
    var client = new TallowClient(URI.create("http://127.0.0.1:" + port));

    whileServing(
        client,
        () -> {
          client.execute(null, "CREATE DATABASE north");
          client.store("north", "turbines,farm=marge power=817.6 1\n");
          return null;
        });

    assertThat(
            whileServing(
                client, () -> client.execute("north", "SELECT power FROM turbines").real(0, 0)))
        .isEqualTo(817.6);
  }

  @Test
  void oneProcessTakesTheLastStepOfAnUpgrade(@TempDir Path data) throws Exception {
    var client = new TallowClient(URI.create("http://127.0.0.1:" + Ports.freeRange(3)));
    int newest = VersionRange.OF_THIS_BUILD.newest();
    Pause.Condition isBehind =
        () ->
            Tallow.run("cluster", "version", "--dir", data)
                .contains("runs at version " + (newest - 1));
    whileServing(
        releases.installOneThatSpeaksLess(),
        data,
        client,
        () -> {
          Pause.until("the version before", Duration.ofMinutes(1), isBehind);
          return null;
        });

    String report =
        whileServing(
            installed,
            data,
            client,
            () -> {
              assertThat(isBehind.holds()).isTrue();
              return Tallow.run("cluster", "version", "--turn-on", "--dir", data);
            });

    assertThat(report).contains("storage-1", "runs at version " + newest);
    assertThat(folder.resolve("all.log")).content().doesNotContain("cannot join");
  }

  @Test
  void theLastStepWaitsForAProcessThatIsStarting() throws Exception {
    var client = new TallowClient(URI.create("http://127.0.0.1:" + Ports.freeRange(3)));
    Path all = folder.resolve("all");
    whileServing(client, () -> null);

    Path said = folder.resolve("version.log");
    Process step = Tallow.start(said, "cluster", "version", "--turn-on", "--dir", all);
    Pause.until(
        "the request", Duration.ofMinutes(1), () -> Files.exists(all.resolve("version-request")));

    int status = whileServing(client, step::waitFor);

    assertThat(status).as(Files.readString(said)).isZero();
  }

  @Test
  void argumentsAreUtf8InAnAsciiLocale() throws Exception {
    var client = new TallowClient(URI.create("http://127.0.0.1:" + Ports.freeRange(3)));
    // The shell makes the bytes, since this JVM's own locale may be ASCII.
    String script = "bin/tallow sql --json $'SELECT length(\\'B\\xc3\\xbcd\\') = 3'";
    var shell = new ProcessBuilder("bash", "-ec", script).directory(installed.toFile());
    shell.environment().put("TALLOW_URL", client.url().toString());
    shell.environment().put("LC_ALL", "C");

    assertThat(whileServing(client, () -> Programs.run(shell))).contains("true");
  }

  private static <T> T whileServing(TallowClient client, Callable<T> work) throws Exception {
    return whileServing(installed, folder.resolve("all"), client, work);
  }

  private static <T> T whileServing(Path release, Path data, TallowClient client, Callable<T> work)
      throws Exception {
    Process server =
        new ProcessBuilder(
                release + "/bin/tallow",
                "server",
                "--role=all",
                "--dir=" + data,
                "--port=" + client.url().getPort())
            .redirectErrorStream(true)
            .redirectOutput(folder.resolve("all.log").toFile())
            .start();
    try {
      Pause.until("the server", Duration.ofMinutes(1), () -> client.get("/health").succeeded());
      return work.call();
    } finally {
      server.destroyForcibly().waitFor();
    }
  }
}
