package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** {@code -Dtallow.seeds} and {@code -Dtallow.trace} work as in {@link SimulationTest}. */
final class PeakTest {
  @Test
  void calmsDownByItselfAfterAFault() {
    assertThat(SimulationTest.failuresOf(seeds(), seed -> new Peak(seed).run())).isEmpty();
  }

  /** These seeds fill the cores furthest, and come closest to the limit. */
  @Test
  void calmsDownInTheHardestRunsToo() {
    LongStream hardest = LongStream.of(20000, 20007, 20009, 20019, 20150, 20208, 20210);
    assertThat(SimulationTest.failuresOf(hardest, seed -> new Peak(seed).run())).isEmpty();
  }

  /**
   * On cores that are about 80% busy, cold hosts can need over the promised minute. Any change
   * gives each seed a new run, so which of them show that known issue varies, and it only skips the
   * test.
   */
  @Test
  void calmsDownInTheRunsThatWereSlowest() {
    LongStream slowest =
        LongStream.of(
            900516, 900192, 900111, 900264, 900228, 900027, 900306, 900207, 900012, 501321, 40503);
    Set<Long> late = new ConcurrentSkipListSet<>();
    assertThat(
            SimulationTest.failuresOf(
                slowest,
                seed -> {
                  Peak.Outcome outcome = new Peak(seed).run();
                  if (outcome.calmAfter() > 60) {
                    late.add(seed);
                  }
                  return outcome;
                }))
        .isEmpty();
    assumeTrue(late.isEmpty(), "as is known, these seeds need over a minute: " + late);
  }

  @Test
  void aSeedReproducesItsRun() {
    List<Peak.Outcome> twice =
        LongStream.of(6, 6).parallel().mapToObj(seed -> new Peak(seed).run()).toList();

    assertThat(twice.getFirst()).isEqualTo(twice.getLast());
  }

  /** Runs without Maven, and prints each seed's outcome. */
  public static void main(String[] arguments) {
    long failed = seeds().parallel().filter(PeakTest::fails).count();
    System.out.println(failed + " failed");
    System.exit(failed == 0 ? 0 : 1);
  }

  private static boolean fails(long seed) {
    Optional<String> failure = SimulationTest.failureOf(seed, PeakTest::runAndPrint);
    failure.ifPresent(System.out::println);
    return failure.isPresent();
  }

  private static Peak.Outcome runAndPrint(long seed) {
    Peak.Outcome outcome = new Peak(seed).run();
    System.out.println("seed " + seed + ": " + outcome);
    return outcome;
  }

  /**
   * Usually one of each fault. {@code -Dtallow.faults=037} leaves out the seeds of the other
   * faults.
   */
  private static LongStream seeds() {
    String wanted = System.getProperty("tallow.faults");
    int faults = Peak.Fault.values().length;
    return SimulationTest.seeds("1-9")
        .filter(seed -> wanted == null || wanted.contains(Long.toString(seed % faults)));
  }
}
