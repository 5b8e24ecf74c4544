package io.tallow.coordinator.placement;

import io.tallow.coordinator.health.Fitness;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Node;
import io.tallow.coordinator.state.Region;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Picks the next owners of regions: their homes, their standing heirs, or else the emptiest nodes.
 */
public final class Heirs {
  private static final int WARM_FOR_EACH_COLD = 4;

  private final ClusterState state;
  private final Fitness fitness;

  public Heirs(ClusterState state, Fitness fitness) {
    this.state = state;
    this.fitness = fitness;
  }

  /** Gives a lease for each region's id, or null if no wanted lease can serve. */
  public @Nullable Map<Long, Long> choose(List<Region> regions, Predicate<Lease> wanted) {
    Map<Long, Long> heirs = new LinkedHashMap<>();
    List<Region> others = new ArrayList<>();
    Map<Long, Integer> offered = new HashMap<>();
    int most = mostRegionsOfAnHeir();
    for (Region region : regions) {
      Lease heir = nextFor(region, wanted);
      if (heir != null && takes(heir, offered.merge(heir.id(), 1, Integer::sum), most)) {
        heirs.put(region.id(), heir.id());
      } else {
        others.add(region);
      }
    }
    // A chooser looks at every empty lease, and after a blackout there are thousands.
    if (others.isEmpty()) {
      return heirs;
    }
    OwnerChooser chooser = chooser(regions.size(), wanted);
    if (chooser == null) {
      return null;
    }
    heirs.forEach((region, heir) -> chooser.noteGiven(heir, state.regions().get(region).group()));

    others.forEach(region -> heirs.put(region.id(), chooser.choose(region)));
    return heirs;
  }

  /**
   * Only nodes at ease are named as heirs, so when hosts restart in quick succession, the last one
   * is heir to nearly everything. On busy cores an heir therefore stops at twice the average. Up to
   * there it does better than an emptier node, which has usually just started.
   */
  private int mostRegionsOfAnHeir() {
    return fitness.areCoresTight()
        ? 2 * state.regions().countOwned() / Math.max(1, state.regions().countOwners()) + 1
        : Integer.MAX_VALUE;
  }

  private boolean takes(Lease heir, int offered, int most) {
    return offered <= state.roomOf(heir)
        && state.regions().countOwnedBy(heir.id()) + offered <= most;
  }

  /**
   * A region would soon leave its heir for its home, so it goes straight there if that node is
   * back, unless the heir would serve it sooner. A cold home takes regions only a few at a time.
   */
  private @Nullable Lease nextFor(Region region, Predicate<Lease> wanted) {
    Lease heir = state.leases().findLive(region.heir());
    heir = heir != null && wanted.test(heir) && canInherit(heir) ? heir : null;
    Lease home = homeOf(region);
    boolean goesHome =
        home != null
            && wanted.test(home)
            && fitness.canServe(home)
            && !state.isDraining(home)
            && !fitness.shouldStandAside(home.node().name())
            && !fitness.warmsUpSlowly(home.node().name())
            && (heir == null
                || (!fitness.isCold(home.node().name())
                    && (!fitness.isAtEase(heir) || fitness.isAtEase(home))));
    return goesHome ? home : heir;
  }

  /** The new lease of the node that a failover took the region from, or is taking it from. */
  private @Nullable Lease homeOf(Region region) {
    String owner = state.leases().get(region.lease()).node().name();
    Node node = state.findNode(Objects.requireNonNullElse(region.home(), owner));
    return node == null || node.lease() == region.lease()
        ? null
        : state.leases().findLive(node.lease());
  }

  /** Whether a lease should be given regions now. */
  public boolean canInherit(Lease lease) {
    return fitness.canServe(lease)
        && fitness.isTrusted(lease.node().name())
        && !state.isDraining(lease);
  }

  /**
   * A node without regions has run none of the code, and would take a second longer. It is left to
   * the balancer, unless the others would then carry much more than their share.
   */
  private @Nullable OwnerChooser chooser(int count, Predicate<Lease> wanted) {
    Predicate<Lease> trusted = wanted.and(lease -> fitness.isTrusted(lease.node().name()));
    Predicate<Lease> warm = trusted.and(lease -> state.regions().countOwnedBy(lease.id()) > 0);
    Predicate<Lease> able = trusted.and(fitness::canServe);
    long needed =
        WARM_FOR_EACH_COLD
            * state.regions().ownersOfNothing().map(state.leases()::get).filter(able).count();
    OwnerChooser chooser =
        state.leases().all().stream().filter(able.and(warm)).limit(needed).count() == needed
            ? OwnerChooser.among(state, fitness, warm, count)
            : null;
    return chooser != null ? chooser : OwnerChooser.among(state, fitness, wanted, count);
  }
}
