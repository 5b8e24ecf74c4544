package io.tallow.acceptance.promises;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.client.Programs;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The peak benchmark in miniature. Its limits are so wide that only a collapse passes them. */
class PeakTest {
  @Test
  void comesBackByItselfWithEveryAnswerRight() throws IOException {
    String run =
        "bench fleet --peak --scale 0.01 --stored 10 --queries 4000 --disk 3 --hasty 50"
            + " --warm-up 0 --duration 2 --fault surge,blackout --surge 4 --fault-gap 0"
            + " --calm-under 2000 --calm-limit 180";

    assertThat(Programs.run(Programs.tallow(List.of(run.split(" ")))))
        .contains(
            "| start ",
            "| surge ",
            "| blackout ",
            " 0 wrong, 0 time-outs, 0 other failures",
            "PASSED");
  }
}
