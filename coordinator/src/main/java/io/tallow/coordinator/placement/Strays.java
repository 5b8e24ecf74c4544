package io.tallow.coordinator.placement;

import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Region;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Role;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Knows the regions with a copy in the wrong place. It looks again only at those that have changed,
 * or at all of them when a node has changed place, and at only so many at a time.
 *
 * <p>A copy outside its region's cell is not always in the wrong place. A cell may <em>borrow</em>
 * disk nodes of other cells, while those and its own are no more than a full cell has. So the
 * halves of a cell that was divided keep their copies where they are, and give up a borrowed disk
 * node for each new one of their own.
 */
public final class Strays {
  /** A few milliseconds of the leader's loop. */
  private static final int CHECKED_AT_ONCE = 4096;

  private final FailureDomains domains;
  private final ClusterState state;
  private final SequencedSet<Long> unchecked = new LinkedHashSet<>();
  private final Set<Long> crowded = new LinkedHashSet<>();
  private final Set<Long> distant = new LinkedHashSet<>();
  private final Map<Integer, Set<String>> borrowed = new HashMap<>();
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
      borrowed.clear();
      distant.clear();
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

  /** The same for the others with a copy on a disk node that their cell neither has nor borrows. */
  public Set<Long> distant() {
    return Collections.unmodifiableSet(distant);
  }

  public Set<String> borrowedBy(int cell) {
    return Collections.unmodifiableSet(borrowed.getOrDefault(cell, Set.of()));
  }

  private boolean hasOrBorrows(int cell, String disk) {
    if (state.cellOf(disk) == cell) {
      return true;
    }
    Set<String> others = borrowed.computeIfAbsent(cell, _ -> new LinkedHashSet<>());
    return others.contains(disk)
        || (others.size() + state.sites().inCell(cell, Role.DISK).size() < Cells.MOST_DISKS
            && others.add(disk));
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
    } else if (disks.stream().anyMatch(disk -> !hasOrBorrows(cell, disk.name()))) {
      distant.add(id);
    }
  }
}
