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
    assertThat(check(folder, 5, "--seed=1", "--no-namespaces")).contains("PASSED promises");
    assertThat(folder.resolve("promises-seed-1/report.html"))
        .content()
        .contains("Blind time", "<svg");
  }

  @Test
  void thePromisesHoldUnderPartitions(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
      throws IOException {
    assumeTrue(PrivateNetwork.isAvailable(), "partitions need network namespaces, ip and nft");
    assertThat(check(folder, 5, "--seed=2")).contains("cut-from-", "PASSED promises");
  }

  /** This build stands in for the other, and the only faults are the restarts that mix the two. */
  @Test
  void theRestartsOfAnUpgradeAreRecordedAsFaults(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws IOException {
    String launcher = Programs.tallow(List.of()).getFirst();
    assertThat(check(folder, 0, "--no-namespaces", "--other-build=" + launcher))
        .contains("PASSED promises");
    assertThat(folder.resolve("promises-seed-1/report.html")).content().contains("kill of gateway");
  }

  private static String check(Path folder, int faults, String... options) throws IOException {
    var arguments =
        new ArrayList<>(List.of("check", "promises", "--faults=" + faults, "--dir=" + folder));
    arguments.addAll(List.of(options));
    return Programs.run(Programs.tallow(arguments));
  }
}
