package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.Region;
import io.tallow.wire.Briefing;
import io.tallow.wire.Operation;
import io.tallow.wire.Request;
import io.tallow.wire.Role;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How the leader treats nodes that are far behind with their work, as after a restart. */
final class BusyNodesTest {
  private static final Duration TASK = Duration.ofMillis(10);

  private final Stage stage = new Stage(1, null, SimulatedCluster::deployOnAmpleCores);
  private final List<Machine> gateways = stage.cluster.machines(Role.GATEWAY);

  @Test
  void aStorageNodeWhoseEveryAnswerIsSecondsLateKeepsItsLease() {
    stage.stopLoad();
    stage.settle();
    for (int second = 0; second < 10; second++) {
      keepBehind(stage.owner(stage.region()), Duration.ofMillis(100));
      stage.world.runFor(Duration.ofSeconds(1));
    }

    stage.world.runFor(Duration.ofSeconds(25));

    assertThat(stage.results("failover")).isEmpty();
  }

  @Test
  void aNodeThatStaysBehindAndCannotReachItsDisksIsFailedOver() {
    Machine owner = stage.owner(stage.region());
    keepBehind(owner, Duration.ofMillis(200));
    stage.world.runFor(Duration.ofSeconds(2));
    stage.world.links().allowRelays(false);
    stage.cut(List.of(owner), Role.DISK);

    stage.world.runFor(Duration.ofSeconds(8));
    assertThat(stage.results("failover")).isEmpty();
    stage.world.runFor(Duration.ofSeconds(10));

    assertThat(stage.owners()).doesNotContain(stage.firstOwner);
  }

  @Test
  void aNodeThatStaysBehindAndIgnoresItsOrdersLosesItsRegions() {
    long lease = stage.state().node(stage.bystander).lease();
    keepBehind(stage.world.machine(stage.bystander), Duration.ofMillis(200));
    stage.world.runFor(Duration.ofSeconds(2));
    stage.cluster.holdStorageRequests(request ->
        request instanceof StorageRequest.ApplyRegions orders && orders.lease() == lease);
    stage.start(new Operation.MoveRegion(stage.region().id(), stage.bystander));

    stage.world.runFor(Duration.ofSeconds(15));
    assertThat(stage.results("failover")).isEmpty();
    stage.until("its failover", () -> !stage.results("failover").isEmpty());

    stage.awaitService();
  }

  @Test
  void aGatewayThatIsFarBehindTheOthersSendsItsClientsAway() {
    keepBehind(gateways.getLast(), Duration.ofMillis(300));

    stage.world.runFor(Duration.ofSeconds(5));

    for (int look = 0; look < 20; look++) {
      stage.world.runFor(Duration.ofMillis(130));
      assertThat(unfitGateways()).containsExactly(gateways.getLast());
    }
  }

  @Test
  void gatewaysThatAreAllBehindKeepTheirClients() {
    gateways.forEach(gateway -> keepBehind(gateway, Duration.ofMillis(220)));

    stage.world.runFor(Duration.ofSeconds(8));

    assertThat(unfitGateways()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 650, 800, 1100, 1500, 2000})
  void aGatewayThatStaysFarBehindRepliesBeforeItsClientsGiveUp(int millis) {
    assertThat(statusesAtAGatewayBehindBy(millis)).isSubsetOf(200, 204, 503);
  }

  @Test
  void aGatewayThatStaysALittleBehindRefusesNothing() {
    assertThat(statusesAtAGatewayBehindBy(300)).containsOnly(200, 204);
  }

