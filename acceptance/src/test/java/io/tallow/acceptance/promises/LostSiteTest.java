package io.tallow.acceptance.promises;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A second cluster takes over from the archive of one that was lost under load. */
class LostSiteTest extends TimedScenario {
  @Test
  void theSecondSiteHasAllThatTheArchiveReported() throws IOException {
    assertPasses("lost-site");
  }
}
