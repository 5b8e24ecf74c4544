package io.tallow.simulation;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.Role;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Alerts among many gateways, in storms, and on a narrow link. */
class AlertLimitsTest extends AlertStage {
  private static final int ALERTS = 12;

  @Test
  void everyAlertRunsAsLongAsAnyGatewayDoes() {
    List<Machine> all = withManyAlerts();
    stage.cluster.machines(Role.COORDINATOR).forEach(Machine::kill);
    all.subList(1, all.size()).forEach(Machine::losePower);
    var last = new TextClient(stage.world, stage.cluster, all.getFirst());
    assertThat(stage.await(last.write(DATABASE, "t,farm=b oil=95i")).status()).isEqualTo(204);
    pass(15);
    IntStream.range(0, ALERTS)
        .forEach(
            each -> assertThat(manager.firing("hot" + each, "farm")).containsExactly("a", "b"));
    stage.cluster.machines().forEach(stage.cluster::bootIfDown);
    pass(15);
    assertThat(numbersOfEvaluators()).containsExactly(2);
  }

  @Test
  void atMostFourRunAnAlertWhileAlertmanagerIsAway() {
    manager.refused.addAll(withManyAlerts());
    pass(40);
    assertThat(numbersOfEvaluators()).containsExactly(4);
  }

  @Test
  void aDeadGatewayAddsNoWorkForThoseFarBehindIt() {
    withManyAlerts().getLast().losePower();
    for (int second = 0; second < 6; second++) {
      pass(1);
      assertThat(numbersOfEvaluators()).allMatch(number -> number <= 2);
    }
  }

  @Test
  void gatewaysWithoutAnAlertmanagerStandInForNoneThatHasOne() {
    fire();
    List<Machine> two = evaluators();
    manager.unset.addAll(two);
    two.forEach(gateway -> stage.killForAWhile(gateway, Duration.ofMillis(1)));
    pass(10);
    oil("b", 90);
    pass(3);
    assertThat(manager.firing("hot", "farm")).containsExactly("a", "b");
  }

  @Test
  void anAlertThatHasKilledTwoGatewaysIsHeldBackFromTheNext() {
    var _ = withManyAlerts();
    List<Machine> killed = plantKiller();
    pass(55);
    assertThat(killed).hasSize(2);
    assertThat(manager.firing(FAILING, "alert")).containsOnly("killer");
    assertThat(manager.firing(FAILING).getFirst().annotations().get("error")).contains("held back");
  }

  @Test
  @ExpectedToFail(
      value = "only a gateway's first run of an alert is watched",
      withExceptions = AssertionError.class)
  void anAlertThatBeginsToKillAfterItsFirstRunsIsHeldBackAfterTwoDeaths() {
    var _ = withManyAlerts();
    List<Machine> killed = plantKiller();
    var killer = stage.cluster.droppedGatewayCalls;
    stage.cluster.droppedGatewayCalls = (_, _) -> false;
    pass(10);
    stage.cluster.droppedGatewayCalls = killer;
    pass(55);
    assertThat(killed).hasSize(2);
  }

  @Test
  void gatewaysThatAnAlertKillsAtEachStartComeToServeTheOthers() {
    fire();
    List<Machine> killed = plantKiller();
    for (int second = 0; second < 40; second++) {
      pass(1);
      gateways().forEach(stage.cluster::bootIfDown);
    }
    assertThat(killed).hasSizeBetween(2, 2 * gateways().size());
    assertThat(manager.firing(FAILING, "alert")).containsOnly("killer");
    oil("b", 90);
    pass(2);
    assertThat(manager.firing("hot", "farm")).containsExactly("a", "b");
    run("CREATE OR REPLACE ALERT killer EVERY '1 second' AS SELECT farm FROM t GROUP BY 1");
    pass(3);
    assertThat(manager.firing("killer")).hasSize(2);
  }

  @Test
  @ExpectedToFail(
      value = "only a gateway's first run of an alert is watched",
      withExceptions = AssertionError.class)
  void anAlertThatTurnsDeadlyLaterIsHeldBackAfterTwoDeaths() {
    var _ = withManyAlerts();
    List<Machine> killed = plantKiller(Duration.ofSeconds(20));
    pass(55);
    assertThat(killed).hasSize(2);
  }

