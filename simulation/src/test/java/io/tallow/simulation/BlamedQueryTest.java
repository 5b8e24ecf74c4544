package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.wire.DiskRequest;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** One storage node dies under a query, and then another. */
final class BlamedQueryTest {
  private final Stage stage = new Stage(1, null, SimulatedCluster::deployOnAmpleCores);
  private final HttpClient client = new HttpClient(stage.cluster);
  private final List<Farm> farms = Fleet.create(stage, "blamed", 40);

  @Test
  void itIsRefusedIfTheyDiedAlone() {
    assertThatThrownBy(() -> killTwice(List::of))
        .hasMessageContaining("on storage-3 and then on storage-4 when they died, and is refused");
  }

  @Test
  void itIsRefusedAlsoIfTheLeaderIsSlowToListTheNodes() {
    slowTheListDown();

    assertThatThrownBy(() -> killTwice(List::of)).hasMessageContaining("and is refused");
  }

  @Test
  void itIsAnsweredIfTheListIsSlowAndTheRestOfEachHostIsBackFirst() {
    slowTheListDown();
    killTwice(this::restartTheRestOfItsHost);

    assertThat(stage.await(ask()).status()).isEqualTo(200);
  }

  @Test
  void itIsAnsweredIfItHadRunWithoutHarmBefore() {
    assertThat(stage.await(ask()).status()).isEqualTo(200);
    killTwice(List::of, 200);
    assertThat(stage.await(ask()).status()).isEqualTo(200);
  }

  @Test
  void itIsAnsweredIfTheirHostsWentWithThem() {
    killTwice(stage.cluster::sameHost);

    assertThat(stage.await(ask()).status()).isEqualTo(200);
  }

  @Test
  void itIsAnsweredAlsoIfTheRestOfEachHostIsBackFirst() {
    Machine gateway = stage.world.machine("gateway-1");
    List<Machine> all = stage.cluster.machines();
    Impairment.DELAY.apply(
        stage.world,
        List.of(gateway),
        all.stream().filter(stage.cluster.machines(Role.COORDINATOR)::contains).toList());
    killTwice(this::restartTheRestOfItsHost);

    assertThat(stage.await(ask()).status()).isEqualTo(200);
  }

  private void slowTheListDown() {
    stage.world.links().allowRelays(false);
    Machine gateway = stage.world.machine("gateway-1");
    for (Machine coordinator : stage.cluster.machines(Role.COORDINATOR)) {
      stage
          .world
          .links()
          .impair(gateway.address(), coordinator.address(), Duration.ofMillis(1100), 0);
    }
  }

  private List<Machine> restartTheRestOfItsHost(Machine storage) {
    stage.cluster.sameHost(storage).stream()
        .filter(other -> other != storage)
        .forEach(other -> stage.killForAWhile(other, Duration.ofMillis(150)));
    return List.of(storage);
  }

  private void killTwice(Function<Machine, List<Machine>> victims) {
    killTwice(victims, 503);
  }

  private void killTwice(Function<Machine, List<Machine>> victims, int lastStatus) {
    stage.stopLoad();
    Deque<Machine> doomed = new ArrayDeque<>();
    List.of("storage-3", "storage-4").forEach(name -> doomed.add(stage.world.machine(name)));
    stage.cluster.dropStorageCalls(
        (from, request) -> doomed.contains(from) && request instanceof DiskRequest.ConfirmOpen);
    while (!doomed.isEmpty()) {
      CompletableFuture<HttpPort.Reply> reply = ask();
      stage.world.runFor(Duration.ofMillis(100));
      victims
          .apply(doomed.remove())
          .forEach(one -> stage.killForAWhile(one, Duration.ofSeconds(2)));
      assertThat(stage.await(reply).status()).isEqualTo(doomed.isEmpty() ? lastStatus : 503);
      stage.world.runFor(Duration.ofSeconds(20));
    }
  }

  private CompletableFuture<HttpPort.Reply> ask() {
    CompletableFuture<HttpPort.Reply> reply = new CompletableFuture<>();
    Machine gateway = stage.world.machine("gateway-1");
    client.send(gateway, "POST", "/sql?db=blamed", Farm.query(farms), reply::complete);
    return reply;
  }
}
