package io.tallow.simulation;

import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.List;

/** The ways in which machines can be slow without failing. */
enum Impairment {
  DELAY,
  PACKET_LOSS,
  PROCESSOR,
  DISK;

  /** Slows some of the machines, and returns what undoes that. */
  Runnable apply(World world, List<Machine> slowed, List<Machine> all) {
    for (Machine machine : slowed) {
      List<Machine> others = all.stream().filter(other -> !slowed.contains(other)).toList();
      switch (this) {
        case DELAY ->
            others.forEach(other ->
                world
                    .links()
                    .impair(machine.address(), other.address(), Duration.ofMillis(300), 0));
        case PACKET_LOSS ->
            others.forEach(other -> {
              world.links().impair(machine.address(), other.address(), Duration.ZERO, 0.1);
              world.links().impair(other.address(), machine.address(), Duration.ZERO, 0.1);
            });
        case PROCESSOR -> machine.throttle(1.0 / 7, Duration.ofMillis(210));
        case DISK -> machine.slowDisk(Duration.ofMillis(600));
      }
    }
    return () -> {
      world.links().repair();
      slowed.forEach(Machine::unthrottle);
      slowed.forEach(machine -> machine.slowDisk(Duration.ofMillis(2)));
    };
  }
}
