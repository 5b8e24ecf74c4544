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
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A disk node that does not know the leader's address registers at a follower (S17). */
class IntroductionsTest {
  private final World world = new World(1);

  /** While a copy replays its log, the state has the original's address under the leader's name. */
  @ParameterizedTest
  @CsvSource({"true, leader", "true, original", "false, leader"})
  void itReachesTheFollowedLeaderIfItsAddressIsForgotten(boolean forgotten, String onRecord) {
    var leader =
        new NodeIdentity("leader", Role.COORDINATOR, "h", world.machine(onRecord).address(), 1);
    NodeIdentity lastLife = node("follower", Role.COORDINATOR, 1);
    NodeIdentity disk = node("disk", Role.DISK, 1);
    List<Change> joins =
        Stream.of(leader, lastLife.withoutPort(), forgotten ? disk.withoutPort() : disk)
            .<Change>map(Change.NodeJoined::new)
            .toList();
    Set<String> asked = new HashSet<>();
    for (String name : List.of("leader", "original")) {
      world
          .machine(name)
          .boot()
          .network()
          .serve(request -> {
            if (request instanceof Register register && register.node().equals(disk)) {
              asked.add(name);
            }
            return CompletableFuture.completedFuture(Done.DONE);
          });
    }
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
    assertThat(reply.isCompletedExceptionally()).isEqualTo(!forgotten);
    assertThat(asked).isEqualTo(forgotten ? Set.of("leader") : Set.of());
  }

  private NodeIdentity node(String name, Role role, long bootId) {
    return new NodeIdentity(name, role, name, world.machine(name).address(), bootId);
  }
}
