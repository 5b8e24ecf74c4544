package io.tallow.simulation;

import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.SimulatedVolume;
import io.tallow.wire.simulated.World;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Draws overlapping faults, within the fault model: one disk node at most loses or rolls back data.
 */
final class Faults {
  private final World world;
  private final SimulatedCluster cluster;
  private final IdealConsensus consensus;
  private final Consumer<String> trace;
  final Machine forgetful;
  private SimulatedVolume oldDisk = new SimulatedVolume();
  private int commitsUntilCrash = -1;
  private boolean active = true;

  Faults(World world, SimulatedCluster cluster, IdealConsensus consensus, Consumer<String> trace) {
    this.world = world;
    this.cluster = cluster;
    this.consensus = consensus;
    this.trace = trace;
    this.forgetful = pick(cluster.machines(Role.DISK));
    // Relays hide most cuts, and the safety rules must also hold against those that they do not.
    world.links().allowRelays(world.random().nextBoolean());
  }

  void inject() {
    Machine any = pick(cluster.machines());
    Machine storage = pick(cluster.machines(Role.STORAGE));
    Machine disk = pick(cluster.machines(Role.DISK));
    Machine leader = consensus.leaderName().map(world::machine).orElse(any);
    switch (world.random().nextInt(25)) {
      case 0 -> crash("kill", List.of(any), Machine::kill);
      case 1, 2 -> crash("kill", List.of(storage), Machine::kill);
      case 3 -> crash("kill", List.of(leader), Machine::kill);
      case 4 -> crash("cut power of", cluster.sameHost(any), Machine::losePower);
      case 5 -> pause(any);
      case 6, 7 -> pause(storage);
      case 8 -> pause(leader);
      case 9 -> cut(cluster.sameHost(any), cluster.machines());
      case 10 ->
          cut(
              List.of(storage),
              cluster.machines(pick(List.of(Role.COORDINATOR, Role.DISK, Role.GATEWAY))));
      case 11 -> cut(List.of(leader), cluster.machines(pick(List.of(Role.STORAGE, Role.DISK))));
      case 12 -> commitsUntilCrash = world.random().nextInt(8);
      case 13, 17 -> disturb();
      case 18, 19 -> hideAcknowledgedEntries(storage);
      case 14 -> forget();
      case 15 -> failSync(disk);
      case 16 -> {
        trace.accept("slow " + disk.address());
        disk.slowDisk(Duration.ofMillis(world.random().nextInt(20, 1500)));
        later(() -> disk.slowDisk(Duration.ofMillis(2)));
      }
      case 21, 22 -> cutHosts();
      case 23, 24 -> {
        Impairment impairment = pick(List.of(Impairment.values()));
        List<Machine> slowed = world.random().nextBoolean() ? List.of(any) : cluster.sameHost(any);
        trace.accept(impairment + " at " + slowed.stream().map(Machine::address).toList());
        later(impairment.apply(world, slowed, cluster.machines()));
      }
      default -> any.shiftWallClock(Duration.ofSeconds(world.random().nextInt(-600, 600)));
    }
  }

  /** Draws a fault that strikes some links, some messages, or hosts one after another. */
  void injectUneven() {
    Machine any = pick(cluster.machines());
    Machine leader = consensus.leaderName().map(world::machine).orElse(any);
    List<Machine> host = cluster.sameHost(world.random().nextBoolean() ? leader : any);
    switch (world.random().nextInt(5)) {
      case 0, 1 -> cutInPart(host);
      case 2, 3 -> loseLargePackets(host);
      default -> blackOutUnevenly();
    }
  }

  /** Draws a fault for the node that some storage node takes for its deputy. */
  void strikeADeputy() {
    Machine deputy = cluster.deputyOf(pick(cluster.machines(Role.STORAGE)));
    if (deputy == null) {
      return;
    }
    switch (world.random().nextInt(5)) {
      case 0 -> crash("kill", List.of(deputy), Machine::kill);
      case 1 -> pause(deputy);
      case 2 -> cut(List.of(deputy), cluster.machines(Role.COORDINATOR));
      case 3 -> cut(List.of(deputy), cluster.machines(Role.STORAGE));
      default -> deputy.shiftWallClock(Duration.ofSeconds(world.random().nextInt(-600, 600)));
    }
  }

  /** Crashes the leader between an entry's commit and the messages that follow from it. */
  void afterCommit() {
    if (active && commitsUntilCrash-- == 0) {
      consensus
          .leaderName()
          .ifPresent(
              name -> crash("kill after an entry", List.of(world.machine(name)), Machine::kill));
    }
  }

  void stop() {
    active = false;
    world.links().heal();
    world.links().repair();
    world.links().disturb(0, 0, 0, Duration.ZERO);
    for (Machine machine : cluster.machines()) {
      machine.unthrottle();
      machine.resume();
      machine.slowDisk(Duration.ofMillis(2));
      machine.volume().beforeEachSync(() -> {});
      cluster.bootIfDown(machine);
    }
  }

  private void crash(String how, List<Machine> machines, Consumer<Machine> action) {
    for (Machine machine : machines) {
      trace.accept(how + " " + machine.address());
      action.accept(machine);
      later(() -> cluster.bootIfDown(machine));
    }
  }

