package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.SchemaChange;
import io.tallow.wire.CoordinatorRequest.BeginRewrite;
import io.tallow.wire.Operation;
import io.tallow.wire.Operation.Restore.Ttl;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What alerts do, and that no fault resolves or hides an alarm (S31). */
class AlertsTest extends AlertStage {
  @Test
  void anAlarmIsPendingFiresAndResolves() {
    run("CREATE ALERT hot EVERY '2 seconds' FOR '6 seconds' KEY (farm) AS " + HOT);
    oil("a", 90);
    oil("b", 10);
    pass(3);
    assertThat(rows("SELECT name, key, state, error FROM system.alerts").toString())
        .isEqualTo("[[hot, {\"farm\":\"a\"}, pending, null]]");
    assertThat(manager.firing("hot")).isEmpty();
    pass(6);
    assertThat(manager.firing("hot"))
        .singleElement()
        .satisfies(alarm -> {
          assertThat(alarm.labels())
              .isEqualTo(
                  Map.of(
                      "alertname",
                      "hot",
                      "database",
                      "south",
                      "tallow_cluster",
                      "simulated",
                      "farm",
                      "a"));
          assertThat(alarm.annotations()).isEqualTo(Map.of("oil", "90"));
        });
    oil("a", 20);
    pass(4);
    assertThat(manager.firing("hot")).isEmpty();
    assertThat(rows("SELECT * FROM system.alerts")).isEmpty();
    assertThat(rows("SELECT state FROM tallow_alert_history ORDER BY time").toString())
        .isEqualTo("[[pending], [firing], [resolved]]");
  }

  @Test
  void twoGatewaysRunItAndAThirdStepsInWithoutCoordinators() {
    fire();
    List<Machine> two = evaluators();
    assertThat(two).hasSize(2);
    Machine third = gateways().stream().filter(each -> !two.contains(each)).findAny().orElseThrow();
    stage.cluster.machines(Role.COORDINATOR).forEach(Machine::kill);
    two.forEach(Machine::kill);
    var survivor = new TextClient(stage.world, stage.cluster, third);
    assertThat(stage.await(survivor.write(DATABASE, "t,farm=b oil=95i")).status()).isEqualTo(204);
    pass(6);
    assertThat(manager.firing("hot", "farm")).containsExactly("a", "b");
    assertThat(survivor.decide(DATABASE, "SELECT state FROM system.alerts").rows().rows())
        .hasSize(2);
    assertThat(resolved).isEmpty();
  }

  @Test
  void aGatewayThatReachesAlertmanagerTakesThePlaceOfTwoThatDoNot() {
    fire();
    manager.refused.addAll(evaluators());
    oil("b", 95);
    pass(9);
    assertThat(manager.firing("hot", "farm")).containsExactly("a", "b");
    manager.refused.clear();
    pass(5);
    assertThat(evaluators()).hasSize(2);
    assertThat(resolved).isEmpty();
  }

  @Test
  void aFailingQueryRaisesAnAlarmOfItsOwnAndResolvesNone() {
    fire();
    run("ALTER TABLE t RENAME TO old");
    pass(60);
    assertThat(manager.firing(FAILING, "alert")).containsExactly("hot", "hot");
    assertThat(rows("SELECT state, error FROM system.alerts").toString())
        .isEqualTo("[[failing, table \"t\" does not exist], [firing, null]]");
    run("CREATE VIEW t AS SELECT * FROM old");
    pass(3);
    assertThat(manager.firing(FAILING)).isEmpty();
    assertThat(manager.firing("hot", "farm")).containsExactly("a");
    assertThat(resolved).isEmpty();
  }

  @Test
  void itReadsTheTableThatHasTheNameNow() {
    fire();
    run(
        "CREATE TABLE fresh (farm TEXT, time TIMESTAMPTZ, oil BIGINT, PRIMARY KEY (farm, time))",
        "INSERT INTO fresh VALUES ('b', now(), 99)",
        "ALTER TABLE t RENAME TO old; ALTER TABLE fresh RENAME TO t");
    pass(3);
    assertThat(manager.firing("hot", "farm")).containsExactly("a", "b");
    pass(HOLD_SECONDS - 10);
    oil("b", 99);
    pass(10);
    assertThat(manager.firing("hot", "farm")).containsExactly("b");
  }

