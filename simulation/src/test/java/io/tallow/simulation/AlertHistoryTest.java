package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.SchemaChange;
import io.tallow.wire.Role;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The history is an audit of the alarms, and never causes a notice (S31). */
class AlertHistoryTest extends AlertStage {
  private static final String STATES = "SELECT state FROM tallow_alert_history ORDER BY time";

  @Test
  void forgedRowsReachNoAlertmanagerAndAreClosed() {
    fire();
    List<Map<String, String>> labels = new ArrayList<>();
    manager.watch(alarm -> labels.add(alarm.labels()));
    run(
        """
        INSERT INTO tallow_alert_history VALUES
          ('hot', '{"database":"north","farm":"a"}', now(), 'firing', now(), '{}'),
          ('hot', '{"database":"north","farm":"x","tallow_cluster":"another"}', now(), 'firing', now(), '{}'),
          ('hot', '{"farm":"a","tallow_cluster":"another"}', now(), 'firing', now(), '{}'),
          ('hot', '{"farm":"x","severity":"page"}', now(), 'firing', now(), '{}'),
          ('hot', '{"a b":"c"}', now(), 'firing', now(), '{}'),
          ('hot', '{"a b":"d"}', now(), 'pending', now(), '{}'),
          ('hot', 'null', now(), 'firing', now(), '{'), ('hot', '{}', now(), 'firing', NULL, NULL)\
        """);
    pass(40);
    restartGateways();
    for (int minute = 0; minute < 11; minute++) {
      oil("a", 90);
      pass(60);
    }
    assertThat(labels)
        .containsOnly(
            Map.of(
                "alertname",
                "hot",
                "database",
                "south",
                "tallow_cluster",
                "simulated",
                "farm",
                "a"));
    assertThat(resolved).isEmpty();
    assertThat(
            rows("SELECT last(state, time) FROM tallow_alert_history WHERE since IS NOT NULL GROUP BY key ORDER BY key")
                .toString())
        .isEqualTo(
            "[[resolved], [resolved], [cleared], [resolved], [resolved], [resolved], [firing], [resolved]]");
  }

  @Test
  void anAlarmWhoseResolutionWasDeletedStaysResolved() {
    run("CREATE ALERT hot EVERY '20 seconds' AS " + HOT);
    oil("a", 90);
    pass(25);
    oil("a", 10);
    pass(25);
    run("DELETE FROM tallow_alert_history WHERE state = 'resolved'");
    manager.watch(alarm -> assertThat(manager.fires(alarm)).isFalse());
    pass(150);
    assertThat(manager.firing("hot")).isEmpty();
  }

  @Test
  void aClockThatWasAheadDoesNotDateTheEnd() {
    stage.cluster.machines().forEach(each -> each.shiftWallClock(Duration.ofMinutes(10)));
    pass(5);
    fire(WITHOUT_WINDOW);
    stage.cluster.machines().forEach(each -> each.shiftWallClock(Duration.ofMinutes(-10)));
    pass(5);
    run("DELETE FROM t");
    pass(10);
    assertThat(
            rows("SELECT DISTINCT time < now() FROM tallow_alert_history WHERE state = 'resolved'"))
        .containsExactly(List.of(1L));
  }

  @Test
  void quotasDoNotApplyToIt() {
    run(
        "ALTER DATABASE south SET (max_series = 1, max_samples_per_second = 1)",
        "CREATE ALERT hot EVERY '1 second' KEY (n) AS SELECT n FROM generate_series(1, 50) n");
    pass(3);
    run("DROP ALERT hot");
    pass(3);
    assertThat(
            rows("SELECT state, count(DISTINCT key) FROM tallow_alert_history GROUP BY 1 ORDER BY 1")
                .toString())
        .isEqualTo("[[firing, 50], [resolved, 50]]");
  }

  /** The history is slower to read than the alert's table. */
  @Test
  void restartsWithinThePeriodKeepAnAlarmFiring() {
    oil("a", 90);
    String query = HOT.replace("5 minutes", "1 day");
    run("CREATE ALERT hot EVERY '1 hour' AS " + query);
    pass(3);
    run("CREATE OR REPLACE ALERT hot EVERY '1 hour' FOR '2 hours' AS " + query);
    pass(3);
    String start = "SELECT date_trunc('second', since) FROM system.alerts";
    Object since = rows(start);
    long history = idOf("tallow_alert_history");
    for (int restart = 0; restart < 2; restart++) {
      var scans =
          stage.cluster.holdStorageRequests(request ->
              request instanceof StorageRequest.Scan scan
                  && scan.targets().getFirst().tableId() == history);
      manager.restart();
      restartGateways();
      pass(3);
      scans.complete(null);
      pass(5);
      assertThat(manager.firing("hot")).hasSize(1);
      assertThat(rows(start)).isEqualTo(since);
    }
    assertThat(rows(STATES).toString()).doesNotContain("pending");
  }

  @Test
  void anAlarmThatOnlyOneGatewayRaisedIsRecordedAsFiring() {
    run("CREATE ALERT hot EVERY '1 second' FOR '4 seconds' AS " + HOT);
    oil("always", 90);
    pass(6);
    Machine slow = evaluators().getFirst();
    var quick = new TextClient(stage.world, stage.cluster, evaluators().getLast());
    stage
        .cluster
        .machines(Role.STORAGE)
        .forEach(node ->
            stage.world.links().impair(slow.address(), node.address(), Duration.ofMillis(400), 0));
    for (int farm = 0; farm < 10; farm++) {
      assertThat(stage.await(quick.write(DATABASE, "t,farm=" + farm + " oil=90i")).status())
          .isEqualTo(204);
      String name = String.valueOf(farm);
      stage.until("it fires", () -> manager.firing("hot", "farm").contains(name));
      assertThat(stage.await(quick.write(DATABASE, "t,farm=" + farm + " oil=10i")).status())
          .isEqualTo(204);
      pass(3);
    }
    assertThat(rows("SELECT DISTINCT key FROM tallow_alert_history WHERE state = 'firing'"))
        .hasSize(11);
  }

  @Test
  void whoeverResolvesADroppedAlertsAlarmRecordsThat() {
    fire();
    manager.refused.addAll(gateways());
    var _ = stage.await(stage.change(new SchemaChange.DropAlert(DATABASE, "hot", false)));
    restartGateways();
    manager.refused.clear();
    pass(40);
    assertThat(manager.firing("hot")).isEmpty();
    assertThat(rows(STATES).getLast()).containsExactly("resolved");
  }

  @Test
  @ExpectedToFail("nobody reads the history of an alert that is gone")
  void aDroppedAlertsAlarmIsClosedThoughItsGatewaysDiedBeforeRecordingThat() {
    fire();
    stage.world.links().allowRelays(false);
    stage.cut(gateways(), Role.STORAGE);
    var _ = stage.await(stage.change(new SchemaChange.DropAlert(DATABASE, "hot", false)));
    stage.until("it resolves", () -> manager.firing("hot").isEmpty());
    gateways().forEach(Machine::kill);
    stage.world.links().heal();
    gateways().forEach(stage.cluster::bootIfDown);
    pass(60);
    assertThat(rows(STATES).getLast()).containsExactly("resolved");
  }

  private void restartGateways() {
    gateways().forEach(Machine::kill);
    gateways().forEach(stage.cluster::bootIfDown);
  }
}
