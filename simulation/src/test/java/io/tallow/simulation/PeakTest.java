package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** {@code -Dtallow.seeds} and {@code -Dtallow.trace} work as in {@link SimulationTest}. */
final class PeakTest {
  @Test
  void aSeedReproducesItsRun() {
    assertThat(outcomeOf(6)).isEqualTo(outcomeOf(6));
  }

  private static String outcomeOf(long seed) {
    try {
      return new Peak(seed).run().toString();
    } catch (AssertionError violation) {
      return violation.getMessage();
    }
  }

  /** {@code -Dtallow.faults=037} leaves out the seeds of the other faults. */
  private static boolean hasWantedFault(long seed) {
    String fault = Long.toString(seed % Peak.Fault.values().length);
    return System.getProperty("tallow.faults", fault).contains(fault);
  }

  /** Runs without Maven, and prints each seed's outcome. */
  public static void main(String[] arguments) {
    List<String> failures =
        SimulationTest.failuresOf(
            SimulationTest.seeds("1-9").filter(PeakTest::hasWantedFault),
            seed -> {
              try {
                System.out.println("seed " + seed + ": " + new Peak(seed).run());
              } catch (AssertionError violation) {
                System.out.println("seed " + seed + ": " + violation.getMessage());
                throw violation;
              } catch (RuntimeException crash) {
                System.out.println("seed " + seed + ": " + crash);
                crash.printStackTrace();
                throw crash;
              }
              return seed;
            });
    System.out.println(failures.size() + " failed");
    System.exit(failures.isEmpty() ? 0 : 1);
  }
}