  @Test
  @ExpectedToFail(
      value = "such deaths look like those under a query that kills",
      withExceptions = AssertionError.class)
  void anAlertGoesOnAfterThreeStorageNodesDiedUnderItByChance() {
    run(
        "CREATE TABLE one (k TEXT PRIMARY KEY) WITH (regions = 1)",
        "CREATE ALERT hot EVERY '1 second' AS SELECT k FROM one");
    pass(3);
    var region = stage.state().regions().ofTable(idOf("one")).getFirst();
    var scans = stage.cluster.holdStorageRequests(StorageRequest.Scan.class::isInstance);
    for (int death = 0; death < 3; death++) {
      pass(2);
      Machine owner = stage.owner(stage.now(region));
      stage.killForAWhile(owner, Duration.ofSeconds(5));
      stage.until("an heir is named", () -> !stage.owner(stage.now(region)).equals(owner));
    }
    stage.cluster.holdStorageRequests(_ -> false).complete(null);
    scans.complete(null);
    pass(15);
    assertThat(rows("SELECT error FROM system.alerts WHERE error IS NOT NULL")).isEmpty();
  }

  @Test
  void orderlyStopsDuringFirstRunsHoldNothingBack() {
    run(
        "CREATE TABLE slow (k TEXT PRIMARY KEY) WITH (regions = 1)",
        "INSERT INTO slow VALUES ('a')");
    long table = idOf("slow");
    stage.cluster.droppedGatewayCalls =
        (_, request) ->
            request instanceof StorageRequest.Scan scan
                && scan.targets().getFirst().tableId() == table;
    gateways().forEach(gateway -> stage.killForAWhile(gateway, Duration.ofMillis(1)));
    pass(5);
    var _ = client.sql(DATABASE, "CREATE ALERT hot EVERY '1 second' AS SELECT k FROM slow");
    for (int stop = 0; stop < 2; stop++) {
      pass(3);
      gateways().forEach(manager::stopInOrder);
      pass(5);
      assertThat(manager.firing("hot")).isEmpty();
      if (stop == 1) {
        stage.cluster.droppedGatewayCalls = (_, _) -> false;
      }
      gateways().forEach(stage.cluster::bootIfDown);
    }
    pass(10);
    assertThat(manager.firing("hot")).hasSize(1);
    assertThat(rows("SELECT state FROM system.alerts WHERE error LIKE '%held back%'")).isEmpty();
  }

  /** Makes an alert whose scans kill the gateway that sends them, and gives the deaths. */
  private List<Machine> plantKiller() {
    return plantKiller(Duration.ZERO);
  }

  private List<Machine> plantKiller(Duration harmlessFor) {
    boolean[] isDeadly = {harmlessFor.isZero()};
    if (!isDeadly[0]) {
      stage.world.schedule(harmlessFor, () -> isDeadly[0] = true);
    }
    run("CREATE TABLE deadly (k TEXT PRIMARY KEY) WITH (regions = 1)");
    long table = idOf("deadly");
    List<Machine> killed = new ArrayList<>();
    stage.cluster.droppedGatewayCalls =
        (gateway, request) -> {
          boolean kills =
              isDeadly[0]
                  && request instanceof StorageRequest.Scan scan
                  && scan.targets().getFirst().tableId() == table;
          if (kills) {
            killed.add(gateway);
            stage.world.schedule(Duration.ofMillis(20), gateway::kill);
          }
          return kills;
        };
    gateways().forEach(gateway -> stage.killForAWhile(gateway, Duration.ofMillis(1)));
    pass(5);
    var _ = client.sql(DATABASE, "CREATE ALERT killer EVERY '1 second' AS SELECT k FROM deadly");
    return killed;
  }

  private List<Machine> withManyAlerts() {
    IntStream.rangeClosed(4, 12)
        .forEach(n -> stage.cluster.addNode("gateway-" + n, Role.GATEWAY, "host-gateway-" + n));
    IntStream.range(0, ALERTS)
        .forEach(each -> run("CREATE ALERT hot" + each + " EVERY '2 seconds' AS " + HOT));
    oil("a", 90);
    pass(6);
    assertThat(numbersOfEvaluators()).containsExactly(2);
    return gateways();
  }

  private List<Integer> numbersOfEvaluators() {
    return rows("SELECT gateways FROM system.alerts").stream()
        .map(row -> row.getFirst().toString().split(",", -1).length)
        .distinct()
        .toList();
  }

