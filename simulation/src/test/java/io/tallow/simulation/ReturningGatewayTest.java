package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.Role;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A gateway restarts, and its process fills its host's cores for a while, as a compiler would. */
final class ReturningGatewayTest {
  private final Stage stage = new Stage(1, null, SimulatedCluster::deployOnAmpleCores);
  private final List<Machine> gateways = stage.cluster.machines(Role.GATEWAY);
  private final Machine last = gateways.getLast();

  @Test
  void itTakesClientsOnceItsHostHasCoresToSpare() {
    restart(List.of(last), Duration.ofSeconds(8));

    assertThat(timeUntilFit()).isBetween(Duration.ofSeconds(8), Duration.ofSeconds(12));
  }

  @Test
  void itTakesThemAfterHalfAMinuteAtTheLatest() {
    restart(List.of(last), Duration.ofMinutes(1));

    assertThat(timeUntilFit()).isBetween(Duration.ofSeconds(29), Duration.ofSeconds(32));
  }

  @Test
  void itTakesThemAtOnceIfTheOthersAreNoBetterOff() {
    restart(gateways, Duration.ofSeconds(8));

    assertThat(timeUntilFit()).isLessThan(Duration.ofSeconds(2));
  }

  private void restart(List<Machine> machines, Duration compiling) {
    stage.stopLoad();
    machines.forEach(Machine::kill);
    stage.world.runFor(Duration.ofSeconds(1));
    long end = stage.world.nanoTime() + compiling.toNanos();
    for (Machine machine : machines) {
      stage.cluster.bootIfDown(machine);
      stage.world.runFor(Duration.ofMillis(1));
      for (int core = 0; core < 4; core++) {
        compile(stage.cluster.router(machine).loop(), end);
      }
    }
  }

  private void compile(Loop loop, long end) {
    loop.workers()
        .execute(() -> {
          stage.world.spend(World.NATIVE_CODE, Duration.ofMillis(20).toNanos());
          if (loop.nanoTime() < end) {
            compile(loop, end);
          }
        });
  }

  private Duration timeUntilFit() {
    long start = stage.world.nanoTime();
    stage.world.runUntil(() -> stage.cluster.router(last).isFit(), Duration.ofMinutes(2));
    return Duration.ofNanos(stage.world.nanoTime() - start);
  }
}
