package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.Region;
import io.tallow.gateway.routing.Router;
import io.tallow.simulation.TextClient.Answer;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.Operation;
import io.tallow.wire.Role;
import io.tallow.wire.fair.Job;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A write that was stored, but whose reply never reached its gateway, succeeds and is not stored
 * again (S9).
 */
final class LostReplyTest {
  private static final String DATABASE = "south";

  private final Stage stage = new Stage(1);
  private final TextClient client = new TextClient(stage.world, stage.cluster);
  private final Machine first = stage.cluster.machines(Role.GATEWAY).getFirst();
  private final Machine second = stage.cluster.machines(Role.GATEWAY).getLast();

  @ParameterizedTest
  @CsvSource({"kill", "flush and kill", "stall", "move", "split", "split twice"})
  void aCorrectionOutlastsAChangeOfOwner(String change) {
    Machine owner = ownerThatFirstCannotHear();
    Region region = region();

    CompletableFuture<Answer> unanswered = write(first, 1);
    stage.world.runFor(Duration.ofMillis(50));
    first.pause();
    assertThat(stored()).isEqualTo(1);
    assertThat(stage.await(write(second, 2)).status()).isEqualTo(204);
    switch (change) {
      case "kill" -> owner.kill();
      case "flush and kill" -> {
        Router router = stage.cluster.router(second);
        var table = router.mirror().current().table(DATABASE, "t");
        assertThat(stage.await(router.flush(table.schema(), table.routes(), true, Router.PATIENCE)))
            .isTrue();
        owner.kill();
      }
      case "stall" -> owner.pause();
      case "move" -> run(new Operation.MoveRegion(region.id(), anotherThan(owner)));
      case "split twice" -> {
        split(region);
        List.copyOf(stage.state().regions().ofTable(region.tableId())).forEach(this::split);
      }
      default -> split(region);
    }
    stage.until(
        "the owner changes",
        () -> region().id() != region.id() || region().epoch() > region.epoch());
    first.resume();
    stage.world.runFor(Duration.ofSeconds(5));

    assertThat(stored()).isEqualTo(2);
    assertThat(unanswered.resultNow().status()).isEqualTo(204);
  }

  @Test
  void aWriteThatNeverReachedItsRegionIsStoredByTheChildrenOfItsSplit() {
    Machine owner = ownerThatFirstCannotHear();
    stage.world.links().cut(first.address(), owner.address());
    CompletableFuture<Answer> unanswered = write(first, 1);
    stage.world.runFor(Duration.ofMillis(50));
    stage.run(new Operation.SplitRegion(region().id()));
    stage.world.links().heal();

    assertThat(stage.await(unanswered).status()).isEqualTo(204);
    assertThat(stored()).isEqualTo(1);
  }

  @Test
  void aWriteThatTheNetworkRepeatsDoesNotUndoTheNext() {
    ownerThatFirstCannotHear();
    stage.world.links().heal();
    stage.world.links().disturb(0, 1, 0, Duration.ofMillis(80));

    for (int value = 1; value < 40; value++) {
      assertThat(stage.await(write(first, -value)).status()).isEqualTo(204);
      assertThat(stage.await(write(second, value)).status()).isEqualTo(204);
      stage.world.runFor(Duration.ofMillis(100));
      assertThat(stored()).isEqualTo(value);
    }
  }

  @Test
  void aCorrectionOutlastsACopyThatTheRestartedOwnerRefuses() {
    Machine owner = ownerThatFirstCannotHear();
    CompletableFuture<Answer> unanswered = write(first, 1);
    stage.world.runFor(Duration.ofMillis(50));
    assertThat(stored()).isEqualTo(1);
    assertThat(stage.await(write(second, 2)).status()).isEqualTo(204);

    // The failover waits for its fence, so the copy arrives before the region has a new epoch.
    List<Machine> disks = stage.cluster.machines(Role.DISK);
    disks.forEach(Machine::pause);
    owner.losePower();
    stage.cluster.bootIfDown(owner);
    stage.world.links().allowRelays(true);
    stage.world.runFor(Duration.ofSeconds(1));
    disks.forEach(Machine::resume);
    stage.world.runFor(Duration.ofSeconds(5));

    assertThat(stored()).isEqualTo(2);
    assertThat(unanswered.resultNow().status()).isEqualTo(204);
  }

  @ParameterizedTest
  @CsvSource({"kill, 300", "kill, 2", "stall, 300", "stall, 2"})
  void noWriteFailsWithItsOwner(String fault, int flushSeconds) {
    Stage loaded = new Stage(2, Duration.ofSeconds(flushSeconds));
    List<Machine> gateways = loaded.cluster.machines(Role.GATEWAY);
    List<Boolean> stored = new ArrayList<>();
    for (int i = 0; i < 600; i++) {
      Router router = loaded.cluster.router(gateways.get(i % gateways.size()));
      var table = router.mirror().current().table(Stage.DATABASE, "fleet");
      router.loop().execute(() -> loaded.client.write(router, table).thenAccept(stored::add));
      loaded.world.runFor(Duration.ofMillis(2));
      if (i == 400) {
        Machine owner = loaded.owner(loaded.region());
        Runnable strike = fault.equals("kill") ? owner::kill : owner::pause;
        strike.run();
      }
      loaded.world.runFor(Duration.ofMillis(3));
    }
    loaded.world.runFor(Duration.ofSeconds(4));

    assertThat(stored).hasSize(600).containsOnly(true);
  }

  private Machine ownerThatFirstCannotHear() {
    stage.stopLoad();
    stage.world.links().allowRelays(false);
    client.decide(null, "CREATE DATABASE south WITH (regions = 1)");
    assertThat(stage.await(write(first, 0)).status()).isEqualTo(204);
    Machine owner = stage.owner(region());
    stage.world.links().cut(owner.address(), first.address());
    return owner;
  }

  private void split(Region region) {
    run(new Operation.SplitRegion(region.id()));
  }

  /** Not through the paused gateway, since waiting for it would use up the write's patience. */
  private void run(Operation operation) {
    var start = new AdminRequest.StartOperation(operation, operation.toString());
    long id = stage.await(stage.cluster.router(second).ask(start, Router.PATIENCE)).id();
    stage.until(operation + " ends", () -> stage.ledger().result(id) != null);
  }

  private Region region() {
    var catalog = stage.state().catalog();
    long table = catalog.findTable(catalog.findDatabase(DATABASE).id(), "t").id();
    return stage.state().regions().ofTable(table).getFirst();
  }

  private String anotherThan(Machine owner) {
    return owner.equals(stage.world.machine("storage-1")) ? "storage-2" : "storage-1";
  }

  private long stored() {
    Router router = stage.cluster.router(second);
    var cells = stage.client.scan(router, router.mirror().current().table(DATABASE, "t"), null);
    return stage.await(cells).orElseThrow().values().iterator().next();
  }

  private CompletableFuture<Answer> write(Machine gateway, int value) {
    Router router = stage.cluster.router(gateway);
    Job job = Job.unmetered(router.loop(), DATABASE);
    return CompletableFuture.completedFuture("t,farm=a v=" + value + "i 1")
        .thenComposeAsync(line -> client.write(router, job, line), router.loop());
  }
}
