package io.tallow.simulation;

import io.tallow.coordinator.CoordinatorConfig;
import io.tallow.coordinator.node.CoordinatorNode;
import io.tallow.disk.DiskSettings;
import io.tallow.disk.node.DiskNode;
import io.tallow.wire.Address;
import io.tallow.wire.CatalogDelta;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Probe;
import io.tallow.wire.Request;
import io.tallow.wire.Role;
import io.tallow.wire.node.CoordinatorClient;
import io.tallow.wire.peers.PeerNetwork;
import io.tallow.wire.runtime.Environment;
import io.tallow.wire.runtime.Network;
import io.tallow.wire.simulated.Links;
import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.SimulatedVolume;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Faults in which other processes of the same cluster could be taken for its nodes (S12, S17). */
final class LookAlikes implements Links.Observer {
  private static final Logger logger = LoggerFactory.getLogger(LookAlikes.class);

  private final World world;
  private final SimulatedCluster cluster;
  private final IdealConsensus consensus;
  private final Invariant.Violations violations;
  private final Set<Address> copies = new HashSet<>();

  LookAlikes(
      World world,
      SimulatedCluster cluster,
      IdealConsensus consensus,
      Invariant.Violations violations) {
    this.world = world;
    this.cluster = cluster;
    this.consensus = consensus;
    this.violations = violations;
  }

  void inject() {
    if (world.random().nextBoolean()) {
      List<Machine> copy = startACopy();
      later(() -> copy.forEach(Machine::kill));
    } else {
      takeDisksAddresses();
    }
  }

  @Override
  public void answered(Address node, Request<?> request, Object reply, Throwable failure) {
    if (request instanceof Probe probe) {
      violations.check(
          Invariant.A_COPY_KEEPS_APART,
          copies.contains(probe.leader()) == copies.contains(node),
          () -> probe.leader() + " probed " + node);
    }
    if (reply instanceof CatalogDelta catalog && copies.contains(node)) {
      violations.check(
          Invariant.A_COPY_KEEPS_APART,
          catalog.routes().stream().allMatch(route -> route.owner() == null),
          () -> node + " gave routes to the original's nodes");
    }
  }

  /** They have a log of their own from now on, and a gateway that keeps asking for the catalog. */
  List<Machine> startACopy() {
    String prefix = "copy " + copies.size() + " of ";
    List<NodeIdentity> originals =
        cluster.committedState().nodes(Role.COORDINATOR).stream()
            .map(node -> node.identity())
            .toList();
    List<Machine> machines =
        originals.stream().map(node -> world.machine(prefix + node.name())).toList();
    List<Address> group = machines.stream().map(Machine::address).toList();
    logger.info("FAULT: start {}", group);
    copies.addAll(group);
    IdealConsensus log = consensus.fork(originals.stream().map(NodeIdentity::name).toList());
    for (int i = 0; i < machines.size(); i++) {
      NodeIdentity original = originals.get(i);
      var self = identity(original.name(), Role.COORDINATOR, original.host(), group.get(i));
      Environment own = machines.get(i).boot();
      new CoordinatorNode(
              own,
              CoordinatorConfig.of(self, group, 3),
              log.join(self.name(), machines.get(i), own.loop()))
          .start();
    }
    Machine gateway = world.machine(prefix + "a gateway");
    keepFetching(gateway.boot(), group);
    return Stream.concat(Stream.of(gateway), machines.stream()).toList();
  }

  private static void keepFetching(Environment gateway, List<Address> group) {
    Duration period = Duration.ofMillis(100);
    var fetch = new CoordinatorRequest.FetchCatalog(0, false, 0);
    group.forEach(coordinator -> gateway.network().call(coordinator, fetch, period));
    gateway.loop().schedule(period, () -> keepFetching(gateway, group));
  }

  /** A storage node dies with those disks, so that its log is fenced while they are away. */
  private void takeDisksAddresses() {
    cluster.machines(Role.DISK).stream()
        .filter(_ -> world.random().nextInt(4) > 0)
        .forEach(this::startAStrangerOn);
    List<Machine> storage = cluster.machines(Role.STORAGE);
    Machine writer = storage.get(world.random().nextInt(storage.size()));
    logger.info("FAULT: kill {}", writer.address());
    writer.kill();
    later(() -> cluster.bootIfDown(writer));
  }

  /** It has an empty disk, and never gets to register, so nothing is meant to rest on it. */
  private void startAStrangerOn(Machine machine) {
    logger.info("FAULT: another disk node takes {}", machine.address());
    Environment bare = machine.boot();
    Network network =
        new DistortingNetwork(
            new PeerNetwork(bare.loop(), bare.network(), Role.DISK),
            UnaryOperator.identity(),
            object -> object,
            CoordinatorRequest.class::isInstance,
            CompletableFuture::new);
    new DiskNode(
            new Environment(bare.loop(), network, new SimulatedVolume()),
            identity("stranger", Role.DISK, "elsewhere", machine.address()),
            new CoordinatorClient(bare.loop(), network, List.of(machine.address())),
            DiskSettings.SMALL)
        .start();
    later(() -> {
      machine.kill();
      cluster.bootIfDown(machine);
    });
  }

  private NodeIdentity identity(String name, Role role, String host, Address address) {
    return new NodeIdentity(name, role, host, address, world.random().nextLong());
  }

  private void later(Runnable undo) {
    world.schedule(Duration.ofMillis(world.random().nextInt(200, 3000)), undo);
  }
}
