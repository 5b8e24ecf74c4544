package io.tallow.coordinator.placement;

import io.tallow.coordinator.health.Liveness;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Region;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Picks the next owners of a failing node's regions, and keeps to those that already stand by. */
public final class Heirs {
  private static final double LEAST_WARM_SHARE = 0.8;

  private final ClusterState state;
  private final Liveness liveness;
  private Map<Long, Long> standingBy = Map.of();

  public Heirs(ClusterState state, Liveness liveness) {
    this.state = state;
    this.liveness = liveness;
  }

  /** Gives a lease for each region's id, or null if no wanted lease can serve. */
  public @Nullable Map<Long, Long> choose(List<Region> regions, Predicate<Lease> wanted) {
    OwnerChooser chooser = chooser(regions.size(), wanted);
    if (chooser == null) {
      return null;
    }
    Map<Long, Long> heirs = new LinkedHashMap<>();
    for (Region region : regions) {
      long told = standingBy.getOrDefault(region.id(), 0L);
      Lease ready = state.leases().findLive(told);
      boolean usable =
          ready != null
              && wanted.test(ready)
              && liveness.canServe(ready)
              && liveness.isTrusted(ready.node().name());
      heirs.put(region.id(), usable ? told : chooser.choose(region.group()));
    }
    return heirs;
  }

  /** Notes which leases have been told to stand by, in place of any noted before. */
  public void standingBy(Map<Long, Long> leasesByRegion) {
    standingBy = leasesByRegion;
  }

  /**
   * A node without regions has run none of the code, and would take a second longer. It is left to
   * the balancer, unless the others would then carry much more than their share.
   */
  private @Nullable OwnerChooser chooser(int count, Predicate<Lease> wanted) {
    Predicate<Lease> trusted = wanted.and(lease -> liveness.isTrusted(lease.node().name()));
    Predicate<Lease> warm = trusted.and(lease -> state.regions().countOwnedBy(lease.id()) > 0);
    List<Lease> able =
        state.leases().all().stream().filter(trusted.and(liveness::canServe)).toList();
    OwnerChooser chooser =
        able.stream().filter(warm).count() >= LEAST_WARM_SHARE * able.size()
            ? OwnerChooser.among(state, liveness, warm, count)
            : null;
    return chooser != null ? chooser : OwnerChooser.among(state, liveness, wanted, count);
  }
}