  private void pause(Machine machine) {
    trace.accept("pause " + machine.address());
    machine.pause();
    later(machine::resume);
  }

  private void cut(List<Machine> few, List<Machine> others) {
    int directions = world.random().nextInt(1, 4);
    trace.accept(
        "cut ("
            + directions
            + ") "
            + few.getFirst().address()
            + " from "
            + others.stream().map(Machine::address).toList());
    for (Machine one : few) {
      for (Machine other : others.stream().filter(machine -> !few.contains(machine)).toList()) {
        if (directions != 1) {
          world.links().cut(one.address(), other.address());
        }
        if (directions != 2) {
          world.links().cut(other.address(), one.address());
        }
      }
    }
    later(world.links()::heal);
  }

  /** Cuts any set of hosts from any other. */
  private void cutHosts() {
    List<Machine> few = new ArrayList<>();
    List<Machine> others = new ArrayList<>();
    for (String host : cluster.hosts()) {
      pick(List.of(few, others, new ArrayList<Machine>())).addAll(cluster.onHost(host));
    }
    if (!few.isEmpty()) {
      cut(few, others);
    }
  }

  /** Cuts a host from about half of the other nodes, each at its own moment. */
  private void cutInPart(List<Machine> host) {
    for (Machine other : cluster.machines()) {
      if (!host.contains(other) && world.random().nextBoolean()) {
        within(
            500,
            () -> {
              trace.accept("cut " + cluster.hostOf(host.getFirst()) + " from " + other.address());
              host.forEach(one -> world.links().cutBothWays(one.address(), other.address()));
            });
      }
    }
    world.schedule(Duration.ofSeconds(1), () -> later(world.links()::heal));
  }

  private void loseLargePackets(List<Machine> host) {
    // The simulated load is light, so its messages are smaller than real ones.
    int largest = world.random().nextInt(150, 1400);
    trace.accept(cluster.hostOf(host.getFirst()) + " loses messages over " + largest + " bytes");
    for (Machine other : cluster.machines()) {
      if (!host.contains(other)) {
        host.forEach(one -> world.links().loseLargerThan(largest, one.address(), other.address()));
      }
    }
    world.schedule(Duration.ofSeconds(1), () -> later(world.links()::repair));
  }

  private void blackOutUnevenly() {
    int spread = world.random().nextInt(10, 4000);
    for (String host : cluster.hosts()) {
      within(
          spread,
          () -> {
            trace.accept("black out " + host);
            cluster.onHost(host).forEach(Machine::losePower);
          });
      world.schedule(
          Duration.ofMillis(spread),
          () -> later(() -> cluster.onHost(host).forEach(cluster::bootIfDown)));
    }
  }

  private void within(int millis, Runnable fault) {
    world.schedule(
        Duration.ofMillis(world.random().nextInt(millis)),
        () -> {
          if (active) {
            fault.run();
          }
        });
  }

  private void disturb() {
    trace.accept("disturb the network");
    RandomGenerator random = world.random();
    world
        .links()
        .disturb(
            random.nextDouble(0.05),
            random.nextDouble(0.2),
            random.nextDouble(0.2),
            Duration.ofMillis(random.nextInt(10, 4000)));
    later(() -> world.links().disturb(0, 0, 0, Duration.ZERO));
  }

  /** Brings the disk back empty or as its last copy, or takes such a copy. */
  private void forget() {
    if (world.random().nextInt(3) == 0) {
      oldDisk = forgetful.volume().copy();
    } else {
      crash(
          "swap the disk of", List.of(forgetful), machine -> machine.replaceVolume(oldDisk.copy()));
    }
  }

  /** Leaves a writer's last entries on one disk only, and that disk slow to say so (S12). */
  private void hideAcknowledgedEntries(Machine storage) {
    List<Machine> others =
        cluster.machines(Role.DISK).stream().filter(disk -> disk != forgetful).toList();
    Machine laggard = pick(others);
    SimulatedVolume before = forgetful.volume().copy();
    cut(List.of(storage), List.of(laggard));
    world.schedule(
        Duration.ofMillis(world.random().nextInt(50, 600)),
        () -> {
          if (active) {
            trace.accept("roll back " + forgetful.address());
            forgetful.replaceVolume(before);
            cluster.bootIfDown(forgetful);
            others.stream().filter(disk -> disk != laggard).forEach(this::pause);
            crash("kill", List.of(storage), Machine::kill);
          }
        });
  }

  /** Cuts the power in the middle of the next sync, or only makes that sync fail. */
  private void failSync(Machine disk) {
    boolean cutsPower = world.random().nextBoolean();
    SimulatedVolume volume = disk.volume();
    volume.beforeEachSync(() -> {
      volume.beforeEachSync(() -> {});
      trace.accept("fail a sync of " + disk.address());
      if (cutsPower) {
        crash("cut power of", List.of(disk), Machine::losePower);
      }
      throw new IOException("Input/output error");
    });
  }

  /** Undoes a fault after anything from a blink to several leases. */
  private void later(Runnable undo) {
    long millis = (long) Math.pow(10, world.random().nextDouble(1.5, 3.9));
    world.schedule(Duration.ofMillis(millis), undo);
  }

  private <T> T pick(List<T> choices) {
    return choices.get(world.random().nextInt(choices.size()));
  }
}
