package io.tallow.wire.fair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tallow.wire.runtime.Loop;
import io.tallow.wire.simulated.Cores;
import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The node is one of many on its host, and runs for a fiftieth of the time. */
class BackgroundBudgetTest {
  private static final long STEP = 10_000_000;

  private final World world = new World(1);
  private final Cores cores = new Cores(world, 1);
  private final Loop loop = boot();
  private final BackgroundBudget budget = new BackgroundBudget(loop);

  @ParameterizedTest
  @EnumSource
  void anIdleHostLeavesAllItsTime(Background kind) {
    serveForASecond();

    assertThat(budget.restAfter(kind, STEP)).isZero();
  }

  @Test
  void aFullHostLeavesLittleButSome() {
    cores.lose(0.8);
    serveForASecond();

    assertThat(budget.restAfter(Background.HEIR, STEP))
        .isBetween(Duration.ofMillis(300), Duration.ofMillis(600));
  }

  @ParameterizedTest
  @EnumSource
  void eachKindKeepsItsFloorBesideAllOthers(Background kind) {
    cores.lose(0.9);
    scanForASecond();
    Stream.of(Background.values()).forEach(budget::claim);

    assertThat(budget.claim(kind)).isEqualTo(kind.floor).isPositive();
    assertThat(budget.metric(kind).value()).isEqualTo(kind.floor);
  }

  @Test
  void kindsThatWantTimeTogetherDivideItByPriority() {
    cores.lose(0.5);
    serveForASecond();
    double alone = budget.claim(Background.WARMING);

    double heir = budget.claim(Background.HEIR);
    double warming = budget.claim(Background.WARMING);
    assertThat(heir / warming).isCloseTo(2, within(0.1));
    assertThat(heir + warming).isCloseTo(alone, within(alone / 10));

    serveForASecond();
    assertThat(budget.claim(Background.WARMING)).isCloseTo(alone, within(alone / 10));
  }

  @Test
  void eightyNodesOnAHostAtItsPeakCompactOnAboutOneCore() {
    cores.lose(0.5);
    serveForASecond();

    long rest = budget.restAfter(Background.COMPACTION, STEP).toNanos();
    assertThat(80.0 * STEP / (STEP + rest)).isBetween(0.5, 2.0);
  }

  @Test
  void aLargeScanDoesNotTakeItsOwnWorkersForOtherLoad() {
    scanForASecond();

    assertThat(budget.claim(Background.HEIR)).isLessThan(0.2);
    assertThat(budget.claim(Background.LARGE_SCAN)).isGreaterThan(0.75);
  }

  private void scanForASecond() {
    loop.workers().execute(() -> world.spend("scan", 900_000_000));
    world.runFor(Duration.ofMillis(1));
    serveForASecond();
  }

  private void serveForASecond() {
    loop.execute(() -> world.spend("requests", 20_000_000));
    world.runFor(Duration.ofSeconds(1));
  }

  private Loop boot() {
    Machine machine = world.machine("storage");
    machine.runOn(cores);
    Loop booted = machine.boot().loop();
    machine.warmUp();
    return booted;
  }
}
