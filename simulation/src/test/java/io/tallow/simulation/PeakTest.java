package io.tallow.simulation;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** {@code -Dtallow.seeds} and {@code -Dtallow.trace} work as in {@link SimulationTest}. */
final class PeakTest {
  private static final long[] SLOWEST = {
    900516, 900192, 900111, 900264, 900228, 900027, 900306, 900207, 900012, 501321, 40503
  };

  private static final Map<Long, Peak.Outcome> OUTCOMES = new ConcurrentHashMap<>();

  @Test
  void calmsDownByItselfAfterAFault() {
    assertThat(SimulationTest.failuresOf(seeds(), seed -> new Peak(seed).run())).isEmpty();
  }

  /** These seeds fill the cores furthest, and come closest to the limit. */
  @Test
  void calmsDownInTheHardestRunsToo() {
    LongStream hardest = LongStream.of(20000, 20007, 20009, 20019, 20150, 20208, 20210);
    assertThat(SimulationTest.failuresOf(hardest, PeakTest::outcomeOf)).isEmpty();
  }

  /** Cold hosts once needed over a minute in these, on cores that are about 80% busy. */
  @Test
  void calmsDownInTheRunsThatWereSlowest() {
    assertThat(SimulationTest.failuresOf(LongStream.of(SLOWEST), PeakTest::outcomeOf)).isEmpty();
  }

  /** Any change gives each seed a new run, so up to three of the 13 may miss it by chance. */
  @Test
  void mostOfThoseRunsCalmDownWithinAMinute() {
    assertThat(overAMinute(busiest(), PeakTest::outcomeOf)).hasSizeLessThanOrEqualTo(3);
  }

  /**
   * About one rolling restart in four misses the minute at 89%, so it takes many of those to fail
   * for certain. A run that breaks any other rule fails this test.
   */
  @Test
  @ExpectedToFail(
      value = "on cores that are over 80% busy, cold hosts need longer to catch up",
      withExceptions = OverAMinute.class)
  void calmsDownWithinAMinuteHoweverBusyItIs() {
    Map<Long, Integer> slow = overAMinute(busiest(), PeakTest::outcomeOf);
    var restarts =
        LongStream.iterate(0, seed -> seed + 1)
            .filter(seed -> Peak.faultOf(seed) == Peak.Fault.ROLLING_RESTART)
            .limit(30)
            .iterator();
    while (slow.isEmpty() && restarts.hasNext()) {
      slow = overAMinute(LongStream.of(restarts.nextLong()), seed -> new Peak(seed, 0.89).run());
    }
    if (!slow.isEmpty()) {
      throw new OverAMinute(slow);
    }
  }

  private static final class OverAMinute extends AssertionError {
    private static final long serialVersionUID = 1;

    OverAMinute(Map<Long, Integer> secondsBySeed) {
      super("seconds until calm, by seed: " + secondsBySeed);
    }
  }

  private static LongStream busiest() {
    return LongStream.concat(LongStream.of(SLOWEST), LongStream.of(20208, 20019));
  }

  /** Runs every seed, and gives the seconds until calm of those that need over a minute. */
  private static Map<Long, Integer> overAMinute(LongStream seeds, LongFunction<Peak.Outcome> run) {
    Map<Long, Integer> seconds =
        seeds.parallel().boxed().collect(toMap(seed -> seed, seed -> run.apply(seed).calmAfter()));
    seconds.values().removeIf(each -> each <= 60);
    return seconds;
  }

  /** Several tests judge each of these runs. */
  private static Peak.Outcome outcomeOf(long seed) {
    Peak.Outcome known = OUTCOMES.get(seed);
    Peak.Outcome outcome = known != null ? known : new Peak(seed).run();
    OUTCOMES.put(seed, outcome);
    return outcome;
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