  @Test
  void aStormThatFillsTheMemoryEndsAndHidesNoOtherAlarm() {
    manager.memoryBytes = 1 << 20;
    gateways().forEach(gateway -> stage.killForAWhile(gateway, Duration.ofMillis(1)));
    pass(3);
    run(
        "INSERT INTO t SELECT 'storm' || n, now(), 90 FROM generate_series(1, 2000) n",
        "CREATE ALERT hot EVERY '2 seconds' AS " + HOT,
        "CREATE ALERT other EVERY '2 seconds' AS SELECT farm FROM t WHERE oil = 99");
    pass(5);
    assertThat(manager.firing("hot")).hasSizeBetween(500, 1999);
    assertThat(manager.firing(FAILING, "alert")).containsOnly("hot");
    oil("other", 99);
    pass(3);
    assertThat(manager.firing("other")).hasSize(1);
    run(
        "INSERT INTO t SELECT 'next' || n, now(), 90 FROM generate_series(1, 200) n",
        "INSERT INTO t SELECT 'storm' || n, now(), 10 FROM generate_series(1, 2000) n");
    pass(10);
    assertThat(manager.firing("hot", "farm"))
        .hasSize(201)
        .noneMatch(each -> each.contains("storm"));
    assertThat(manager.firing(FAILING)).isEmpty();
  }

  @Test
  void longNamesFailTheAlertBeforeTheyFillTheHeap() {
    manager.queryMemoryBytes = 16 << 20;
    gateways().forEach(gateway -> stage.killForAWhile(gateway, Duration.ofMillis(1)));
    pass(3);
    String columns =
        IntStream.range(0, 60)
            .mapToObj(n -> "c" + n + "x".repeat(1000) + " BOOLEAN")
            .collect(joining(", "));
    run(
        "CREATE TABLE flags (unit INT PRIMARY KEY, " + columns + ") WITH (regions = 1)",
        "INSERT INTO flags SELECT n" + ", true".repeat(60) + " FROM generate_series(1, 1000) n",
        "CREATE ALERT hot EVERY '1 minute' AS SELECT * FROM flags");
    pass(2);
    assertThat(manager.firing(FAILING).getFirst().annotations().get("error")).contains("memory");
    // Each row is charged as it is read, so no more were built than fit.
    assertThat(manager.firing("hot")).hasSizeBetween(1, (16 << 20) / (2 * 60_000));
  }

  @Test
  void droppingAnAlertStopsItsRun() {
    run("CREATE ALERT hot EVERY '1 second' AS " + HOT);
    // A client's statements are listed in place of the alerts' on each gateway that it has used.
    gateways().forEach(gateway -> stage.killForAWhile(gateway, Duration.ofMillis(1)));
    pass(5);
    var one = new TextClient(stage.world, stage.cluster, gateways().getFirst());
    var scans = stage.cluster.holdStorageRequests(StorageRequest.Scan.class::isInstance);
    pass(1);
    String runs = "SELECT id FROM system.queries WHERE statement LIKE 'SELECT farm%'";
    assertThat(one.decide(DATABASE, runs).rows().rows()).isNotEmpty();
    assertThat(stage.await(one.sql(DATABASE, "DROP ALERT hot")).error()).isEmpty();
    pass(1);
    assertThat(one.decide(DATABASE, runs).rows().rows()).isEmpty();
    scans.complete(null);
  }

  @Test
  void aBurstGetsThroughANarrowLinkAndEnds() {
    manager.mostNoticesInTime = 120;
    run(
        "INSERT INTO t SELECT 'f' || n, now(), 90 FROM generate_series(1, 500) n",
        "CREATE ALERT hot EVERY '5 seconds' AS " + HOT);
    pass(30);
    assertThat(manager.firing("hot")).hasSize(500);
    run("INSERT INTO t SELECT 'f' || n, now(), 10 FROM generate_series(1, 500) n");
    pass(40);
    assertThat(manager.firing("hot")).isEmpty();
  }

  @Test
  void anAlarmStartsWhenItFiresSoThatGroupWaitCounts() {
    run("CREATE ALERT hot EVERY '1 second' FOR '30 seconds' AS " + HOT);
    oil("a", 90);
    stage.world.runFor(Duration.ofSeconds(25));
    stage.until("it fires", () -> !manager.firing("hot").isEmpty());
    assertThat(Duration.ofNanos(manager.now() - manager.firing("hot").getFirst().startsAt()))
        .isLessThan(Duration.ofSeconds(4));
  }

  @Test
  void columnsWhoseNamesWouldCollideKeepTheirValues() {
    run(
        "CREATE ALERT hot EVERY '1 second' AS SELECT 1 AS \"\u6cb9\u6e29\", 2 AS \"\u8f6c\u901f\", 3 AS \"a b\", 4 AS a_b, 5 AS a_b_2");
    pass(3);
    assertThat(manager.firing("hot").getFirst().annotations())
        .isEqualTo(Map.of("__", "1", "___2", "2", "a_b_3", "3", "a_b", "4", "a_b_2", "5"));
  }
}
