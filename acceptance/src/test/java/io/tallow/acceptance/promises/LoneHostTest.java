package io.tallow.acceptance.promises;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tallow.check.faults.FakeClock;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A cluster on one host starts with its clock ahead. */
class LoneHostTest extends TimedScenario {
  @Test
  void rowsExpireOnlyOnceTheClockIsConfirmed() throws IOException {
    assumeTrue(FakeClock.isAvailable(), "it needs libfaketime");
    assertPasses("lone-host");
  }
}
