package io.tallow.coordinator.time;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.time.HostClocks.Range;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HostClocksTest {
  private static final Duration YEAR = Duration.ofDays(365);

  private final World world = new World(1);
  private final Machine machine = world.machine("leader");
  private final Loop loop = machine.boot().loop();
  private final HostClocks clocks = new HostClocks(loop);

  @ParameterizedTest
  @CsvSource({"2, 1", "2, -1", "3, 1", "3, -1", "4, 1", "4, -1"})
  void oneWrongClockLeavesTheTrueTimeInRange(int hosts, int years) {
    long now = world.wallNanos();
    machine.shiftWallClock(YEAR.multipliedBy(years));
    for (int host = 2; host <= hosts; host++) {
      clocks.heard("host-" + host, now);
    }

    Range range = clocks.amongHosts();

    assertThat(now).isBetween(range.earliest(), range.latest());
    assertThat(range.equals(new Range(now, now))).isEqualTo(hosts > 2);
  }

  @Test
  void hostsThatHaveLeftDoNotOutvoteTheRest() {
    clocks.heard("gone-1", world.wallNanos() + YEAR.toNanos());
    clocks.heard("gone-2", world.wallNanos() + YEAR.toNanos());
    clocks.heard("gone-3", world.wallNanos() + YEAR.toNanos());
    world.runFor(Duration.ofSeconds(6));
    clocks.heard("host-2", world.wallNanos());

    assertThat(clocks.amongHosts().latest()).isEqualTo(world.wallNanos());
  }

  /** A coordinator hears no host between two terms, or while it is cut off. */
  @Test
  void aClockThatWasAheadLongAgoDoesNotSecondThisOne() {
    clocks.heard("host-2", world.wallNanos() + YEAR.toNanos());
    clocks.heard("host-3", world.wallNanos());
    assertThat(clocks.amongHosts().earliest()).isEqualTo(world.wallNanos());
    world.runFor(Duration.ofSeconds(6));

    machine.shiftWallClock(YEAR);

    assertThat(clocks.amongHosts()).isEqualTo(new Range(world.wallNanos(), world.wallNanos()));
    clocks.heard("host-3", world.wallNanos());
    assertThat(clocks.amongHosts().earliest()).isEqualTo(world.wallNanos());
  }

  @Test
  void aClockThatFallsBehindTakesBackNoTimeThatWasReached() {
    long reached = world.wallNanos();
    clocks.follow(reached);
    machine.shiftWallClock(YEAR.negated());
    world.runFor(Duration.ofSeconds(1));
    clocks.heard("host-2", world.wallNanos());
    assertThat(clocks.amongHosts()).isEqualTo(new Range(reached, world.wallNanos()));
  }

  @Test
  void clocksThatAllGoBackAreBelieved() {
    machine.shiftWallClock(YEAR);
    clocks.heard("host-2", loop.wallNanos());
    assertThat(clocks.amongHosts().earliest()).isEqualTo(loop.wallNanos());

    machine.shiftWallClock(Duration.ZERO);
    world.runFor(Duration.ofSeconds(1));
    clocks.heard("host-2", world.wallNanos());
    assertThat(clocks.amongHosts().earliest()).isEqualTo(world.wallNanos());

    machine.shiftWallClock(YEAR);
    world.runFor(Duration.ofSeconds(1));
    assertThat(clocks.amongHosts().earliest()).isEqualTo(world.wallNanos());
  }
}
