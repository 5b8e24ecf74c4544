package io.tallow.acceptance.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tallow.client.Programs;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/**
 * A scenario of {@code tallow check} that has time limits. Each has a class, to run side by side.
 */
@Tag("timed")
abstract class TimedScenario {
  @TempDir Path folder;

  static void assumeManyCores() {
    assumeTrue(
        Runtime.getRuntime().availableProcessors() >= 8, "its load and time limits need 8 cores");
  }

  void assertPasses(String scenario, String... options) throws IOException {
    var arguments = new ArrayList<>(List.of("check", scenario, "--dir=" + folder));
    arguments.addAll(List.of(options));

    assertThat(Programs.run(Programs.tallow(arguments))).contains("PASSED " + scenario);
  }
}
