package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.gateway.OwnersAwaited;
import io.tallow.gateway.routing.Router;
import io.tallow.wire.Address;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** When a gateway that has just started would open its clients' ports. */
final class GatewayStartTest {
  private final Stage stage = new Stage(1);

  @Test
  void atOnceInAClusterThatServes() {
    CompletableFuture<?> opened = restartAGateway();
    stage.world.runFor(Duration.ofMillis(300));
    assertThat(opened).isCompleted();
  }

  @Test
  void afterABlackoutOnceTheOwnersAreBack() {
    stage.cluster.machines(Role.STORAGE).forEach(Machine::kill);
    CompletableFuture<?> opened = restartAGateway();
    stage.world.runFor(Duration.ofSeconds(5));
    assertThat(opened).isNotDone();

    stage.cluster.machines(Role.STORAGE).forEach(stage.cluster::bootIfDown);
    stage.world.runFor(Duration.ofSeconds(2));
    assertThat(opened).isCompleted();
  }

  @Test
  void inTheEndEvenIfNoOwnerReturns() {
    stage.cluster.machines(Role.STORAGE).forEach(Machine::kill);
    CompletableFuture<?> opened = restartAGateway();
    stage.world.runFor(Duration.ofSeconds(11));
    assertThat(opened).isCompleted();
  }

  @Test
  void soonWithoutCoordinators() {
    stage.cluster.machines(Role.COORDINATOR).forEach(Machine::kill);
    CompletableFuture<?> opened = restartAGateway();
    stage.world.runFor(Duration.ofSeconds(3));
    assertThat(opened).isCompleted();
  }

  /** On full cores, the election after a blackout ends seconds after the gateways' start. */
  @Test
  void notWhileTheCoordinatorsAreAboutToElectALeader() {
    List<Machine> coordinators = stage.cluster.machines(Role.COORDINATOR);
    coordinators.forEach(Machine::kill);
    for (Machine one : coordinators) {
      for (Machine other : coordinators) {
        if (!one.equals(other)) {
          stage.world.links().cut(one.address(), other.address());
        }
      }
    }
    coordinators.forEach(stage.cluster::bootIfDown);
    CompletableFuture<?> opened = restartAGateway();
    stage.world.runFor(Duration.ofSeconds(5));
    assertThat(opened).isNotDone();

    stage.world.links().heal();
    stage.world.runFor(Duration.ofSeconds(4));
    assertThat(opened).isCompleted();
  }

  private CompletableFuture<?> restartAGateway() {
    Machine gateway = stage.world.machine("gateway-1");
    gateway.kill();
    stage.cluster.bootIfDown(gateway);
    Router router = stage.cluster.router(gateway);
    List<Address> coordinators =
        stage.cluster.machines(Role.COORDINATOR).stream().map(Machine::address).toList();
    return CompletableFuture.completedFuture(router)
        .thenComposeAsync(_ -> OwnersAwaited.by(router, coordinators), router.loop());
  }
}
