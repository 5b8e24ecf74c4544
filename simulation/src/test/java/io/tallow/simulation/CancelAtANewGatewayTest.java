package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.gateway.query.Latencies;
import io.tallow.gateway.query.SessionKeys;
import io.tallow.gateway.query.Statements;
import io.tallow.gateway.routing.Router;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Gateways join, the coordinators go away, and a cancel comes to another gateway. */
final class CancelAtANewGatewayTest {
  private final Stage stage = new Stage(1);
  private final List<Router> routers = new ArrayList<>();
  private final List<SessionKeys> keys = new ArrayList<>();

  @BeforeEach
  void stopLoad() {
    stage.stopLoad();
  }

  @Test
  void itReachesOneThatJoinedAWhileBefore() {
    assertEachReachesAll(1, Duration.ofSeconds(2));
  }

  @Test
  void itReachesOneThatJoinedJustBefore() {
    assertEachReachesAll(1, Duration.ZERO);
  }

  @Test
  void itReachesManyThatJoinedTogether() {
    assertEachReachesAll(6, Duration.ZERO);
  }

  @Test
  void greetingsAreForgottenOnceTheLeaderHasNamedAll() {
    assertEachReachesAll(6, Duration.ofSeconds(30));
    assertThat(routers).allMatch(router -> router.namedGateways().newcomers().isEmpty());
  }

  @Test
  @ExpectedToFail(
      value = "neither is on record, and no gateway on record can introduce them",
      withExceptions = AssertionError.class)
  void itReachesOneThatNobodyKnows() {
    stage.cluster.machines(Role.GATEWAY).forEach(Machine::kill);
    stage.cluster.machines(Role.COORDINATOR).stream().skip(1).forEach(Machine::kill);
    add(2);
    stage.until("they load", () -> routers.stream().allMatch(each -> each.mirror().isLoaded()));

    assertThat(cancelsThatArrive(keys.getFirst(), keys.getLast())).isOne();
  }

  private void assertEachReachesAll(int added, Duration sinceJoining) {
    stage.cluster.machines(Role.GATEWAY).forEach(this::follow);
    add(added);
    stage.until(
        "they join",
        () ->
            routers.stream().allMatch(router -> router.mirror().isLoaded())
                && stage.state().nodes(Role.GATEWAY).size() == routers.size());
    stage.world.runFor(sinceJoining);
    stage.cluster.machines(Role.COORDINATOR).forEach(Machine::kill);
    stage.world.runFor(Duration.ofSeconds(5));

    for (SessionKeys from : keys) {
      assertThat(keys.stream().map(to -> cancelsThatArrive(from, to))).containsOnly(1);
    }
  }

  private void add(int count) {
    for (int number = 3; number < 3 + count; number++) {
      follow(stage.cluster.addNode("gateway-" + number, Role.GATEWAY, "host-3"));
    }
  }

  private void follow(Machine gateway) {
    Router router = stage.cluster.router(gateway);
    routers.add(router);
    keys.add(new Statements(router, new Latencies(router), Duration.ofDays(1)).sessionKeys());
  }

  private int cancelsThatArrive(SessionKeys from, SessionKeys to) {
    var arrived = new AtomicInteger();
    long key = to.add(arrived::incrementAndGet);
    routers.get(keys.indexOf(from)).loop().execute(() -> from.cancel(key));
    stage.world.runFor(Duration.ofSeconds(3));
    return arrived.get();
  }
}
