package io.tallow.acceptance.promises;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Two of six hosts fail at once, under load. */
class SecondFailureTest extends TimedScenario {
  @Test
  void everythingServesWithoutAnOperator() throws IOException {
    assumeManyCores();
    assertPasses("second-failure", "--short");
  }
}
