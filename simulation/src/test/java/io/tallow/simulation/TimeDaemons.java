package io.tallow.simulation;

import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * Keeps slewing every machine's clocks, by up to what Linux allows, and now and then steps them.
 */
final class TimeDaemons {
  static final double MOST_SLEW = 0.1;

  /** An oscillator is off by tens of millionths. */
  private static final double MOST_DRIFT = 0.0004;

  private final World world;
  private final RandomGenerator random;
  private final Duration longestSpell;

  /** With true, it plants a fault: what should be the steady clock is slewed too. */
  boolean slewsSteadyClocks;

  TimeDaemons(World world, Duration longestSpell) {
    this.world = world;
    this.longestSpell = longestSpell;
    random = world.random();
  }

  void runOn(Iterable<Machine> machines) {
    for (Machine machine : machines) {
      machine.setSteadyRate(1 + random.nextDouble(-MOST_DRIFT, MOST_DRIFT));
      correct(machine);
    }
  }

  private void correct(Machine machine) {
    double rate =
        switch (random.nextInt(4)) {
          case 0 -> 1;
          case 1 -> 1 + MOST_SLEW;
          case 2 -> 1 - MOST_SLEW;
          default -> 1 + random.nextDouble(-MOST_SLEW, MOST_SLEW);
        };
    machine.slew(rate);
    if (slewsSteadyClocks) {
      machine.setSteadyRate(rate);
    }
    if (random.nextInt(4) == 0) {
      machine.shiftWallClock(Duration.ofSeconds(random.nextInt(-600, 600)));
    }
    world.schedule(
        Duration.ofNanos(random.nextLong(longestSpell.toNanos())), () -> correct(machine));
  }
}
