package io.tallow.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.disk.DiskSettings;
import io.tallow.disk.node.DiskNode;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.RaftRequest.Pact;
import io.tallow.wire.Role;
import io.tallow.wire.node.CoordinatorClient;
import io.tallow.wire.runtime.Environment;
import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.SimulatedVolume;
import io.tallow.wire.simulated.World;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PactWitnessesTest {
  private final World world = new World(1);
  private final Machine coordinator = world.machine("coordinator");
  private final PactWitnesses witnesses = new PactWitnesses(coordinator.boot().network());

  @Test
  void otherNodesAtTheWitnessesAddressesUpholdNoVoidPact() {
    List<NodeIdentity> disks = Stream.of("a", "b", "c").map(host -> start(host, host)).toList();
    var pact = new Pact("absent", 7, true, world.await(witnesses.choose(disks)));
    assertThat(world.await(witnesses.uphold(pact))).isTrue();
    assertThat(world.await(witnesses.makeVoid(pact))).isTrue();

    start("second of a", "a");
    start("second of b", "b");

    assertThat(world.await(witnesses.uphold(pact))).isFalse();
  }

  @Test
  void aDeadDiskMakesWayForAnotherOfItsHost() {
    List<NodeIdentity> disks = startTwoOnEachOfThreeHosts();
    Stream.of("a1", "c1", "c2").forEach(name -> world.machine(name).kill());

    var pact = new Pact("absent", 7, true, world.await(witnesses.choose(disks)));

    assertThat(pact.witnessNames()).containsExactlyInAnyOrder("a2", "b1", "c1");
    assertThat(world.await(witnesses.uphold(pact))).isTrue();
  }

  @Test
  void noHostHasTwoWitnessesThoughOnlyItsDisksAnswer() {
    List<NodeIdentity> disks = startTwoOnEachOfThreeHosts();
    Stream.of("b1", "b2", "c1", "c2").forEach(name -> world.machine(name).pause());

    assertThat(world.await(witnesses.choose(disks)))
        .extracting(NodeIdentity::name)
        .containsExactly("a1", "b1", "c1");
    assertThat(world.await(witnesses.choose(disks.subList(0, 4)))).isEmpty();
  }

  private List<NodeIdentity> startTwoOnEachOfThreeHosts() {
    return Stream.of("a1", "a2", "b1", "b2", "c1", "c2")
        .map(name -> start(name, name.substring(0, 1), world.machine(name)))
        .toList();
  }

  private NodeIdentity start(String name, String host) {
    return start(name, host, world.machine(host));
  }

  private NodeIdentity start(String name, String host, Machine machine) {
    machine.replaceVolume(new SimulatedVolume());
    Environment own = machine.boot();
    var self = new NodeIdentity(name, Role.DISK, host, machine.address(), 1);
    var client = new CoordinatorClient(own.loop(), own.network(), List.of(coordinator.address()));
    world.await(new DiskNode(own, self, client, DiskSettings.SMALL).start());
    return self;
  }
}
