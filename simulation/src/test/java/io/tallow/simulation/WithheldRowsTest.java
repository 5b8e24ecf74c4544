package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.scan.ScanPlan;
import io.tallow.wire.Request;
import io.tallow.wire.StorageRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Collectors withhold rows for less than the hold, though nothing has failed, and rows of the
 * history are deleted at random. No true alarm may resolve, and no false one fire (S31).
 */
class WithheldRowsTest {
  private static final int WINDOW_SECONDS = 15;

  private static final List<String> STATES = List.of("pending", "firing", "resolved", "cleared");

  /** Each finds the turbines whose latest rows are hot. */
  private static final Map<String, String> ALERTS =
      Map.of(
          "open",
          "SELECT farm FROM t WHERE time > now() - INTERVAL '15 seconds' GROUP BY 1 HAVING last(oil, time) > 80",
          "closed",
          "SELECT farm FROM t WHERE time BETWEEN now() - INTERVAL '15 seconds' AND now() GROUP BY 1 HAVING last(oil, time) > 80",
          "viewed",
          "SELECT farm FROM recent WHERE oil > 80");

  @Test
  void noTrueAlarmResolves() {
    assertThat(
            SimulationTest.failuresOf(SimulationTest.seeds("1-4"), seed -> new Run(seed).check()))
        .isEmpty();
  }

  /** With this fault a second look sees no more than the first, as if there were none. */
  @Test
  void itCatchesStorageNodesThatForgetWhatHasLeftTheWindow() {
    var run = new Run(1);
    run.stage.cluster.rewriteStorageRequests(run::withoutOldRows);
    assertThat(SimulationTest.failureOf(1, _ -> run.check()))
        .hasValueSatisfying(failure -> assertThat(failure).contains("resolved while it was hot"));
  }

  private static final class Turbine {
    final String name;
    final List<String> backlog = new ArrayList<>();
    boolean isHot;

    /** Whether the latest row that has been sent is hot, and since which second. */
    boolean showsHot;

    int showsSince;
    int withholdsUntil;

    Turbine(int number) {
      name = "t" + number;
    }
  }

  private static final class Run extends AlertStage {
    private static final int SECONDS = 420;

    /** A notice may rest on a run from before the latest row. */
    private static final int DELAY_SECONDS = 5;

    private final Random random;
    private final List<Turbine> turbines = IntStream.range(0, 8).mapToObj(Turbine::new).toList();
    private final List<String> mistakes = new ArrayList<>();
    private final long table = idOf("t");
    private int second;
    private int holds;

    Run(long seed) {
      super(seed);
      random = new Random(seed);
    }

    String check() {
      run(
          "CREATE VIEW recent AS SELECT farm, last(oil, time) AS oil FROM t WHERE time > now() - INTERVAL '15 seconds' GROUP BY 1");
      for (String name : ALERTS.keySet().stream().sorted().toList()) {
        run(
            "CREATE ALERT %s EVERY '%d seconds' FOR '%d seconds' AS %s"
                .formatted(name, random.nextInt(1, 4), random.nextInt(3), ALERTS.get(name)));
      }
      manager.watch(this::hear);
      pass(2);
      for (second = 0; second < SECONDS && mistakes.isEmpty(); second++) {
        turbines.forEach(this::change);
        report();
        if (random.nextInt(20) == 0) {
          String farm = turbines.get(random.nextInt(turbines.size())).name;
          String state = STATES.get(random.nextInt(STATES.size()));
          run(
              "DELETE FROM tallow_alert_history WHERE key LIKE '%%%s%%' OR state = '%s'"
                  .formatted(farm, state));
        }
        pass(1);
      }
      assertThat(mistakes).isEmpty();
      assertThat(holds).as("hot turbines that left the window").isPositive();
      turbines.forEach(turbine -> turbine.withholdsUntil = 0);
      for (; second < SECONDS + 20; second++) {
        report();
        pass(1);
      }
      assertThat(mistakes).isEmpty();
      List<String> hot =
          turbines.stream().filter(each -> each.isHot).map(each -> each.name).toList();
      ALERTS.keySet().forEach(name -> assertThat(manager.firing(name, "farm")).isEqualTo(hot));
      return holds + " holds";
    }

    private void change(Turbine turbine) {
      turbine.isHot ^= random.nextInt(60) == 0;
      // Only after a report, or two pauses would add up to more than the hold.
      if (turbine.backlog.isEmpty() && random.nextInt(50) == 0) {
        int seconds = random.nextInt(random.nextBoolean() ? 60 : HOLD_SECONDS);
        turbine.withholdsUntil = second + seconds;
        holds += turbine.showsHot && seconds > 2 * WINDOW_SECONDS ? 1 : 0;
      }
    }

    private void report() {
      List<String> lines = new ArrayList<>();
      for (Turbine turbine : turbines) {
        turbine.backlog.add(
            "t,farm=%s oil=%di %d"
                .formatted(turbine.name, turbine.isHot ? 90 : 10, stage.world.wallNanos()));
        if (second >= turbine.withholdsUntil) {
          lines.addAll(turbine.backlog);
          turbine.backlog.clear();
          turbine.showsSince = turbine.showsHot == turbine.isHot ? turbine.showsSince : second;
          turbine.showsHot = turbine.isHot;
        }
      }
      if (!lines.isEmpty()) {
        assertThat(
                client.untilDecided(() -> client.write(DATABASE, String.join("\n", lines))).error())
            .isEmpty();
      }
    }

    private void hear(SimulatedAlertmanager.Alarm alarm) {
      turbines.stream()
          .filter(turbine -> turbine.name.equals(alarm.labels().get("farm")))
          .filter(turbine -> second - turbine.showsSince > DELAY_SECONDS)
          .filter(turbine -> turbine.showsHot != manager.fires(alarm))
          .forEach(turbine ->
              mistakes.add(
                  "at second %d, %s %s"
                      .formatted(
                          second,
                          alarm.labels(),
                          turbine.showsHot
                              ? "resolved while it was hot"
                              : "fired while it was cool")));
    }

    Request<?> withoutOldRows(Request<?> request) {
      if (request instanceof StorageRequest.Scan scan
          && scan.targets().getFirst().tableId() == table) {
        long oldest = stage.world.wallNanos() - Duration.ofSeconds(WINDOW_SECONDS).toNanos();
        ScanPlan recent =
            scan.plan().within(Math.max(oldest, scan.plan().minTime()), scan.plan().maxTime());
        return new StorageRequest.Scan(scan.targets(), recent, scan.caller(), scan.vouched());
      }
      return request;
    }
  }
}
