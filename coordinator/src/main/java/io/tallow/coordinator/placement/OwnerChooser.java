package io.tallow.coordinator.placement;

import io.tallow.coordinator.health.Liveness;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.state.Regions;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Picks leases for a batch of regions. A region joins others of its group, so that one request
 * reaches one node, unless that would unbalance the cluster. Otherwise it goes to the emptiest.
 */
public final class OwnerChooser {
  /** How far above the average a node may be filled for the sake of keeping a group together. */
  public static final double TOLERANCE = 1.25;

  public static final int SLACK = 8;

  private static final class Candidate {
    final long lease;
    int regions;
    int taken;

    Candidate(long lease, int regions) {
      this.lease = lease;
      this.regions = regions;
    }
  }

  private final Regions regions;
  private final Map<Long, Candidate> candidates = new HashMap<>();
  private final NavigableSet<Candidate> emptiestFirst =
      new TreeSet<>(
          Comparator.<Candidate>comparingInt(c -> c.regions).thenComparingLong(c -> c.lease));
  private final Map<Region.Group, Candidate> lastChoice = new HashMap<>();
  private final double ceiling;
  private final int share;

  /**
   * Prepares to place {@code count} regions.
   *
   * @param leases those that may be chosen; at least one
   */
  public OwnerChooser(Regions regions, List<Lease> leases, int count) {
    this.regions = regions;
    long total = count;
    for (Lease lease : leases) {
      Candidate candidate = new Candidate(lease.id(), regions.countOwnedBy(lease.id()));
      candidates.put(lease.id(), candidate);
      emptiestFirst.add(candidate);
      total += candidate.regions;
    }
    ceiling = TOLERANCE * total / leases.size() + SLACK;
    // No node takes much more than its share, so that many replay a failed node's log at once.
    share = Math.max(SLACK, Math.ceilDiv(2 * count, leases.size()));
  }

  /** The leases that can serve, leaving out draining nodes unless there are no others. */
  public static List<Lease> eligible(ClusterState state, Liveness liveness) {
    List<Lease> able = state.leases().all().stream().filter(liveness::canServe).toList();
    List<Lease> willing =
        able.stream().filter(lease -> !state.node(lease.node().name()).draining()).toList();
    return willing.isEmpty() ? able : willing;
  }

  public long choose(Region.Group group) {
    Candidate chosen = companion(group);
    if (chosen == null) {
      chosen = emptiestFirst.first();
    }
    emptiestFirst.remove(chosen);
    chosen.regions++;
    chosen.taken++;
    if (chosen.taken < share) {
      emptiestFirst.add(chosen);
    }
    lastChoice.put(group, chosen);
    return chosen.lease;
  }

  private @Nullable Candidate companion(Region.Group group) {
    Candidate last = lastChoice.get(group);
    if (last != null && hasRoom(last)) {
      return last;
    }
    for (long owner : regions.ownersOf(group)) {
      Candidate candidate = candidates.get(owner);
      if (candidate != null && hasRoom(candidate)) {
        return candidate;
      }
    }
    return null;
  }

  private boolean hasRoom(Candidate candidate) {
    return candidate.regions < ceiling && candidate.taken < share;
  }
}
