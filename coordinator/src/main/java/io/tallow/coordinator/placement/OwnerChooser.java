package io.tallow.coordinator.placement;

import io.tallow.coordinator.health.Fitness;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Node;
import io.tallow.coordinator.state.Region;
import io.tallow.wire.Role;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Picks leases for a batch of regions. A region joins others of its group, so that one request
 * reaches one node, unless that would unbalance the cluster. Otherwise it goes to the emptiest, of
 * its tenant's nodes if those are many, or else of its tenant's cells. It looks at only as many
 * leases as it needs, so its cost does not grow with the cluster.
 */
public final class OwnerChooser {
  /** How far above the average a node may be filled for the sake of keeping a group together. */
  private static final double TOLERANCE = 1.25;

  public static final int SLACK = 8;

  /**
   * On full cores, a node that has served next to nothing since its start opens regions last of
   * all. A few still go to it, and warm it for the next failover. See
   * journal/the-order-of-a-recovery.md.
   */
  private static final int COST_ON_A_COLD_NODE = 4;

  private static final double SHARE_THAT_WARMS = 1 / 16.0;

  /** A tenant on its usual most nodes fits into so many. */
  private static final int FEW_CELLS = 4;

  private static final Comparator<Candidate> BY_EMPTINESS =
      Comparator.<Candidate>comparingInt(c -> c.regions)
          .thenComparingInt(c -> c.taken)
          .thenComparingLong(c -> c.lease);

  private static final class Candidate {
    final long lease;
    int regions;
    int taken;
    int room;
    int costOfARegion = 1;

    Candidate(long lease, int regions) {
      this.lease = lease;
      this.regions = regions;
    }
  }

  private final ClusterState state;
  private final Fitness fitness;
  private final Predicate<Lease> allowed;
  private final Iterator<Long> unseen;
  private final Set<Long> looked = new HashSet<>();
  private final Map<Long, Candidate> seen = new LinkedHashMap<>();
  private final NavigableSet<Candidate> emptiestFirst = new TreeSet<>(BY_EMPTINESS);

  private final TenantSpread spread;
  private final Map<Region.Group, Candidate> lastChoice = new HashMap<>();
  private final Map<Integer, Set<Long>> cells = new HashMap<>();
  private final double average;
  private final double ceiling;

  /** No lease that has not been seen owns fewer regions than this. */
  private int unseenFloor = -1;

  private int share;
  private long roomSeen;

  private OwnerChooser(ClusterState state, Fitness fitness, Predicate<Lease> allowed, int count) {
    this.state = state;
    this.fitness = fitness;
    this.allowed = allowed;
    spread = new TenantSpread(state.regions());
    unseen = state.regions().ownersEmptiestFirst();
    int owners = Math.max(1, state.regions().countOwners());
    average = (double) (state.regions().countOwned() + count) / owners;
    ceiling = TOLERANCE * average + SLACK;
    // No node takes much more than its share, so that many replay a failed node's log at once.
    share = Math.max(SLACK, Math.ceilDiv(2 * count, owners));
  }

  /**
   * Prepares to place {@code count} regions on leases that can serve and are wanted, or returns
   * null if those have too little room. Nodes that are draining, or in doubt, are a last resort.
   */
  public static @Nullable OwnerChooser among(
      ClusterState state, Fitness fitness, Predicate<Lease> wanted, int count) {
    Predicate<Lease> able = wanted.and(fitness::canServe).and(lease -> state.roomOf(lease) > 0);
    Predicate<Lease> willing = able.and(lease -> !state.isDraining(lease));
    Predicate<Lease> steady = willing.and(lease -> fitness.isTrusted(lease.node().name()));
    OwnerChooser chooser = firstWithRoom(state, fitness, List.of(steady, willing, able), count);
    if (chooser != null || !fitness.areDisksFull()) {
      return chooser;
    }
    return firstWithRoom(state, fitness, List.of(wanted.and(fitness::canTakeRegions)), count);
  }

  private static @Nullable OwnerChooser firstWithRoom(
      ClusterState state, Fitness fitness, List<Predicate<Lease>> choices, int count) {
    for (Predicate<Lease> allowed : choices) {
      OwnerChooser chooser = new OwnerChooser(state, fitness, allowed, count);
      if (chooser.seeRoomFor(Math.max(1, count))) {
        return chooser;
      }
    }
    return null;
  }

  /** For a region that has no disks yet. */
  public long choose(Region.Group group) {
    Candidate familiar = familiar(group, _ -> true);
    Candidate chosen = familiar == null ? inCellsOf(group.databaseId()) : familiar;
    return give(chosen == null ? emptiest() : chosen, group);
  }

  /** A region with disks stays in their cell unless that is full, so that no copy need follow. */
  public long choose(Region region) {
    if (state.sites().countCells() == 1) {
      return choose(region.group());
    }
    Set<Long> near = cells.computeIfAbsent(state.cellOf(region), this::leasesIn);
    Candidate chosen = familiar(region.group(), near::contains);
    if (chosen == null) {
      chosen =
          near.stream()
              .flatMap(lease -> Stream.ofNullable(see(lease)))
              .filter(candidate -> candidate.room > 0 && candidate.regions < ceiling)
              .min(
                  Comparator.comparing((Candidate each) -> !mayTakeMore(each))
                      .thenComparing(BY_EMPTINESS))
              .orElse(null);
    }
    return chosen == null ? choose(region.group()) : give(chosen, region.group());
  }