  @Test
  void oneLongTaskMakesAGatewayRefuseNothing() {
    Farm farm = Fleet.create(stage, "tenant", 2).getFirst();
    stage.stopLoad();
    Machine gateway = gateways.getLast();
    Runnable longTask = () -> stage.world.spend(World.NATIVE_CODE, 1_500_000_000);
    List<Integer> statuses = new ArrayList<>();

    // The requests are read between these two tasks.
    gateway.loop().execute(() -> stage.world.spend(World.NATIVE_CODE, 50_000_000));
    writeAndAsk(new HttpClient(stage.cluster), farm, statuses);
    stage.world.runFor(Duration.ofMillis(20));
    gateway.loop().execute(longTask);

    stage.until("both have ended", () -> statuses.size() == 2);
    assertThat(statuses).containsOnly(200, 204);
  }

  /** Reading a burst takes over a second here, but the gateway catches up before the next. */
  @Test
  void aSlowGatewayRefusesNothingOfBurstsThatItCanStoreInTime() {
    Farm farm = Fleet.create(stage, "tenant", 2).getFirst();
    stage.stopLoad();
    stage.cluster.machines().forEach(Machine::warmUp);
    var client = new HttpClient(stage.cluster);
    Map<Integer, Integer> statuses = new HashMap<>();

    for (int burst = 0; burst < 4; burst++) {
      for (int collector = 0; collector < 2000; collector++) {
        String line = farm.line(1, stage.world.wallNanos());
        client.send(
            gateways.getLast(),
            "POST",
            "/write?db=tenant",
            line,
            reply -> statuses.merge(reply.status(), 1, Integer::sum));
      }
      stage.world.runFor(Duration.ofSeconds(6));
      // The first burst has opened the connections.
      gateways.getLast().cores().setSlowness(3);
    }

    assertThat(statuses).isEqualTo(Map.of(204, 8000));
  }

  /** Leaves out the first requests, from which the gateway learns that it stays behind. */
  private List<Integer> statusesAtAGatewayBehindBy(int millis) {
    Farm farm = Fleet.create(stage, "tenant", 2).getFirst();
    stage.stopLoad();
    keepBehind(gateways.getLast(), Duration.ofMillis(millis));
    var client = new HttpClient(stage.cluster);
    List<Integer> statuses = new ArrayList<>();
    for (int pair = -10; pair < 20; pair++) {
      writeAndAsk(client, farm, pair < 0 ? new ArrayList<>() : statuses);
      stage.world.runFor(Duration.ofMillis(370));
    }
    stage.until("every request has ended", () -> statuses.size() == 40);
    return statuses;
  }

  private void writeAndAsk(HttpClient client, Farm farm, List<Integer> statuses) {
    Consumer<HttpPort.Reply> note = reply -> statuses.add(reply.status());
    String line = farm.line(1, stage.world.wallNanos());
    client.send(gateways.getLast(), "POST", "/write?db=tenant", line, note);
    client.send(gateways.getLast(), "POST", "/sql?db=tenant", Farm.query(List.of(farm)), note);
  }

  @Test
  void aNodeThatOpensRegionsSlowlyGetsItsOwnBackOneAtATime() {
    stage.cluster.rewriteStorageRequests(BusyNodesTest::withoutOrigins);

    Returns returns = returnsToASlowNode(stage);

    assertThat(returns.mostAtOnce()).isEqualTo(1);
    assertThat(returns.openedAfresh()).isEqualTo(returns.regions());
  }

  /** One at a time is a means: what counts is how long a region serves nothing. */
  @Test
  void aSlowNodeThatOpensItsRegionsBeforehandGetsSeveralAtOnceAndClosesNoneForLonger() {
    var other = new Stage(1, null, SimulatedCluster::deployOnAmpleCores);
    other.cluster.rewriteStorageRequests(BusyNodesTest::withoutOrigins);
    Returns oneAtATime = returnsToASlowNode(other);

    Returns returns = returnsToASlowNode(stage);

    assertThat(returns.mostAtOnce()).isBetween(2, returns.regions() / 4);
    assertThat(returns.openedAfresh()).isZero();
    assertThat(returns.longestOpening()).isLessThanOrEqualTo(oneAtATime.longestOpening());
  }