  @Test
  void anOutageLongerThanTheWindowResolvesNothingBeforeCollectorsCatchUp() {
    fire();
    stage.cluster.machines().forEach(Machine::losePower);
    pass(400);
    stage.cluster.machines().forEach(stage.cluster::bootIfDown);
    pass(20);
    assertThat(rows(HOT)).isEmpty();
    oil("a", 91);
    pass(60);
    assertThat(manager.firing("hot", "farm")).containsExactly("a");
    assertThat(resolved).isEmpty();
  }

  @Test
  void newEvaluatorsResolveWhatEndedWhileNoneRan() {
    fire();
    gateways().forEach(Machine::kill);
    pass(400);
    assertThat(manager.firing("hot")).hasSize(1);
    gateways().forEach(stage.cluster::bootIfDown);
    pass(HOLD_SECONDS + 40);
    assertThat(manager.firing("hot")).isEmpty();
  }

  @Test
  void anAlarmThatACutOffGatewayRepeatedUntilItDiedIsResolved() {
    fire();
    Machine cutOff = evaluators().getFirst();
    stage.cluster.machines().stream()
        .filter(other -> !other.equals(cutOff))
        .forEach(other -> stage.world.links().cutBothWays(cutOff.address(), other.address()));
    pass(10);
    oil("a", 10);
    pass(60);
    assertThat(manager.firing("hot")).hasSize(1);
    stage.killForAWhile(cutOff, Duration.ofSeconds(1));
    stage.world.links().heal();
    pass(40);
    assertThat(manager.firing("hot")).isEmpty();
  }

  @Test
  void anAlarmThatTheHistoryNeverHadIsResolved() {
    fire();
    run("DROP TABLE tallow_alert_history");
    stage.cluster.machines(Role.COORDINATOR).forEach(Machine::kill);
    assertThat(stage.await(client.write(DATABASE, "t,farm=b oil=95i")).status()).isEqualTo(204);
    pass(2);
    assertThat(manager.firing("hot", "farm")).containsExactly("a", "b");
    gateways().forEach(Machine::kill);
    pass(400);
    stage.cluster.machines().forEach(stage.cluster::bootIfDown);
    oil("b", 10);
    pass(40);
    assertThat(manager.firing("hot", "farm")).containsExactly("a");
  }

  @Test
  void anAlarmThatTheHistoryShowsAsClearedIsResolved() {
    fire();
    run(
        "INSERT INTO tallow_alert_history SELECT name, key, now(), 'cleared' FROM tallow_alert_history");
    gateways().forEach(gateway -> stage.killForAWhile(gateway, Duration.ofSeconds(400)));
    pass(440 + HOLD_SECONDS);
    assertThat(manager.firing("hot")).isEmpty();
  }

  @Test
  void anAlarmThatAGatewayRepeatedUntilItWasLostForGoodIsResolved() {
    fire();
    Machine cutOff = evaluators().getFirst();
    stage.cluster.machines().stream()
        .filter(other -> !other.equals(cutOff))
        .forEach(other -> stage.world.links().cutBothWays(cutOff.address(), other.address()));
    pass(10);
    oil("a", 10);
    pass(60);
    resolved.clear();
    pass(120);
    assertThat(resolved).as("resolutions of an alarm that is being repeated").isEmpty();
    cutOff.kill();
    pass(60);
    assertThat(manager.firing("hot")).isEmpty();
  }

  @Test
  void theAlarmsOfAnAlertThatWasDroppedWhileNobodyRanItAreResolved() {
    fire();
    gateways().forEach(Machine::kill);
    var drop = new SchemaChange.DropAlert(DATABASE, "hot", false);
    stage.cluster.addNode("gateway-4", Role.GATEWAY, "host-gateway-4");
    manager.refused.addAll(gateways());
    var _ = stage.await(stage.change(drop));
    gateways().forEach(Machine::kill);
    manager.refused.clear();
    gateways().forEach(stage.cluster::bootIfDown);
    pass(40);
    assertThat(manager.firing("hot")).isEmpty();
  }

