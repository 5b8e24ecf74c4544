package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.check.overlaps.Rig;
import io.tallow.coordinator.state.Region;
import io.tallow.gateway.routing.ChangeDelivery;
import io.tallow.gateway.routing.Router;
import io.tallow.model.TableSchema;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.Operation;
import io.tallow.wire.Role;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.simulated.Machine;
import java.io.Closeable;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * A {@link Rig} on a new simulated cluster. With every second seed, messages come late and twice.
 * With every third, the first gateway is nearer to some owners than to others.
 */
final class SimulatedRig extends SqlStage implements Rig {
  private final List<TextClient> clients;

  SimulatedRig(long seed) {
    super(new Stage(seed));
    clients =
        stage.cluster.machines(Role.GATEWAY).stream()
            .map(gateway -> new TextClient(stage.world, stage.cluster, gateway))
            .toList();
    if (seed % 2 == 0) {
      stage.world.links().disturb(0, 0.5, 0.02, Duration.ofMillis(100));
    }
    if (seed % 3 == 0) {
      var _ = delayUnevenly(0);
    }
  }

  @Override
  public String database() {
    return DATABASE;
  }

  @Override
  public CompletableFuture<Answer> start(int gateway, String statements, Duration timeout) {
    return clients
        .get(gateway)
        .timed(DATABASE, statements, null, timeout)
        .thenApply(SimulatedRig::convert);
  }

  @Override
  public CompletableFuture<Answer> startUnderKey(int gateway, String statements, String key) {
    return clients
        .get(gateway)
        .timed(DATABASE, statements, key, Duration.ZERO)
        .thenApply(SimulatedRig::convert);
  }

  @Override
  public Connection connect(int gateway) {
    return clients.get(gateway).connect(DATABASE).andThen(SimulatedRig::convert)::apply;
  }

  private static Answer convert(TextClient.Answer answer) {
    return new Answer(
        answer.succeeded() ? Answer.OK : answer.sqlState(), answer.error(), answer.rows().rows());
  }

  @Override
  public void sleep(Duration time) {
    stage.world.runFor(time);
  }

  @Override
  public Closeable hold(String step) {
    order(step, true);
    return () -> order(step, false);
  }

  /** Without a ticket, a late copy of the order would undo the next one (S18). */
  private void order(String step, boolean held) {
    onGateway(router ->
        new ChangeDelivery(router, () -> {})
            .command(ticket -> new AdminRequest.HoldStep(step, null, held, ticket)));
  }

  @Override
  public boolean isAnyHeldAt(String step) {
    return isAnyAt(step);
  }

  @Override
  public Closeable pause(int gateway) {
    Machine machine = stage.cluster.machines(Role.GATEWAY).get(gateway);
    machine.pause();
    return machine::resume;
  }

  @Override
  public boolean isAnyAt(String step) {
    return stage.ledger().unfinished().stream().anyMatch(each -> each.step().name().equals(step));
  }

  @Override
  public Closeable stallDisks() {
    return stall(Role.DISK);
  }

  @Override
  public Closeable stallOwners() {
    return stall(Role.STORAGE);
  }

  @Override
  public Closeable stallCoordinators() {
    return stall(Role.COORDINATOR);
  }

  private Closeable stall(Role role) {
    List<Machine> machines = stage.cluster.machines(role);
    machines.forEach(Machine::pause);
    return () -> machines.forEach(Machine::resume);
  }

  @Override
  public Closeable isolate(int gateway) {
    List<Machine> alone = List.of(stage.cluster.machines(Role.GATEWAY).get(gateway));
    List.of(Role.values()).forEach(role -> stage.cut(alone, role));
    return stage.world.links()::heal;
  }

  @Override
  public Closeable delayUnevenly(int gateway) {
    Machine sender = stage.cluster.machines(Role.GATEWAY).get(gateway);
    for (Machine owner : stage.cluster.machines(Role.STORAGE)) {
      Duration delay = Duration.ofMillis(stage.world.random().nextInt(50));
      stage.world.links().impair(sender.address(), owner.address(), delay, 0);
    }
    return stage.world.links()::repair;
  }

  @Override
  public Closeable setClocksBack() {
    stage.cluster.machines().forEach(each -> each.shiftWallClock(Duration.ofMinutes(-5)));
    return () -> stage.cluster.machines().forEach(each -> each.shiftWallClock(Duration.ZERO));
  }

  @Override
  public void moveARegion(String table) {
    long region = stage.state().regions().ofTable(schemaOf(table).id()).getFirst().id();
    assertThat(stage.run(new Operation.MoveRegion(region, null)).failure()).isNull();
  }

  @Override
  public void compact(String table) {
    TableSchema schema = schemaOf(table);
    for (Region region : stage.state().regions().ofTable(schema.id())) {
      var target =
          new StorageRequest.Target(region.id(), region.epoch(), schema.id(), schema.version());
      var request = new StorageRequest.Flush(List.of(target), true);
      onGateway(router -> router.call(stage.owner(region).address(), request, Stage.LIMIT));
    }
  }

  private TableSchema schemaOf(String table) {
    var catalog = stage.state().catalog();
    return catalog.findTable(catalog.database(DATABASE).id(), table).schema();
  }

  private <T> void onGateway(Function<Router, CompletableFuture<T>> request) {
    Router router = stage.cluster.router(stage.cluster.machines(Role.GATEWAY).getLast());
    stage.await(CompletableFuture.completedFuture(router).thenComposeAsync(request, router.loop()));
  }
}
