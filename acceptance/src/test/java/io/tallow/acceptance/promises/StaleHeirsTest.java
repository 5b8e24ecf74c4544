package io.tallow.acceptance.promises;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tallow.check.faults.PrivateNetwork;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A failover goes to heirs that have missed schema changes. */
class StaleHeirsTest extends TimedScenario {
  @Test
  void aNewColumnKeepsItsValues() throws IOException {
    assumeTrue(PrivateNetwork.isAvailable(), "cuts need network namespaces, ip and nft");
    assertPasses("stale-heirs");
  }
}
