package io.tallow.acceptance.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.client.Programs;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * {@code tallow bench coordinator} under a limit on open files that one process of stand-ins would
 * pass.
 */
@Timeout(300)
class StandInBenchTest {
  @Test
  void runsWithinTheLimitThatItAsksFor() throws IOException {
    assertThat(benchWithOpenFiles(900))
        .contains("false failovers after the blackout")
        .doesNotContain("Too many open files");
  }

  @Test
  void refusesALowerLimit() {
    assertThatThrownBy(() -> benchWithOpenFiles(899))
        .hasMessageContaining("50 hosts need `ulimit -n 900`");
  }

  private static String benchWithOpenFiles(int limit) throws IOException {
    List<String> command =
        new ArrayList<>(List.of("sh", "-c", "ulimit -n " + limit + " && exec \"$@\"", "sh"));
    command.addAll(
        Programs.tallow(
            List.of(
                "bench",
                "coordinator",
                "--hosts=50",
                "--regions=800",
                "--changes=120",
                "--seconds=2")));
    return Programs.run(command);
  }
}