  @Test
  void anotherClustersAlarmsAreLeftAlone() {
    fire();
    for (String alert : List.of("hot", "other")) {
      var _ =
          manager
              .seenFrom(gateways().getFirst())
              .post(
                  """
                  [{"labels": {"alertname": "%s", "database": "south", "farm": "far",
                    "tallow_cluster": "another"}, "annotations": {},
                    "startsAt": "2020-01-01T00:00:00Z", "endsAt": "2200-01-01T00:00:00Z"}]\
                  """
                      .formatted(alert)
                      .getBytes(StandardCharsets.UTF_8));
    }
    pass(120);
    assertThat(manager.firing("hot", "farm")).containsExactly("a", "far");
    assertThat(manager.firing("other")).hasSize(1);
  }

  @Test
  void aGatewayThatMissedANewDefinitionLeavesItsAlarmsAlone() {
    fire();
    Machine behind = evaluators().getFirst();
    stage.world.links().allowRelays(false);
    stage.cut(List.of(behind), Role.COORDINATOR);
    run("CREATE OR REPLACE ALERT hot EVERY '1 second' AS " + HOT.replace("80", "50"));
    oil("b", 60);
    pass(100);
    assertThat(manager.firing("hot", "farm")).containsExactly("a", "b");
    assertThat(resolved).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGatewayThatMissedANewDefinitionResolvesNothingByTheOld(boolean isAlone) {
    fire();
    List<Machine> behind = List.of(evaluators().getFirst());
    Machine other = evaluators().getLast();
    stage.world.links().allowRelays(false);
    stage.cut(behind, Role.COORDINATOR);
    if (isAlone) {
      stage.cut(behind, Role.GATEWAY);
    }
    var informed = new TextClient(stage.world, stage.cluster, other);
    String replace = "CREATE OR REPLACE ALERT hot EVERY '10 seconds' AS " + HOT.replace("80", "50");
    assertThat(stage.await(informed.sql(DATABASE, replace)).error()).isEmpty();
    assertThat(stage.await(informed.write(DATABASE, "t,farm=a oil=60i")).status()).isEqualTo(204);
    pass(100);
    assertThat(resolved).isEmpty();
    stage.world.links().heal();
    oil("a", 10);
    pass(40);
    assertThat(manager.firing("hot")).isEmpty();
  }

  @Test
  void aGatewayThatMissedTheEndOfAPauseResolvesNothing() {
    fire();
    List<Machine> behind = List.of(evaluators().getFirst());
    var informed = new TextClient(stage.world, stage.cluster, evaluators().getLast());
    manager.refused.addAll(behind);
    run("ALTER ALERT hot PAUSE");
    pass(3);
    stage.world.links().allowRelays(false);
    stage.cut(behind, Role.COORDINATOR);
    assertThat(stage.await(informed.sql(DATABASE, "ALTER ALERT hot RESUME")).error()).isEmpty();
    pass(5);
    resolved.clear();
    manager.refused.clear();
    pass(30);
    assertThat(resolved).isEmpty();
  }

  @Test
  void aSlowRunYieldsToTheOtherGatewaysLaterOne() {
    fire();
    Machine slow = evaluators().getFirst();
    var quick = new TextClient(stage.world, stage.cluster, evaluators().getLast());
    stage
        .cluster
        .machines(Role.STORAGE)
        .forEach(node ->
            stage.world.links().impair(node.address(), slow.address(), Duration.ofMillis(1200), 0));
    for (int i = 0; i < 10; i++) {
      assertThat(stage.await(quick.write(DATABASE, "t,farm=a oil=10i")).status()).isEqualTo(204);
      stage.until("the alarm resolves", () -> manager.firing("hot").isEmpty());
      assertThat(stage.await(quick.write(DATABASE, "t,farm=a oil=90i")).status()).isEqualTo(204);
      stage.until("the alarm is back", () -> !manager.firing("hot").isEmpty());
      resolved.clear();
      pass(6);
      assertThat(resolved).isEmpty();
    }
  }

  @Test
  void alarmsResolveWithoutCoordinatorsAndWithoutAGateway() {
    fire();
    oil("b", 90);
    pass(2);
    stage.cluster.machines(Role.COORDINATOR).forEach(Machine::kill);
    pass(5);
    assertThat(stage.await(client.write(DATABASE, "t,farm=a oil=10i")).status()).isEqualTo(204);
    pass(2);
    assertThat(manager.firing("hot", "farm")).containsExactly("b");
    stage.cluster.machines().forEach(stage.cluster::bootIfDown);
    pass(5);
    evaluators().getFirst().losePower();
    pass(5);
    oil("b", 10);
    pass(2);
    assertThat(manager.firing("hot")).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "the silent gateway may know a later definition",
      withExceptions = AssertionError.class)
  void anAlarmResolvesWhileTheCoordinatorsAndAGatewayAreAway() {
    fire();
    Machine survivor = evaluators().getFirst();
    Machine lost = evaluators().getLast();
    stage.cluster.machines(Role.COORDINATOR).forEach(Machine::kill);
    lost.losePower();
    pass(5);
    var writer = new TextClient(stage.world, stage.cluster, survivor);
    var _ = stage.await(writer.write(DATABASE, "t,farm=a oil=10i"));
    pass(10);
    assertThat(manager.firing("hot")).isEmpty();
  }

  /** Nothing can stop such a request: see journal/alerts-without-a-lock.md. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAlarmThatADelayedResolutionEndsIsBackInASecond(boolean senderDies) {
    fire();
    pass(130);
    Machine sender = evaluators().getFirst();
    manager.delayed.add(sender);
    oil("a", 10);
    pass(2);
    if (senderDies) {
      sender.kill();
    }
    oil("a", 90);
    pass(41);
    manager.deliverLateRequests();
    assertThat(manager.firing("hot")).isEmpty();
    stage.world.runFor(Duration.ofMillis(1100));
    assertThat(manager.firing("hot")).hasSize(1);
  }

  @Test
  void restartsDoNotDelayAPendingAlarm() {
    run("CREATE ALERT hot EVERY '1 second' FOR '1 minute' AS " + HOT);
    oil("a", 90);
    pass(40);
    gateways().forEach(gateway -> stage.killForAWhile(gateway, Duration.ofSeconds(1)));
    pass(23);
    assertThat(manager.firing("hot", "farm")).containsExactly("a");
  }

  @Test
  void aWrongClockResolvesNothing() {
    fire();
    evaluators().getFirst().shiftWallClock(Duration.ofMinutes(10));
    pass(60);
    assertThat(resolved).isEmpty();
  }

  @Test
  void linesThatAGatewayWithASlowClockDatesRaiseAlarms() {
    fire();
    Machine slow = gateways().getLast();
    slow.shiftWallClock(Duration.ofMinutes(-10));
    pass(2);
    var collector = new TextClient(stage.world, stage.cluster, slow);
    assertThat(stage.await(collector.write(DATABASE, "t,farm=b oil=95i")).status()).isEqualTo(204);
    pass(2);
    assertThat(manager.firing("hot", "farm")).containsExactly("a", "b");
    assertThat(collector.decide(DATABASE, "SELECT farm FROM t WHERE time <= now()").rows().rows())
        .hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"-PT0.2S", "-PT3H", "PT3H", "PT30H"})
  void alertmanagersClockDoesNotMatter(Duration skew) {
    manager.skew = skew;
    fire();
    assertThat(manager.now() - manager.firing("hot").getFirst().startsAt())
        .isBetween(0L, Duration.ofSeconds(10).toNanos());
    oil("b", 90);
    pass(60);
    assertThat(resolved).isEmpty();
    oil("a", 10);
    pass(2);
    assertThat(manager.firing("hot", "farm")).containsExactly("b");
    run("DROP TABLE tallow_alert_history");
    gateways().forEach(gateway -> stage.killForAWhile(gateway, Duration.ofSeconds(400)));
    pass(440 + HOLD_SECONDS);
    assertThat(manager.firing("hot")).as("orphans").isEmpty();
    oil("c", 90);
    pass(2);
    assertThat(manager.firing("hot", "farm")).containsExactly("c");
    run("DROP ALERT hot");
    pass(3);
    assertThat(manager.firing("hot")).isEmpty();
  }

  @Test
  void aResolutionIsSentAgainIfAlertmanagersClockHasJumpedBack() {
    fire();
    pass(130);
    manager.skew = Duration.ofHours(-3);
    oil("a", 10);
    pass(3);
    assertThat(manager.firing("hot")).isEmpty();
  }

  @Test
  void anotherClustersAlarmWithTheSameKeyOutlivesOurs() {
    fire();
    manager.hear(manager.firing("hot").getFirst(), "another");
    oil("a", 10);
    pass(120);
    assertThat(manager.firing("hot", "tallow_cluster")).containsExactly("another");
  }

  @Test
  void anAlertmanagerThatWasAwayHearsOfEverything() {
    fire();
    List<String> raised = new ArrayList<>();
    manager.watch(alarm ->
        raised.addAll(manager.fires(alarm) ? List.of(alarm.labels().get("farm")) : List.of()));
    manager.refused.addAll(gateways());
    manager.restart();
    oil("b", 90);
    pass(5);
    assertThat(rows("SELECT DISTINCT error FROM system.alerts").toString())
        .contains("no Alertmanager");
    oil("b", 10);
    pass(60);
    manager.refused.clear();
    pass(20);
    assertThat(raised).contains("a", "b");
    assertThat(manager.firing("hot", "farm")).containsExactly("a");
  }

  @Test
  void pausingAndDroppingResolveAndReplacingDoesNot() {
    fire();
    run("CREATE OR REPLACE ALERT hot EVERY '3 seconds' FOR '1 hour' AS " + HOT);
    pass(10);
    assertThat(resolved).isEmpty();
    run("ALTER ALERT hot PAUSE");
    pass(3);
    assertThat(manager.firing("hot")).isEmpty();
    run("CREATE OR REPLACE ALERT hot EVERY '1 second' AS " + HOT, "ALTER ALERT hot RESUME");
    pass(3);
    assertThat(manager.firing("hot")).hasSize(1);
    run("DROP ALERT hot", "DROP ALERT IF EXISTS hot");
    pass(3);
    assertThat(manager.firing("hot")).isEmpty();
    fire();
    run("DROP DATABASE south");
    pass(3);
    assertThat(manager.firing("hot")).isEmpty();
    assertThat(stage.state().catalog().alerts()).isEmpty();
  }

  @Test
  void anInferredKeyHidesNoRow() {
    run(
        "CREATE TABLE n (farm TEXT, turbine INT, time TIMESTAMPTZ, PRIMARY KEY (farm, turbine, time))",
        "INSERT INTO n VALUES ('a', 1, now()), ('a', 2, now())",
        "CREATE ALERT tags EVERY '1 second' AS SELECT farm, turbine FROM n",
        "CREATE ALERT merged EVERY '1 second' KEY (farm) AS SELECT farm, turbine FROM n",
        "CREATE ALERT unclear EVERY '1 second' AS SELECT farm, turbine + 1 AS next FROM n");
    pass(3);
    assertThat(manager.firing("tags", "turbine")).containsExactly("1", "2");
    assertThat(manager.firing("merged")).hasSize(1);
    assertThat(manager.firing(FAILING, "alert")).containsExactly("unclear", "unclear");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT turbine AS unit, count(turbine), max(oil) FROM n GROUP BY 1",
        "SELECT turbine AS unit, oil FROM plain",
        "SELECT turbine AS unit, oil FROM minutes",
        "WITH w AS (SELECT turbine::bigint AS unit FROM n) SELECT unit FROM w UNION SELECT unit FROM w"
      })
  void anInferredKeyHasATagUnderAnyName(String query) {
    run(
        "CREATE TABLE n (turbine INT, time TIMESTAMPTZ, oil FLOAT8, PRIMARY KEY (turbine, time))",
        "CREATE VIEW plain AS SELECT * FROM n",
        "CREATE MATERIALIZED VIEW minutes AS SELECT date_trunc('minute', time) AS time, turbine, max(oil) AS oil FROM n GROUP BY 1, 2",
        "CREATE ALERT hot EVERY '1 second' AS " + query);
    assertThat(rows("SHOW ALERTS").getFirst().get(4)).isEqualTo("unit");
  }

  @Test
  void anErrorThatQuotesAnEmojiIsCutBetweenCharacters() {
    oil("x".repeat(99) + "\ud83d\udd27 and more", 1);
    run("CREATE ALERT hot EVERY '1 second' AS SELECT 1 AS n FROM t WHERE farm::float8 > 5");
    pass(3);
    assertThat(manager.firing(FAILING).getFirst().annotations().get("error"))
        .endsWith("x\ud83d\udd27...\"");
  }

  @Test
  void theListIsNotEmptyWhileAlertsArePausedOrAlertmanagerIsAway() {
    String list = "SELECT name, state, error FROM system.alerts";
    run("CREATE ALERT hot EVERY '1 second' AS " + HOT, "ALTER ALERT hot PAUSE");
    assertThat(rows(list).toString()).isEqualTo("[[hot, paused, null]]");
    run("ALTER ALERT hot RESUME");
    manager.refused.addAll(gateways());
    pass(35);
    assertThat(rows(list).toString()).isEqualTo("[[hot, failing, no Alertmanager takes alarms]]");
    manager.refused.clear();
    pass(2);
    assertThat(rows(list)).isEmpty();
  }

  @Test
  void aSiteThatHasHandedOverLeavesItsAlarmsToTheNext(@TempDir Path folder) {
    run("CREATE ALERT hot EVERY '1 second' AS " + HOT.replace("5 minutes", "40 seconds"));
    var _ = StageArchive.start(stage, folder);
    oil("a", 90);
    pass(3);
    assertThat(stage.run(new Operation.HandOver()).failure()).isNull();
    pass(HOLD_SECONDS + 80);
    assertThat(manager.firing("hot")).hasSize(1);
    long number = stage.state().archive().handOver().number();
    assertThat(stage.run(new Operation.CancelHandOver(number)).failure()).isNull();
    pass(HOLD_SECONDS + 40);
    assertThat(manager.firing("hot")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAttachEndsTheAlarmsOfASiteThatFellSilentBeforeIt(
      boolean firstLives, @TempDir Path folder) {
    fire();
    oil("b", 90);
    pass(2);
    StageArchive archive = StageArchive.start(stage, folder);
    List<SimulatedAlertmanager.Alarm> firsts = manager.firing("hot");
    var second =
        new SqlStage(
            new Stage(
                2,
                null,
                cluster -> {
                  cluster.runsAlerts = true;
                  cluster.alertmanager.cluster = "second";
                })) {};
    SimulatedAlertmanager shared = second.stage.cluster.alertmanager;
    shared.skew = Duration.ofHours(3);
    shared.watch(_ -> assertThat(shared.firing("hot", "farm")).contains("a"));
    firsts.forEach(alarm -> shared.hear(alarm, manager.cluster));
    second.run("DROP DATABASE south");
    second.stage.world.runFor(Duration.ofMinutes(1));
    new StageArchive(second.stage, folder).attach(DATABASE, DATABASE, archive.latest(), Ttl.KEEP);
    second.client.skipKeysOf(client);
    second.run("DELETE FROM t WHERE farm = 'b'");
    second.stage.world.runFor(Duration.ofSeconds(15));
    if (firstLives) {
      firsts.forEach(alarm -> shared.hear(alarm, manager.cluster));
    }
    second.stage.world.runFor(Duration.ofSeconds(HOLD_SECONDS + 50));
    assertThat(shared.firing("hot", "tallow_cluster"))
        .isEqualTo(firstLives ? List.of("second", "simulated", "simulated") : List.of("second"));
  }

  @Test
  void fullDisksThatEmptyTheWindowResolveNothing() {
    run("CREATE ALERT hot EVERY '1 second' AS " + HOT.replace("5 minutes", "20 seconds"));
    oil("a", 90);
    pass(3);
    fillDisks();
    pass(HOLD_SECONDS + 60);
    assertThat(manager.firing("hot")).hasSize(1);
    assertThat(manager.firing(FAILING).getFirst().annotations().get("error"))
        .contains("writes fail");
    assertThat(resolved).isEmpty();
  }

  @Test
  void fullDisksStopTheHoldOfAnAlarmThatWasTakenOver() {
    fire(HOT.replace("5 minutes", "20 seconds"));
    fillDisks();
    pass(30);
    gateways().forEach(Machine::kill);
    gateways().forEach(stage.cluster::bootIfDown);
    pass(HOLD_SECONDS + 100);
    assertThat(resolved).isEmpty();
    assertThat(manager.firing(FAILING).getFirst().annotations().get("error"))
        .contains("writes fail");
  }

  /** The refusals last for longer than the window, or end shortly before it is empty. */
  @ParameterizedTest
  @ValueSource(ints = {HOLD_SECONDS + 60, 90, 25, 15})
  void regionsThatAloneRefuseWritesResolveNothing(int seconds) {
    run(
        "CREATE TABLE wide (farm TEXT, time TIMESTAMPTZ, oil BIGINT, note TEXT, PRIMARY KEY (farm, time)) WITH (regions = 8)",
        "CREATE ALERT hot EVERY '1 second' AS "
            + HOT.replace("5 minutes", "40 seconds").replace(" t ", " wide "));
    List<String> farms = IntStream.range(0, 24).mapToObj(number -> "f" + number).toList();
    Supplier<List<CompletableFuture<TextClient.Answer>>> collect =
        () ->
            farms.stream()
                .map(farm -> client.write(DATABASE, "wide,farm=" + farm + " oil=90i"))
                .toList();
    collect.get().forEach(stage::await);
    pass(3);
    CompletableFuture<Void> flushes = fillOneOwnersMemory();
    for (int passed = 0; passed < seconds; passed += 5) {
      var writes = collect.get();
      pass(5);
      assertThat(writes.stream().map(write -> write.join().status())).contains(204, 503);
      assertThat(rows("SELECT DISTINCT farm FROM wide")).hasSameSizeAs(farms);
    }
    if (seconds > 40) {
      assertThat(manager.firing(FAILING).getFirst().annotations().get("error"))
          .contains("writes fail");
    }
    flushes.complete(null);
    pass(20);
    collect.get().forEach(stage::await);
    pass(10);
    assertThat(resolved).isEmpty();
    assertThat(manager.firing(FAILING)).isEmpty();
    pass(35 + HOLD_SECONDS);
    assertThat(manager.firing("hot")).isEmpty();
  }

  /** Holds all flushes until the result is completed. The history's owner keeps its room. */
  private CompletableFuture<Void> fillOneOwnersMemory() {
    CompletableFuture<Void> flushes =
        stage.cluster.holdStorageCalls((_, request) -> request instanceof BeginRewrite);
    String ballast = "wide,farm=f0 note=\"%s\" ".formatted("x".repeat(60_000));
    for (int row = 0; stage.await(client.write(DATABASE, ballast + row)).succeeded(); row++) {
      assertThat(row).isLessThan(5000);
    }
    run("INSERT INTO tallow_alert_history (name, key, time) VALUES ('', '', now())");
    return flushes;
  }

  @Test
  void textStaysText() {
    String farm = "'); DROP TABLE t; -- \"{{ .x }}\" $1 \\ \u00e9\n";
    run("CREATE ALERT \"h'o\"\"t\" EVERY '1 second' AS SELECT farm, oil AS \"\u00b0C\" FROM t");
    oil(farm.replace("'", "''"), 90);
    pass(3);
    assertThat(manager.firing("h'o\"t", "farm")).containsExactly(farm);
    assertThat(manager.firing("h'o\"t").getFirst().annotations()).isEqualTo(Map.of("_C", "90"));
    assertThat(rows("SELECT name FROM tallow_alert_history").toString()).isEqualTo("[[h'o\"t]]");
  }

  @Test
  void aHistoryThatWasDroppedGetsTheOpenAlarmsAgain() {
    fire();
    run("DROP TABLE tallow_alert_history");
    pass(35);
    assertThat(rows("SELECT DISTINCT state FROM tallow_alert_history").toString())
        .isEqualTo("[[firing]]");
  }

  @Test
  void tooManyRowsFailTheAlertAndStillRaiseTheFirst() {
    run(
        "CREATE ALERT hot EVERY '2 seconds' KEY (n) AS SELECT n FROM t, generate_series(1, 10001) n");
    oil("a", 1);
    pass(4);
    assertThat(manager.firing("hot")).hasSize(10_000);
    assertThat(manager.firing(FAILING).getFirst().annotations().get("error"))
        .contains("10000 keys");
  }

  @Test
  void theStatementThatIsShownMakesTheSameAlert() {
    run(
        "CREATE TABLE \"Big\" (\"Farm\" TEXT, time TIMESTAMPTZ, PRIMARY KEY (\"Farm\", time))",
        "CREATE ALERT a EVERY '90 seconds' FOR '1 hour' AS SELECT big.farm FROM south.big");
    Object shown = rows("SHOW CREATE ALERT a").getFirst().getFirst();
    assertThat(shown.toString()).contains("public.\"Big\"").doesNotContain("south");
    List<List<Object>> listed = rows("SHOW ALERTS");
    run("DROP ALERT a", shown.toString());
    assertThat(rows("SHOW ALERTS")).isEqualTo(listed).hasSize(1);
  }

  @Test
  void badDefinitionsAreRefusedAndLeaveNothing() {
    Map.of(
            "AS SELECT 1", "needs a period",
            "EVERY '10 ms' AS SELECT 1", "from 1 second",
            "EVERY '5' AS SELECT 1", "with a unit",
            "EVERY '5s' KEY (x) AS SELECT farm FROM t", "does not select",
            "EVERY '5s' AS SELECT farm AS database FROM t", "cannot be a label",
            "EVERY '5s' AS SELECT farm AS \"a b\" FROM t", "cannot be a label",
            "EVERY '5s' AS SELECT farm FROM north.fleet", "another database",
            "EVERY '5s' AS SELECT node FROM system.nodes", "system table",
            "EVERY '5s' AS SELECT pg_advisory_lock(1)", "pg_advisory_lock",
            "EVERY '5s' AS SELECT nothing FROM t", "nothing")
        .forEach((rest, error) -> assertThat(errorOf("CREATE ALERT a " + rest)).contains(error));
    assertThat(errorOf("CREATE ALERT a EVERY '5s' AS SELECT farm AS tallow_cluster FROM t"))
        .contains("cannot be a label");
    assertThat(errorOf("DROP ALERT a")).contains("does not exist");
    assertThat(rows("SHOW TABLES")).hasSize(1);
    fire();
    assertThat(errorOf("CREATE ALERT hot EVERY '5s' AS SELECT 1")).contains("already exists");
  }

  @Test
  void versionFiveRefusesAlerts() {
    var old = new SqlStage(Stage.heldAtVersion(5)) {};
    assertThat(old.errorOf("CREATE ALERT a EVERY '5s' AS SELECT 1"))
        .contains("needs cluster version 6");
    assertThat(old.rows("SHOW ALERTS")).isEmpty();
    assertThat(old.rows("SELECT * FROM system.alerts")).isEmpty();
  }
}
