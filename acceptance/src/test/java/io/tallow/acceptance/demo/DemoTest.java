package io.tallow.acceptance.demo;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.client.Programs;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class DemoTest {
  @Test
  void runsTheFleetThroughAKillWithEveryAnswerRight() throws IOException {
    assertThat(Programs.run(Programs.tallow(List.of("demo"))))
        .contains(
            "Average power",
            "kill:storage",
            " 0 wrong, 0 time-outs, 0 other failures",
            "PASSED",
            "worst blind time");
  }
}
