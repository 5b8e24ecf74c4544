package io.tallow.coordinator.placement;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Region;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class TenantCellsTest {
  @Test
  void eachTenantIsInFewCellsAndNodesAreStillEven() {
    var fleet = new PaperFleet(1, 300, _ -> null);
    for (int tenant = 0; tenant < 60; tenant++) {
      for (int table = 0; table < 4; table++) {
        fleet.addTable("tenant" + tenant, "table" + table, 60 / (1 + tenant % 10));
      }
    }
    ClusterState state = fleet.state();

    Map<Long, Set<Integer>> cellsByTenant =
        state.regions().all().stream()
            .collect(groupingBy(Region::databaseId, mapping(state::cellOf, toSet())));
    assertThat(state.sites().countCells()).isGreaterThan(12);
    assertThat(cellsByTenant.values()).allMatch(cells -> cells.size() <= 8);
    assertThat(cellsByTenant.values().stream().mapToInt(Set::size).average().orElseThrow())
        .isLessThan(3);
    double average = state.regions().countOwned() / 300.0;
    assertThat(state.leases().all())
        .allMatch(lease -> Math.abs(state.regions().countOwnedBy(lease.id()) - average) <= 8);
  }
}
