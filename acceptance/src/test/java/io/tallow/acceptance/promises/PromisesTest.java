package io.tallow.acceptance.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tallow.check.faults.PrivateNetwork;
import io.tallow.client.Programs;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Short runs of {@code tallow check promises}. A failure leaves its history and logs behind. */
class PromisesTest {
  @Test
  void thePromisesHoldUnderCrashesPausesAndLostDisks(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws IOException {
    assertThat(check(folder, "--seed=1", "--no-namespaces")).contains("PASSED promises");
    assertThat(folder.resolve("promises-seed-1/report.html"))
        .content()
        .contains("Blind time", "<svg");
  }

  @Test
  void thePromisesHoldUnderPartitions(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
      throws IOException {
    assumeTrue(PrivateNetwork.isAvailable(), "partitions need network namespaces, ip and nft");
    assertThat(check(folder, "--seed=2")).contains("cut-from-", "PASSED promises");
  }

  private static String check(Path folder, String... options) throws IOException {
    var arguments = new ArrayList<>(List.of("check", "promises", "--faults=5", "--dir=" + folder));
    arguments.addAll(List.of(options));
    return Programs.run(Programs.tallow(arguments));
  }
}
