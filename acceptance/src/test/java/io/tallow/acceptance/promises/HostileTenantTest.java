package io.tallow.acceptance.promises;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.client.Programs;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Short runs of the scenarios in which a tenant is the fault. */
class HostileTenantTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @Test
  void aHostileTenantHarmsNoNode() throws IOException {
    assertThat(check("hostile-tenant", "--seconds=10")).contains("PASSED hostile-tenant");
  }

  @Test
  void aQueryThatKillsNodesIsStoppedAtTwo() throws IOException {
    assertThat(check("poison-query", "--seed=1")).contains("PASSED poison-query", "2 nodes died");
  }

  private String check(String scenario, String option) throws IOException {
    return Programs.run(Programs.tallow(List.of("check", scenario, option, "--dir=" + folder)));
  }
}
