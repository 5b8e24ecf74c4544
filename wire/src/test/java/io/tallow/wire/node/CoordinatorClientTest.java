package io.tallow.wire.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.Request;
import io.tallow.wire.runtime.Environment;
import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CoordinatorClientTest {
  @Test
  void aNodeThatWakesAfterARequestsLimitDoesNotSendItAgain() {
    World world = new World(1);
    Machine caller = world.machine("caller");
    List<Machine> coordinators = List.of(world.machine("one"), world.machine("two"));
    List<Request<?>> received = new ArrayList<>();
    for (Machine coordinator : coordinators) {
      coordinator
          .boot()
          .network()
          .serve(request -> {
            received.add(request);
            return new CompletableFuture<>();
          });
    }
    Environment node = caller.boot();
    var client =
        new CoordinatorClient(
            node.loop(), node.network(), coordinators.stream().map(Machine::address).toList());

    var reply = client.call(new CoordinatorRequest.Busy("caller", 1), Duration.ofSeconds(3));
    world.runFor(Duration.ofMillis(200));
    caller.pause();
    world.runFor(Duration.ofSeconds(10));
    caller.resume();
    world.runFor(Duration.ofSeconds(1));

    assertThat(reply).isCompletedExceptionally();
    assertThat(received).hasSize(1);
  }

  @Test
  void aNodeAsksSeldomWhileNoLeaderIsElectedAndAtOnceWhenOneProbesIt() {
    World world = new World(1);
    List<Machine> coordinators = List.of(world.machine("one"), world.machine("two"));
    List<Request<?>> received = new ArrayList<>();
    for (Machine coordinator : coordinators) {
      coordinator
          .boot()
          .network()
          .serve(request -> {
            received.add(request);
            return CompletableFuture.failedFuture(new TallowException(ErrorCode.NOT_LEADER, "no"));
          });
    }
    Environment node = world.machine("caller").boot();
    var client =
        new CoordinatorClient(
            node.loop(), node.network(), coordinators.stream().map(Machine::address).toList());

    for (int call = 0; call < 5; call++) {
      received.clear();
      client.call(new CoordinatorRequest.Busy("caller", 1), Duration.ofSeconds(2));
      world.runFor(Duration.ofSeconds(2));
    }
    assertThat(received).hasSize(4);

    client.call(new CoordinatorRequest.Busy("caller", 1), Duration.ofSeconds(2));
    world.runFor(Duration.ofMillis(100));
    received.clear();
    client.heardFrom(coordinators.getFirst().address());
    world.runFor(Duration.ofMillis(10));
    assertThat(received).isNotEmpty();
  }

  @Test
  void aRequestThatWasLostInACutIsSentAgainWhenTheLeadersProbesReturn() {
    World world = new World(1);
    Machine leader = world.machine("leader");
    List<Request<?>> received = new ArrayList<>();
    leader
        .boot()
        .network()
        .serve(request -> {
          received.add(request);
          return new CompletableFuture<>();
        });
    Machine caller = world.machine("caller");
    Environment node = caller.boot();
    var client = new CoordinatorClient(node.loop(), node.network(), List.of(leader.address()));
    client.heardFrom(leader.address());
    world.links().cutBothWays(caller.address(), leader.address());
    world.runFor(Duration.ofSeconds(10));
    client.call(new CoordinatorRequest.Busy("caller", 1), Duration.ofSeconds(10));
    world.runFor(Duration.ofMillis(100));

    world.links().heal();
    for (int probe = 0; probe < 3; probe++) {
      client.heardFrom(leader.address());
      world.runFor(Duration.ofMillis(100));
    }

    assertThat(received).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"true, false, 1", "false, false, 4", "true, true, 4"})
  void aRequestThatTheLeaderHoldsIsSeldomSentToItsFollowers(
      boolean isProbed, boolean isForTheCatalog, int tries) {

    World world = new World(1);
    Machine leader = world.machine("leader");
    Machine follower = world.machine("follower");
    leader.boot().network().serve(_ -> new CompletableFuture<>());
    List<Request<?>> refused = new ArrayList<>();
    follower
        .boot()
        .network()
        .serve(asked -> {
          refused.add(asked);
          return CompletableFuture.failedFuture(new TallowException(ErrorCode.NOT_LEADER, "no"));
        });
    Environment node = world.machine("caller").boot();
    var client =
        new CoordinatorClient(
            node.loop(), node.network(), List.of(leader.address(), follower.address()));

    CoordinatorRequest<?> request =
        isForTheCatalog
            ? new CoordinatorRequest.FetchCatalog(1, false, 0)
            : new CoordinatorRequest.Busy("caller", 1);
    client.call(request, Duration.ofSeconds(3));
    for (int second = 0; second < 3; second++) {
      if (isProbed) {
        client.heardFrom(leader.address());
      }
      world.runFor(Duration.ofSeconds(1));
    }

    assertThat(refused).hasSize(tries);
  }
}
