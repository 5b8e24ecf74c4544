package io.tallow.acceptance.promises;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A loss is accepted under load, and a voter returns with the lost history. */
class NewEraTest extends TimedScenario {
  @Test
  void nothingOfTheLostHistoryReturns() throws IOException {
    assertPasses("accepted-loss");
  }
}
