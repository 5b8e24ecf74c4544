package io.tallow.coordinator.placement;

import io.tallow.coordinator.health.Liveness;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Region;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Picks the next owners of regions: their standing heirs, or else the emptiest nodes. */
public final class Heirs {
  private static final double LEAST_WARM_SHARE = 0.8;

  private final ClusterState state;
  private final Liveness liveness;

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
    List<Region> others = new ArrayList<>();
    for (Region region : regions) {
      Lease heir = state.leases().findLive(region.heir());
      if (heir != null
          && wanted.test(heir)
          && canInherit(heir)
          && chooser.claim(heir.id(), region.group())) {
        heirs.put(region.id(), heir.id());
      } else {
        others.add(region);
      }
    }
    others.forEach(region -> heirs.put(region.id(), chooser.choose(region)));
    return heirs;
  }

  /** Whether a lease should be given regions now. */
  public boolean canInherit(Lease lease) {
    return liveness.canServe(lease)
        && liveness.isTrusted(lease.node().name())
        && !state.isDraining(lease);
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
