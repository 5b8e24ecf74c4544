package io.tallow.coordinator.placement;

import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Region;
import io.tallow.wire.NodeIdentity;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds the regions with a copy in the wrong place. It looks only at those that have moved, unless
 * a node has.
 */
public final class Strays {
  private final FailureDomains domains;
  private final ClusterState state;
  private final Set<Long> crowded = new TreeSet<>();
  private final Set<Long> distant = new TreeSet<>();
  private long searchedAt = -1;

  public Strays(FailureDomains domains) {
    this.domains = domains;
    state = domains.state();
  }

  /** The ids of those with two copies that could be lost together. */
  public List<Long> crowded() {
    search();
    return existing(crowded);
  }

  /** The ids of the others with a copy outside their cell. */
  public List<Long> distant() {
    search();
    return existing(distant);
  }

  private List<Long> existing(Set<Long> ids) {
    ids.removeIf(id -> state.regions().find(id) == null);
    return List.copyOf(ids);
  }

  private void search() {
    List<Long> relocated = state.regions().takeRelocated();
    if (searchedAt == state.sites().changes()) {
      state.regions().findAll(relocated).forEach(this::file);
    } else {
      searchedAt = state.sites().changes();
      state.regions().all().forEach(this::file);
    }
  }

  private void file(Region region) {
    crowded.remove(region.id());
    distant.remove(region.id());
    List<NodeIdentity> disks = state.placement(region).disks();
    int cell = state.cellOf(region);
    if (domains.oneOfEach(disks).size() < Math.min(disks.size(), domains.copies())) {
      crowded.add(region.id());
    } else if (disks.stream().anyMatch(disk -> state.cellOf(disk.name()) != cell)) {
      distant.add(region.id());
    }
  }
}
