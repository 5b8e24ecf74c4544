package io.tallow.coordinator.placement;

import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Region;
import io.tallow.wire.NodeIdentity;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Finds the regions with a copy in the wrong place. It searches only after something has moved. */
public final class Strays {
  private final FailureDomains domains;
  private final ClusterState state;
  private final List<Long> crowded = new ArrayList<>();
  private final List<Long> distant = new ArrayList<>();
  private long searchedAt = -1;

  public Strays(FailureDomains domains) {
    this.domains = domains;
    state = domains.state();
  }

  /** The ids of those with two copies that could be lost together. */
  public List<Long> crowded() {
    search();
    return Collections.unmodifiableList(crowded);
  }

  /** The ids of the others with a copy outside their cell. */
  public List<Long> distant() {
    search();
    return Collections.unmodifiableList(distant);
  }

  private void search() {
    if (searchedAt == state.placementChanges()) {
      return;
    }
    searchedAt = state.placementChanges();
    crowded.clear();
    distant.clear();
    for (Region region : state.regions().all()) {
      List<NodeIdentity> disks = state.placement(region).disks();
      int cell = state.cellOf(region);
      if (domains.oneOfEach(disks).size() < Math.min(disks.size(), domains.copies())) {
        crowded.add(region.id());
      } else if (disks.stream().anyMatch(disk -> state.cellOf(disk.name()) != cell)) {
        distant.add(region.id());
      }
    }
  }
}
