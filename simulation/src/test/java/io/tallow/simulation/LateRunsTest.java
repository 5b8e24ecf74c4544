package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.Role;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A run that ends late may find rows that are younger than the moment for which it was planned. */
class LateRunsTest extends AlertStage {
  @Test
  void aSpikeThatALateRunFindsDoesNotPassFor() {
    run("CREATE ALERT hot EVERY '1 second' FOR '3 seconds' AS " + HOT);
    oil("lasting", 90);
    pass(6);
    List<String> raised = new ArrayList<>();
    manager.watch(alarm -> raised.add(alarm.labels().get("farm")));
    Machine late = evaluators().getFirst();
    Machine other = gateways().stream().filter(each -> !each.equals(late)).findAny().orElseThrow();
    var collector = new TextClient(stage.world, stage.cluster, other);

    for (int spike = 0; spike < 6; spike++) {
      late.pause();
      stage.world.runFor(Duration.ofMillis(2_600));
      var _ = stage.await(collector.write(DATABASE, "t,farm=spike" + spike + " oil=95i"));
      late.resume();
      stage.world.runFor(Duration.ofMillis(2_300));
      var _ = stage.await(collector.write(DATABASE, "t,farm=spike" + spike + " oil=20i"));
      stage.world.runFor(Duration.ofMillis(3_170));
    }

    assertThat(raised).containsOnly("lasting");
  }

  /** A gateway that was cut off finds its alarm closed in the history, and records it again. */
  @ParameterizedTest
  @CsvSource({"0 seconds, firing, resolved", "1 hour, pending, cleared"})
  void aSlowRunEndsAnAlarmAfterItsLatestEntry(String wait, String open, String end) {
    run("CREATE ALERT hot EVERY '1 second' FOR '%s' AS %s".formatted(wait, WITHOUT_WINDOW));
    oil("a", 90);
    // The history is read again 30 s after the start.
    pass(25);
    long table = idOf("t");
    var scans =
        stage.cluster.holdStorageRequests(request ->
            request instanceof StorageRequest.Scan scan
                && scan.targets().getFirst().tableId() == table);
    pass(2);
    oil("a", 10);
    run(
        "INSERT INTO tallow_alert_history SELECT DISTINCT name, key, now(), '%s' FROM tallow_alert_history"
            .formatted(end));
    String latest = "SELECT last(state, time) FROM tallow_alert_history";
    pass(8);
    assertThat(rows(latest)).containsExactly(List.of(open));

    scans.complete(null);
    pass(10);

    assertThat(manager.firing("hot")).isEmpty();
    assertThat(rows(latest)).containsExactly(List.of(end));
  }

  @Test
  void aLateFirstRunDoesNotCostALongPeriod() {
    oil("a", 90);
    run("CREATE ALERT hot EVERY '10 minutes' FOR '10 minutes' AS " + WITHOUT_WINDOW);
    pass(30);
    oil("b", 90);
    // Each run that begins in the next period is then late.
    List<Machine> owners = stage.cluster.machines(Role.STORAGE);
    owners.forEach(owner -> owner.throttle(0.5, Duration.ofMillis(1_700)));
    String isPending = "SELECT 1 FROM system.alerts WHERE key LIKE '%\"b\"%'";
    for (int second = 0; second < 600 && rows(isPending).isEmpty(); second++) {
      pass(1);
    }
    owners.forEach(Machine::unthrottle);

    pass(590);
    assertThat(manager.firing("hot", "farm")).doesNotContain("b");
    pass(30);
    assertThat(manager.firing("hot", "farm")).contains("b");
  }
}
