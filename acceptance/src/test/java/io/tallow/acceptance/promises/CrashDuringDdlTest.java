package io.tallow.acceptance.promises;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A node with 150 regions dies under 40 schema changes. */
class CrashDuringDdlTest extends TimedScenario {
  @Test
  void everyChangeIsWholeAndEveryRegionServesAgain() throws IOException {
    assertPasses("crash-during-ddl", "--variant=plain,leader_killed");
  }
}
