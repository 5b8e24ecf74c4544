package io.tallow.coordinator.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.CoordinatorConfig;
import io.tallow.coordinator.state.Change;
import io.tallow.wire.Address;
import io.tallow.wire.CoordinatorRequest.Register;
import io.tallow.wire.Done;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Role;
import io.tallow.wire.runtime.Environment;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A disk node that does not know the leader's address registers at a follower (S17). */
class IntroductionsTest {
  private final World world = new World(1);

  @ParameterizedTest
  @CsvSource({"true, true, true", "false, true, false", "true, false, false"})
  void itReachesTheLeaderOnceBothOfTheirAddressesAreForgotten(
      boolean diskForgotten, boolean followerForgotten, boolean reaches) {
    NodeIdentity leader = node("leader", Role.COORDINATOR, 1);
    NodeIdentity lastLife = node("follower", Role.COORDINATOR, 1);
    NodeIdentity disk = node("disk", Role.DISK, 1);
    List<Change> joins =
        Stream.of(
                leader,
                followerForgotten ? lastLife.withoutPort() : lastLife,
                diskForgotten ? disk.withoutPort() : disk)
            .<Change>map(Change.NodeJoined::new)
            .toList();
    world
        .machine("leader")
        .boot()
        .network()
        .serve(_ -> CompletableFuture.completedFuture(Done.DONE));
    List<Address> group =
        List.of(lastLife.address(), world.machine("b").address(), world.machine("c").address());
    Environment environment = world.machine("follower").boot();
    var follower =
        new CoordinatorNode(
            environment,
            CoordinatorConfig.of(node("follower", Role.COORDINATOR, 2), group, 3),
            new StillConsensus(StillConsensus.snapshotOf(joins), "leader"));
    environment.loop().execute(follower::start);
    world.runFor(Duration.ofSeconds(1));

    CompletableFuture<Done> reply =
        world
            .machine("disk")
            .boot()
            .network()
            .call(lastLife.address(), new Register(disk), Duration.ofSeconds(1));
    world.runFor(Duration.ofSeconds(2));

    assertThat(reply).isDone();
    assertThat(reply.isCompletedExceptionally()).isEqualTo(!reaches);
  }

  private NodeIdentity node(String name, Role role, long bootId) {
    return new NodeIdentity(name, role, name, world.machine(name).address(), bootId);
  }
}
