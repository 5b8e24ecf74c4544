package io.tallow.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.state.Regions;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Hosts restart in turn, faster than their regions return, so few nodes are fit to be heirs. */
final class HeirsAfterRestartsTest {
  private static final int HOSTS = 8;
  private static final int NODES_OF_A_HOST = 5;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void noNodeStaysHeirToTooManyAndThenNoHeirChanges(int secondsUntilTheNextKill) {
    var fleet = new PaperFleet(1, 0, _ -> null);
    fleet.pairsOfAHost = NODES_OF_A_HOST;
    fleet.addHosts(HOSTS * NODES_OF_A_HOST);
    fleet.addTenants(75);
    fleet.run(20);
    fleet.coresAreTight = true;
    for (int host = 0; host < HOSTS; host++) {
      nodesOf(host).forEach(fleet::kill);
      fleet.run(3);
      nodesOf(host).forEach(fleet::restart);
      fleet.run(secondsUntilTheNextKill);
    }
    fleet.run(60);

    Regions regions = fleet.state().regions();
    int average = regions.countOwned() / (HOSTS * NODES_OF_A_HOST);
    assertThat(regions.heirs().stream().map(regions::countLeftTo))
        .allMatch(count -> count <= 1.5 * average);
    List<Long> heirs = regions.all().stream().map(Region::heir).toList();
    fleet.run(60);
    assertThat(regions.all().stream().map(Region::heir)).containsExactlyElementsOf(heirs);
  }

  private static IntStream nodesOf(int host) {
    return IntStream.range(host * NODES_OF_A_HOST, (host + 1) * NODES_OF_A_HOST);
  }
}
