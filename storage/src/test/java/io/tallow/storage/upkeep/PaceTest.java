package io.tallow.storage.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.runtime.Loop;
import io.tallow.wire.simulated.Cores;
import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class PaceTest {
  private static final long GAP_NANOS = Duration.ofMillis(250).toNanos();

  private final World world = new World(1);
  private final Cores cores = new Cores(world, 1);
  private final Loop loop = boot();
  private final Pace pace = new Pace(loop);
  private boolean areLate;

  @Test
  void aLongRestSavesUpNoMoreThanARound() {
    world.runFor(Duration.ofMinutes(5));

    assertThat(flushesIn(20)).isBetween(80, 85);
  }

  @Test
  void aFullHostFlushesAQuarterAsOften() {
    cores.lose(0.9);

    assertThat(flushesIn(20)).isBetween(20, 30);
  }

  @Test
  void lateFlushesKeepTheirGapOnAFullHost() {
    cores.lose(0.9);
    areLate = true;

    assertThat(flushesIn(20)).isBetween(80, 85);
  }

  private int flushesIn(int rounds) {
    int flushes = 0;
    for (int round = 0; round < rounds; round++) {
      loop.execute(() -> world.spend("requests", 50_000_000));
      world.runFor(Housekeeper.PERIOD);
      pace.beginRound();
      while (pace.takeTurn(GAP_NANOS, areLate)) {
        flushes++;
      }
    }
    return flushes;
  }

  private Loop boot() {
    Machine machine = world.machine("storage");
    machine.runOn(cores);
    Loop booted = machine.boot().loop();
    machine.warmUp();
    return booted;
  }
}
