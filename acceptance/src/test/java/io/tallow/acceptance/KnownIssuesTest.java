package io.tallow.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs the scripts that show open bugs on real processes. Each exits with 1 while its bug shows,
 * and with 0 if it does not. Any other end fails the test, which itself checks what all scripts
 * need. Whoever fixes a bug replaces its script by an ordinary test.
 */
@Tag("known")
@Execution(ExecutionMode.CONCURRENT)
class KnownIssuesTest {
  private static final Path SCRIPTS = Path.of("src/test/known-issues").toAbsolutePath();
  private static final int MOST_MINUTES = 5;
  private static final String ISOLATE = "exec unshare --net --pid --mount-proc --kill-child";
  private static final String CRASH = "(?m)Traceback|^(Syntax|Indentation|Tab)Error";

  static List<String> scripts() throws IOException {
    try (Stream<Path> files = Files.walk(SCRIPTS)) {
      return files
          .map(file -> SCRIPTS.relativize(file).toString())
          .filter(name -> name.endsWith(".py") && !name.contains("/rig_"))
          .sorted()
          .toList();
    }
  }

  @ParameterizedTest
  @MethodSource("scripts")
  void thePromiseHolds(String script, @TempDir(cleanup = CleanupMode.ALWAYS) Path folder)
      throws Exception {
    Process needs = new ProcessBuilder("sh", "-c", ISOLATE + " ip link set lo up").start();
    assumeTrue(needs.waitFor() == 0, "it needs ip, unshare and root on Linux");
    Path output = folder.resolve("output.txt");
    Process process = start(script, folder, output);
    boolean hasEnded = process.waitFor(MOST_MINUTES, TimeUnit.MINUTES);
    int status = process.destroyForcibly().waitFor();
    String printed = new String(Files.readAllBytes(output), UTF_8);
    System.out.println(script + " exited with " + status + ":\n" + printed);

    assertThat(hasEnded).as("it ended in time: %s", printed).isTrue();
    // Python exits with 1 after these too.
    assertThat(printed).as("it crashed").doesNotContainPattern(CRASH);
    boolean isRace = Files.readAllLines(SCRIPTS.resolve("races.txt")).contains(script);
    assumeFalse(status == 0 && isRace, "this run missed the race");
    // @ExpectedToFail does the same, but ignores parameterized tests.
    assertThat(status).as("it was expected to fail: %s", printed).isOne();
    abort("it failed as expected");
  }

  /** In namespaces of its own, it meets no other test's ports, and its servers end with it. */
  private static Process start(String script, Path folder, Path output) throws IOException {
    var command =
        new ProcessBuilder(
            "sh",
            "-c",
            ISOLATE + " sh -c 'ip link set lo up || exit 2; \"$@\"; exit $?' - \"$@\"",
            "-",
            SCRIPTS.resolve(script).toString(),
            System.getProperty("tallow.launcher"),
            "25000");
    command.environment().put("TMPDIR", folder.toString());
    command.environment().put("PYTHONDONTWRITEBYTECODE", "1");
    return command.redirectErrorStream(true).redirectOutput(output.toFile()).start();
  }
}
