package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.gateway.OwnersAwaited;
import io.tallow.gateway.routing.Router;
import io.tallow.wire.Address;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Cores;
import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** When a gateway that has just started would open its clients' ports. */
final class GatewayStartTest {
  private final Stage stage = new Stage(1);

  @Test
  void atOnceInAClusterThatServes() {
    CompletableFuture<?> opened = restartAGateway(stage);
    stage.world.runFor(Duration.ofMillis(300));
    assertThat(opened).isCompleted();
  }

  @Test
  void afterABlackoutOnceTheOwnersAreBack() {
    stage.cluster.machines(Role.STORAGE).forEach(Machine::kill);
    CompletableFuture<?> opened = restartAGateway(stage);
    stage.world.runFor(Duration.ofSeconds(5));
    assertThat(opened).isNotDone();

    stage.cluster.machines(Role.STORAGE).forEach(stage.cluster::bootIfDown);
    stage.world.runFor(Duration.ofSeconds(2));
    assertThat(opened).isCompleted();
  }

  @Test
  void inTheEndEvenIfNoOwnerReturns() {
    stage.cluster.machines(Role.STORAGE).forEach(Machine::kill);
    CompletableFuture<?> opened = restartAGateway(stage);
    stage.world.runFor(Duration.ofSeconds(11));
    assertThat(opened).isCompleted();
  }

  @Test
  void soonWithoutCoordinators() {
    stage.cluster.machines(Role.COORDINATOR).forEach(Machine::kill);
    CompletableFuture<?> opened = restartAGateway(stage);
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
    CompletableFuture<?> opened = restartAGateway(stage);
    stage.world.runFor(Duration.ofSeconds(5));
    assertThat(opened).isNotDone();

    stage.world.links().heal();
    stage.world.runFor(Duration.ofSeconds(4));
    assertThat(opened).isCompleted();
  }

  @Test
  void notWhileTheCoordinatorsAreTooBusyToAnswer() {
    List<Machine> coordinators = stage.cluster.machines(Role.COORDINATOR);
    coordinators.forEach(Machine::pause);
    CompletableFuture<?> opened = restartAGateway(stage);
    stage.world.runFor(Duration.ofSeconds(5));
    assertThat(opened).isNotDone();

    coordinators.forEach(Machine::resume);
    stage.world.runFor(Duration.ofSeconds(4));
    assertThat(opened).isCompleted();
  }

  @Test
  void notWhileOwnersOpenTheirRegionsOnFullCores() {
    crowdTheStorageNodes(stage);
    CompletableFuture<?> opened = restartAGatewayWhileRegionsOpen();
    stage.world.runFor(Duration.ofSeconds(9));
    assertThat(opened).isNotDone();
  }

  @Test
  void soonOnFullCoresIfTheRegionsOpen() {
    crowdTheStorageNodes(stage);
    restartTheStorageNodes();
    CompletableFuture<?> opened = restartAGateway(stage);
    stage.world.runFor(Duration.ofSeconds(3));
    assertThat(opened).isCompleted();
  }

  @Test
  void inTheEndEvenIfTheyNeverOpen() {
    crowdTheStorageNodes(stage);
    CompletableFuture<?> opened = restartAGatewayWhileRegionsOpen();
    stage.world.runFor(Duration.ofSeconds(11));
    assertThat(opened).isCompleted();
  }

  /** Clients would take nothing from those openings. */
  @Test
  void atOnceIfTheyWaitForSomethingElse() {
    CompletableFuture<?> opened = restartAGatewayWhileRegionsOpen();
    stage.world.runFor(Duration.ofSeconds(1));
    assertThat(opened).isCompleted();
  }

  static void crowdTheStorageNodes(Stage stage) {
    Cores cores = new Cores(stage.world, 1);
    cores.lose(0.6);
    for (Machine machine : stage.cluster.machines(Role.STORAGE)) {
      machine.runOn(cores);
      keepBusy(stage, machine);
    }
  }

  private static void keepBusy(Stage stage, Machine machine) {
    if (machine.isRunning()) {
      machine.loop().execute(() -> stage.world.spend(World.NATIVE_CODE, 1_000_000));
    }
    stage.world.schedule(Duration.ofMillis(50), () -> keepBusy(stage, machine));
  }

  private CompletableFuture<?> restartAGatewayWhileRegionsOpen() {
    stage.world.runFor(Duration.ofSeconds(2));
    stage.stopLoad();
    stage.world.links().allowRelays(false);
    for (Machine storage : stage.cluster.machines(Role.STORAGE)) {
      for (Machine disk : stage.cluster.machines(Role.DISK)) {
        stage.world.links().loseBulkCalls(storage.address(), disk.address());
      }
    }
    restartTheStorageNodes();
    stage.world.runFor(Duration.ofSeconds(3));
    return restartAGateway(stage);
  }

  private void restartTheStorageNodes() {
    stage.cluster.machines(Role.STORAGE).forEach(Machine::kill);
    stage.cluster.machines(Role.STORAGE).forEach(stage.cluster::bootIfDown);
    stage.cluster.machines(Role.STORAGE).forEach(Machine::warmUp);
  }

  static CompletableFuture<?> restartAGateway(Stage stage) {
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
