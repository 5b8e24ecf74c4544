package io.tallow.coordinator.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.CoordinatorConfig;
import io.tallow.coordinator.state.Change;
import io.tallow.wire.Address;
import io.tallow.wire.CoordinatorRequest.FetchCatalog;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Role;
import io.tallow.wire.runtime.Environment;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A coordinator starts from a snapshot that has the group on a, b and c, and finds no leader. */
class FollowerCatalogTest {
  private final World world = new World(1);

  @Test
  void itServesTheCatalogWhereItWas() {
    assertThat(fetchFromTheFirstOf("a", "b", "c")).isCompleted();
  }

  @Test
  void itServesTheCatalogIfItAloneHasMoved() {
    assertThat(fetchFromTheFirstOf("x", "b", "c")).isCompleted();
  }

  @Test
  void aCopyKeepsTheOriginalsAddressesToItself() {
    assertThat(fetchFromTheFirstOf("x", "y", "z")).isCompletedExceptionally();
  }

  private CompletableFuture<?> fetchFromTheFirstOf(String... hosts) {
    List<Address> group = Stream.of(hosts).map(this::addressOf).toList();
    Environment environment = world.machine(hosts[0]).boot();
    var config = CoordinatorConfig.of(coordinator("a", group.getFirst()), group, 3);
    var node = new CoordinatorNode(environment, config, new StillConsensus(snapshot(), null));
    environment.loop().execute(node::start);
    world.runFor(Duration.ofSeconds(1));

    Environment gateway = world.machine("gateway").boot();
    var reply =
        gateway
            .network()
            .call(group.getFirst(), new FetchCatalog(0, false, 0), Duration.ofSeconds(1));
    world.runFor(Duration.ofSeconds(2));
    return reply;
  }

  private byte[] snapshot() {
    List<Change> joins =
        Stream.of("a", "b", "c")
            .<Change>map(name -> new Change.NodeJoined(coordinator(name, addressOf(name))))
            .toList();
    return StillConsensus.snapshotOf(joins);
  }

  private Address addressOf(String host) {
    return world.machine(host).address();
  }

  private static NodeIdentity coordinator(String name, Address address) {
    return new NodeIdentity(name, Role.COORDINATOR, name, address, 1);
  }
}
