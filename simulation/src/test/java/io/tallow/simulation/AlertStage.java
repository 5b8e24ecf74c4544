package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Three gateways that run alerts, a table of oil temperatures, and an Alertmanager. */
abstract class AlertStage extends SqlStage {
  static final String FAILING = "TallowAlertFailing";
  static final String HOT =
      "SELECT farm, last(oil, time) AS oil FROM t WHERE time > now() - INTERVAL '5 minutes'"
          + " GROUP BY 1 HAVING last(oil, time) > 80";

  /** Time alone cannot change its result, so any run that lacks a row refutes it. */
  static final String WITHOUT_WINDOW =
      "SELECT farm, last(oil, time) AS oil FROM t GROUP BY 1 HAVING last(oil, time) > 80";

  /** How long an alarm is held whose rows have only aged out. */
  static final int HOLD_SECONDS = 300;

  final SimulatedAlertmanager manager = stage.cluster.alertmanager;

  /** The resolutions of the alert "hot". */
  final List<SimulatedAlertmanager.Alarm> resolved = new ArrayList<>();

  AlertStage() {
    this(1);
  }

  AlertStage(long seed) {
    super(new Stage(seed, null, cluster -> cluster.runsAlerts = true));
    stage.cluster.addNode("gateway-3", Role.GATEWAY, "host-gateway-3");
    run("CREATE TABLE t (farm TEXT, time TIMESTAMPTZ, oil BIGINT, PRIMARY KEY (farm, time))");
    manager.watch(alarm -> {
      // A wrong clock may put a resolution minutes ahead.
      if (alarm.endsAt() < manager.now() + Duration.ofHours(1).toNanos()
          && alarm.labels().get("alertname").equals("hot")) {
        resolved.add(alarm);
      }
    });
  }

  final void fire() {
    fire(HOT);
  }

  final void fire(String query) {
    run("CREATE ALERT hot EVERY '1 second' AS " + query);
    oil("a", 90);
    pass(4);
    assertThat(manager.firing("hot", "farm")).containsExactly("a");
  }

  final List<Machine> gateways() {
    return stage.cluster.machines(Role.GATEWAY);
  }

  final List<Machine> evaluators() {
    String names = (String) rows("SELECT gateways FROM system.alerts").getFirst().getFirst();
    return List.of(names.split(",", -1)).stream().map(stage.world::machine).toList();
  }

  final long idOf(String table) {
    return stage.state().catalog().tables().stream()
        .filter(each -> each.schema().name().equals(table))
        .findAny()
        .orElseThrow()
        .schema()
        .id();
  }

  final void oil(String farm, int degrees) {
    run("INSERT INTO t VALUES ('%s', now(), %d)".formatted(farm, degrees));
  }

  final void pass(int seconds) {
    stage.world.runFor(Duration.ofSeconds(seconds));
  }
}
