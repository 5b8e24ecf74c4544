package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class RestartedOwnerTest {
  /**
   * A change to the nodes gives the seed a new run, which may miss the race. It is then skipped.
   */
  @Test
  @ExpectedToFail(
      value = "a restarted owner's refusal passes for definite",
      withExceptions = AssertionError.class)
  void aWriteThatItsOwnerStoredBeforeARestartIsNotSentAgain() {
    Optional<String> failure =
        SimulationTest.failureOf(1130403, seed -> new Simulation(seed).run());
    assumeTrue(failure.isPresent());

    assertThat(failure).isEmpty();
  }
}
