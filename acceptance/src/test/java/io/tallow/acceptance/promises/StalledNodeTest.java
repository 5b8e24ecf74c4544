package io.tallow.acceptance.promises;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A node stalls for 20 s, and wakes to requests for regions that have moved. */
class StalledNodeTest extends TimedScenario {
  @Test
  void theDeposedOwnerAcknowledgesNothing() throws IOException {
    assertPasses("stalled-node");
  }
}
