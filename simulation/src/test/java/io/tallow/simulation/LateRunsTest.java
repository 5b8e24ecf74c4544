package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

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