  /** The target of a move can then open its region only after the release. */
  private static Request<?> withoutOrigins(Request<?> request) {
    return request instanceof StorageRequest.Brief brief
        ? new StorageRequest.Brief(
            brief.briefings().stream().map(BusyNodesTest::withoutOrigin).toList(), brief.urgent())
        : request;
  }

  private static Briefing withoutOrigin(Briefing briefing) {
    Briefing.Hot hot = briefing.hot();
    return new Briefing(
        briefing.regionId(),
        briefing.flushed(),
        hot == null
            ? null
            : new Briefing.Hot(hot.placement(), hot.fields(), hot.parts(), hot.log(), null),
        briefing.rows());
  }

  private record Returns(int regions, long openedAfresh, int mostAtOnce, Duration longestOpening) {}

  private static Returns returnsToASlowNode(Stage stage) {
    stage.await(stage.change(Stage.createTable("many", 40)));
    stage.stopLoad();
    String name = stage.ownerName(stage.region());
    Machine owner = stage.owner(stage.region());
    int before = stage.regionsOn(name);
    owner.kill();
    stage.world.runFor(Duration.ofSeconds(5));
    long takeoversInTheFailover = stage.cluster.takeovers();
    stage.cluster.bootIfDown(owner);
    owner.cores().setSlowness(10);

    int[] mostAtOnce = {0};
    long[] longestNanos = {0};
    Map<Long, Long> openingSince = new HashMap<>();
    stage.until(
        "its regions are back",
        () -> {
          long now = stage.world.nanoTime();
          var opening = stage.state().regions().opening();
          int opened = stage.regionsOn(name) - opening.size();
          assertThat(opening.size() - 1)
              .as("further openings at once, each of which an earlier opening must have earned")
              .isLessThanOrEqualTo(opened);
          mostAtOnce[0] = Math.max(mostAtOnce[0], opening.size());
          for (Region region : opening) {
            long since = openingSince.computeIfAbsent(region.id(), _ -> now);
            longestNanos[0] = Math.max(longestNanos[0], now - since);
          }
          owner.coolDown();
          return stage.regionsOn(name) == before && opening.isEmpty();
        });
    long takeovers = stage.cluster.takeovers() - takeoversInTheFailover;
    return new Returns(
        before, before - takeovers, mostAtOnce[0], Duration.ofNanos(longestNanos[0]));
  }

  @Test
  void aFailoverGivesAColdNodeNoneOfItsOldRegionsWhileTheyHaveHeirs() {
    stage.await(stage.change(Stage.createTable("many", 40)));
    stage.stopLoad();
    String cold = stage.ownerName(stage.region());
    Machine first = stage.owner(stage.region());
    first.kill();
    stage.world.runFor(Duration.ofSeconds(5));
    stage.cluster.bootIfDown(first);
    stage.until("its first region is back", () -> stage.regionsOn(cold) > 0);

    Region away = stage.state().regions().awayFrom(cold).getLast();
    List<Region> hit =
        stage.state().regions().awayFrom(cold).stream()
            .filter(region -> region.lease() == away.lease())
            .toList();
    stage.owner(away).kill();
    stage.until("the failover", () -> stage.state().regions().countOwnedBy(away.lease()) == 0);

    assertThat(hit)
        .hasSizeGreaterThan(1)
        .allSatisfy(region ->
            assertThat(stage.state().regions().get(region.id()).lease()).isEqualTo(region.heir()));
  }

  private List<Machine> unfitGateways() {
    return gateways.stream().filter(gateway -> !stage.cluster.router(gateway).isFit()).toList();
  }

  /** Keeps so much work waiting on the node's loop. */
  private void keepBehind(Machine node, Duration lag) {
    for (int task = 0; task < lag.dividedBy(TASK); task++) {
      workForEver(node.loop());
    }
  }

  private void workForEver(Loop loop) {
    loop.execute(() -> {
      stage.world.spend(World.NATIVE_CODE, TASK.toNanos());
      workForEver(loop);
    });
  }
}
