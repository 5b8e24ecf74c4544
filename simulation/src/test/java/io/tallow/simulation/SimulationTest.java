package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

/**
 * Runs seeds in parallel. {@code -Dtallow.seeds=FIRST-LAST} picks others, and {@code
 * -Dtallow.trace=info} or {@code debug} prints a run's faults or all of its messages.
 */
final class SimulationTest {
  /** Every seed that has ever failed. */
  private static final long[] ONCE_FAILED = {
    388,
    1265,
    1382,
    1388,
    1475,
    701716,
    1130403,
    2007443,
    2009013,
    4004012,
    13101327,
    100000930,
    10_000_000_035L,
    10_000_000_092L
  };

  @Test
  void invariantsHoldUnderRandomFaults() {
    assertThat(failuresOf(seeds())).isEmpty();
  }

  @Test
  void theyHoldAmongLookAlikesToo() {
    long first = Simulation.FIRST_SEED_WITH_LOOK_ALIKES;
    assertThat(failuresOf(LongStream.range(first, first + 60))).isEmpty();
  }

  @Test
  void theyHoldForSqlUnderUnevenFaultsToo() {
    long first = Simulation.FIRST_SEED_WITH_SQL;
    assertThat(failuresOf(LongStream.range(first, first + 40))).isEmpty();
  }

  @Test
  void theyHoldWithADeputyToo() {
    long first = Simulation.FIRST_SEED_WITH_DEPUTIES;
    assertThat(failuresOf(LongStream.range(first, first + 40))).isEmpty();
  }

  @Test
  void theyHoldWithAlertsToo() {
    long first = Simulation.FIRST_SEED_WITH_ALERTS;
    assertThat(failuresOf(seeds(first + "-" + (first + 19)))).isEmpty();
  }

  @Test
  void theyHoldUnderTimeDaemonsToo() {
    long first = Simulation.FIRST_SEED_WITH_TIME_DAEMONS;
    assertThat(failuresOf(seeds(first + "-" + (first + 19)))).isEmpty();
  }

  @Test
  void aSeedWithSqlReproducesItsRun() {
    Simulation.Summary first = new Simulation(Simulation.FIRST_SEED_WITH_SQL).run();

    assertThat(new Simulation(Simulation.FIRST_SEED_WITH_SQL).run()).isEqualTo(first);
    assertThat(first.statements()).isPositive();
  }

  @Test
  void seedsThatOnceFailedPass() {
    assertThat(failuresOf(LongStream.of(ONCE_FAILED))).isEmpty();
  }

  @Test
  void aSeedReproducesItsRun() {
    Simulation.Summary first = new Simulation(7).run();

    assertThat(new Simulation(7).run()).isEqualTo(first);
    assertThat(first.acknowledgedWrites()).isPositive();
    assertThat(first.checkedAnswers()).isPositive();
  }

  /** Runs without Maven, for long runs on other machines. */
  public static void main(String[] arguments) {
    List<String> failures = failuresOf(seeds());
    failures.forEach(System.out::println);
    System.out.println(
        seeds().count() - failures.size() + " passed, " + failures.size() + " failed");
    System.exit(failures.isEmpty() ? 0 : 1);
  }

  private static LongStream seeds() {
    return seeds("1-300");
  }

  static LongStream seeds(String usual) {
    String[] range = System.getProperty("tallow.seeds", usual).split("-", 2);
    return LongStream.rangeClosed(
        Long.parseLong(range[0]), Long.parseLong(range[range.length - 1]));
  }

  private static List<String> failuresOf(LongStream seeds) {
    return failuresOf(seeds, seed -> new Simulation(seed).run());
  }

  static List<String> failuresOf(LongStream seeds, LongFunction<?> run) {
    return seeds
        .parallel()
        .mapToObj(seed -> failureOf(seed, run))
        .flatMap(Optional::stream)
        .toList();
  }

  static Optional<String> failureOf(long seed, LongFunction<?> run) {
    try {
      Object summary = run.apply(seed);
      LoggerFactory.getLogger(SimulationTest.class).info("{}", summary);
      return Optional.empty();
    } catch (AssertionError violation) {
      return Optional.of("seed " + seed + ": " + violation.getMessage());
    } catch (RuntimeException crash) {
      return Optional.of(
          "seed " + seed + ": " + crash + " " + Arrays.toString(crash.getStackTrace()));
    }
  }
}