  /** Counts one of the regions as the lease's, which has room. It need not be a wanted one. */
  void noteGiven(long lease, Region.Group group) {
    Candidate candidate = see(lease);
    if (candidate != null) {
      give(candidate, group);
    }
  }

  private long give(Candidate chosen, Region.Group group) {
    emptiestFirst.remove(chosen);
    chosen.regions++;
    chosen.taken++;
    chosen.room--;
    if (mayTakeMore(chosen)) {
      emptiestFirst.add(chosen);
    }
    lastChoice.put(group, chosen);
    spread.add(group.databaseId(), chosen.lease);
    return chosen.lease;
  }

  private @Nullable Candidate familiar(Region.Group group, LongPredicate wanted) {
    Candidate companion = companion(group, wanted);
    return companion == null && spread.isAtLimit(group.databaseId())
        ? emptiestOfTenant(group.databaseId(), wanted)
        : companion;
  }

  private @Nullable Candidate companion(Region.Group group, LongPredicate wanted) {
    Candidate last = lastChoice.get(group);
    if (last != null && wanted.test(last.lease) && hasRoom(last)) {
      return last;
    }
    for (long owner : state.regions().ownersOf(group)) {
      Candidate candidate = wanted.test(owner) ? see(owner) : null;
      if (candidate != null && hasRoom(candidate)) {
        return candidate;
      }
    }
    return null;
  }

  private @Nullable Candidate emptiestOfTenant(long databaseId, LongPredicate wanted) {

    Candidate best = null;
    for (long lease : spread.leases(databaseId)) {
      // Seeing a lease costs far more than counting its regions, of which it can only have more.
      Candidate candidate =
          wanted.test(lease)
                  && (best == null || state.regions().countOwnedBy(lease) <= best.regions)
              ? see(lease)
              : null;
      if (candidate != null
          && hasRoom(candidate)
          && (best == null || BY_EMPTINESS.compare(candidate, best) < 0)) {
        best = candidate;
      }
    }
    return best;
  }

  /** The emptiest in the tenant's cells that has taken none yet, unless it is above average. */
  private @Nullable Candidate inCellsOf(long databaseId) {
    if (state.sites().countCells() <= FEW_CELLS) {
      return null;
    }
    List<Integer> present =
        spread.leases(databaseId).stream()
            .flatMap(lease -> Stream.ofNullable(state.leases().find(lease)))
            .map(lease -> state.cellOf(lease.node().name()))
            .distinct()
            .toList();
    return present.size() > 2 * FEW_CELLS
        ? null
        : present.stream()
            .flatMap(cell -> cells.computeIfAbsent(cell, this::leasesIn).stream())
            .filter(lease -> state.regions().countOwnedBy(lease) <= average)
            .flatMap(lease -> Stream.ofNullable(see(lease)))
            .filter(candidate -> candidate.taken == 0 && hasRoom(candidate))
            .min(BY_EMPTINESS)
            .orElse(null);
  }

  private Candidate emptiest() {
    // On a tie, one that has taken none yet goes first, so that a table is spread out.
    while (emptiestFirst.isEmpty()
        || emptiestFirst.first().regions + Math.min(emptiestFirst.first().taken, 1) > unseenFloor) {
      if (!seeAnother()) {
        break;
      }
    }
    while (emptiestFirst.isEmpty()) {
      if (seen.values().stream().allMatch(each -> each.room == 0)) {
        throw new IllegalStateException("more regions were placed than were announced");
      }
      share += Math.max(SLACK, share / 2);
      seen.values().stream().filter(this::mayTakeMore).forEach(emptiestFirst::add);
    }
    return emptiestFirst.first();
  }

  private Set<Long> leasesIn(int cell) {
    return state.sites().inCell(cell, Role.STORAGE).stream()
        .map(Node::lease)
        .collect(Collectors.toSet());
  }

  private boolean seeRoomFor(int count) {
    while (roomSeen < count) {
      if (!seeAnother()) {
        return false;
      }
    }
    return true;
  }

  private boolean seeAnother() {
    while (unseen.hasNext()) {
      long lease = unseen.next();
      unseenFloor = state.regions().countOwnedBy(lease);
      if (see(lease) != null) {
        return true;
      }
    }
    return false;
  }

  private @Nullable Candidate see(long id) {
    Lease lease = looked.add(id) ? state.leases().findLive(id) : null;
    if (lease != null && allowed.test(lease)) {
      Candidate candidate = new Candidate(id, state.regions().countOwnedBy(id));
      // A host's nodes fail over one by one, and must not all pick the same survivors.
      candidate.taken =
          (int) state.regions().openingOn(id).stream().filter(Region::isReplaying).count();
      if (fitness.warmsUpSlowly(lease.node().name())
          && candidate.regions - candidate.taken < SHARE_THAT_WARMS * average) {
        candidate.costOfARegion = COST_ON_A_COLD_NODE;
      }
      candidate.room = state.roomOf(lease);
      roomSeen += candidate.room;
      seen.put(id, candidate);
      if (mayTakeMore(candidate)) {
        emptiestFirst.add(candidate);
      }
    }
    return seen.get(id);
  }

  private boolean hasRoom(Candidate candidate) {
    return candidate.regions < ceiling && mayTakeMore(candidate);
  }

  private boolean mayTakeMore(Candidate candidate) {
    return candidate.taken * candidate.costOfARegion < share && candidate.room > 0;
  }
}
