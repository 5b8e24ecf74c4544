package io.tallow.acceptance.promises;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Every process dies at once, under load. */
class BlackoutTest extends TimedScenario {
  @Test
  void nothingAcknowledgedIsLost() throws IOException {
    assertPasses("blackout");
  }
}
