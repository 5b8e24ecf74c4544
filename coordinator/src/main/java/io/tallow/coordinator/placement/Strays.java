package io.tallow.coordinator.placement;

import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Region;
import io.tallow.wire.NodeIdentity;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Knows the regions with a copy in the wrong place. It looks again only at those that have changed,
 * or at all of them when a node has changed place, and at only so many at a time.
 */
public final class Strays {
  /** A few milliseconds of the leader's loop. */
  private static final int CHECKED_AT_ONCE = 4096;

  private final FailureDomains domains;
  private final ClusterState state;
  private final SequencedSet<Long> unchecked = new LinkedHashSet<>();
  private final Set<Long> crowded = new LinkedHashSet<>();
  private final Set<Long> distant = new LinkedHashSet<>();
  private long sitesSeen = -1;

  /** The regions that there were when a node last changed place, and how many have been checked. */
  private long[] sweep = {};

  private int swept;

  public Strays(FailureDomains domains) {
    this.domains = domains;
    state = domains.state();
    state.regions().whenRefiled(unchecked::add);
  }

  /** Checks some more, and returns whether all have been checked since a node changed place. */
  public boolean catchUp() {
    if (sitesSeen != state.sites().changes()) {
      sitesSeen = state.sites().changes();
      sweep = state.regions().ids();
      swept = 0;
    }
    for (int i = 0; i < CHECKED_AT_ONCE; i++) {
      if (swept < sweep.length) {
        check(sweep[swept++]);
      } else if (!unchecked.isEmpty()) {
        check(unchecked.removeFirst());
      } else {
        break;
      }
    }
    return swept == sweep.length;
  }

  /** The ids of those that had two copies that could be lost together, when last checked. */
  public Set<Long> crowded() {
    return Collections.unmodifiableSet(crowded);
  }

  /** The same for the others with a copy outside their cell. */
  public Set<Long> distant() {
    return Collections.unmodifiableSet(distant);
  }

  private void check(long id) {
    crowded.remove(id);
    distant.remove(id);
    Region region = state.regions().find(id);
    if (region == null) {
      return;
    }
    List<NodeIdentity> disks = state.placement(region).disks();
    int cell = state.cellOf(region);
    if (domains.oneOfEach(disks).size() < Math.min(disks.size(), domains.copies())) {
      crowded.add(id);
    } else if (disks.stream().anyMatch(disk -> state.cellOf(disk.name()) != cell)) {
      distant.add(id);
    }
  }
}
