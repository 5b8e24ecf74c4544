package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.check.overlaps.Overlap;
import io.tallow.wire.Role;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A correction with a subquery, beside a stream of corrections and with owners far apart. */
final class FarOwnerTest {
  @Test
  @ExpectedToFail("its scans never meet all regions at the same correction")
  void itEnds() throws IOException {
    Overlap overlap =
        Overlap.all().stream()
            .filter(each -> each.toString().contains("corrections since a snapshot"))
            .findAny()
            .orElseThrow();

    assertThat(overlap.run(FarOwnerTest::rig)).isEmpty();
  }

  /** Each owner is 50 ms further from the first gateway than the last. */
  private static SimulatedRig rig() {
    var rig = new SimulatedRig(1);
    var gateway = rig.stage.cluster.machines(Role.GATEWAY).getFirst().address();
    Duration delay = Duration.ZERO;
    for (var owner : rig.stage.cluster.machines(Role.STORAGE)) {
      rig.stage.world.links().impair(gateway, owner.address(), delay, 0);
      delay = delay.plusMillis(50);
    }
    return rig;
  }
}
