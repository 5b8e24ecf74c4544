package io.tallow.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.version.Feature;
import io.tallow.model.version.VersionRange;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** The leader of a large cluster sends few probes, and silence is still found in time. */
@ParameterizedClass(name = "at version {0}")
@ValueSource(ints = {5, 6})
class ProbesInTurnTest {
  private static final int HOSTS = 510;
  private static final int FAULTS = 8;

  private final boolean hasDeputies;
  private final PaperFleet fleet;

  ProbesInTurnTest(int version) {
    hasDeputies = Feature.DEPUTIES.isOn(version);
    fleet = new PaperFleet(new World(1), HOSTS, _ -> null, new VersionRange(5, version));
  }

  @Test
  void theLeaderHearsEachHostOrDeputyAFewTimesASecond() {
    // A new lease without regions would be spared.
    fleet.addTenants(2);
    long before = fleet.probes;
    fleet.run(3);
    double rate = (fleet.probes - before) / 3.0;
    if (hasDeputies) {
      // Among so many nodes, a report is held for 204 ms.
      assertThat(rate / fleet.state().sites().countCells()).isBetween(4.5, 5.5);
    } else {
      assertThat(rate / HOSTS).isBetween(3.5, 5.0);
    }

    assertThat(longestUntilRevoked(0, fleet::silence)).isLessThan(Duration.ofMillis(850));
    assertThat(longestUntilRevoked(100, fleet::silenceStorage)).isLessThan(Duration.ofMillis(1100));
    assertThat(fleet.state().regions().countOwners()).isEqualTo(HOSTS - 2 * FAULTS);
  }

  @Test
  void afterABlackoutTheLeaderSeldomCallsNodesThatHaveYetToStart() {
    fleet.addTenants(2);
    List<String> owners = owners();
    IntStream.range(0, HOSTS).forEach(fleet::kill);
    fleet.run(3);

    long before = fleet.refusedCalls;
    fleet.run(6);
    assertThat((fleet.refusedCalls - before) / 6.0 / HOSTS).isLessThan(1);

    IntStream.range(0, HOSTS).forEach(fleet::restart);
    fleet.run(1);
    assertThat(owners()).isEqualTo(owners);
    assertThat(fleet.state().regions().all())
        .noneMatch(fleet.state()::isFailingOver)
        .allMatch(region -> region.epoch() > 1);
  }

  private List<String> owners() {
    return fleet.state().regions().all().stream()
        .map(region -> fleet.state().leases().get(region.lease()).node().name())
        .toList();
  }

  private Duration longestUntilRevoked(int firstHost, IntConsumer fault) {
    long longest = 0;
    for (int host = firstHost; host < firstHost + 2 * FAULTS; host += 2) {
      long lease = fleet.state().node("STORAGE-" + host).lease();
      long start = fleet.world.nanoTime();
      fault.accept(host);
      fleet.world.runUntil(
          () -> fleet.state().leases().findLive(lease) == null, Duration.ofSeconds(5));
      longest = Math.max(longest, fleet.world.nanoTime() - start);
    }
    return Duration.ofNanos(longest);
  }
}
