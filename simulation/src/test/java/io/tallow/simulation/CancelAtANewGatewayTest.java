package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.gateway.query.Latencies;
import io.tallow.gateway.query.SessionKeys;
import io.tallow.gateway.query.Statements;
import io.tallow.gateway.routing.Router;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A session is on a new gateway, the coordinators are away, and its cancel comes to an old one. */
final class CancelAtANewGatewayTest {
  private final Stage stage = new Stage(1);

  @Test
  void itReachesOneThatJoinedAWhileBefore() {
    assertThat(arrives(Duration.ofSeconds(2))).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "gateways learn of a new one only from the leader's later probes",
      withExceptions = AssertionError.class)
  void itReachesOneThatJoinedJustBefore() {
    assertThat(arrives(Duration.ZERO)).isTrue();
  }

  private boolean arrives(Duration sinceJoining) {
    stage.stopLoad();
    Router old = stage.cluster.router(stage.cluster.machines(Role.GATEWAY).getFirst());
    Router added = stage.cluster.router(stage.cluster.addNode("gateway-3", Role.GATEWAY, "host-3"));
    SessionKeys oldKeys = keysOf(old);
    SessionKeys addedKeys = keysOf(added);
    stage.until(
        "it joins",
        () -> added.mirror().isLoaded() && stage.state().nodes(Role.GATEWAY).size() == 3);
    stage.world.runFor(sinceJoining);
    stage.cluster.machines(Role.COORDINATOR).forEach(Machine::kill);
    stage.world.runFor(Duration.ofSeconds(5));

    var cancelled = new CompletableFuture<Boolean>();
    long key = addedKeys.add(() -> cancelled.complete(true));
    old.loop().execute(() -> oldKeys.cancel(key));
    return stage.world.runUntil(cancelled::isDone, Stage.LIMIT);
  }

  private static SessionKeys keysOf(Router router) {
    return new Statements(router, new Latencies(router), Duration.ofDays(1)).sessionKeys();
  }
}
