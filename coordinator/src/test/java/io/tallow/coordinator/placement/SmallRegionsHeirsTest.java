package io.tallow.coordinator.placement;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.state.Regions;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A table for each metric, as Prometheus makes them, puts thousands of regions in one group. */
final class SmallRegionsHeirsTest {
  @Test
  void theySoonHaveHeirsAgainAndNotAllTheSame() {
    var fleet = new PaperFleet(1, 4, _ -> null);
    for (int table = 0; table < 5000; table++) {
      fleet.addTable("metrics", "m" + table, 1);
    }
    fleet.run(3);
    fleet.silence(0);
    fleet.run(7);

    Regions regions = fleet.state().regions();
    List<Lease> live = fleet.state().leases().all().stream().filter(Lease::isLive).toList();
    assertThat(live.stream().mapToInt(heir -> regions.countLeftTo(heir.id())).sum())
        .isEqualTo(5000);
    for (Lease owner : live) {
      List<Region> owned = regions.ownedBy(owner.id());
      assertThat(owned.stream().collect(groupingBy(Region::heir, counting())).values())
          .allMatch(count -> count <= Math.max(512, 0.7 * owned.size()));
    }
  }
}
