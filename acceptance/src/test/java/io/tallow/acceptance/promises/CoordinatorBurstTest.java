package io.tallow.acceptance.promises;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** The leader dies under 1,000 queued procedures, before and after a longer history. */
class CoordinatorBurstTest extends TimedScenario {
  @Test
  void everyProcedureFinishesWithinSeconds() throws IOException {
    assumeManyCores();
    assertPasses("coordinator-burst", "--history=20000");
  }
}
