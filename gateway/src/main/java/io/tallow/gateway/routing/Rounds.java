package io.tallow.gateway.routing;

import io.tallow.gateway.catalog.CatalogMirror;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Route;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Deals a write's batches out in rounds that the smallest storage node can take. A node cannot
 * refuse the rest of what it has logged, and neither could those that replay its log.
 *
 * <p>A round has at most one batch of a region, and must end before the next, so later rows win.
 */
final class Rounds {
  private Rounds() {}

  /** Gives the first round of these batches, and adds the others to {@code later}. */
  static List<RegionBatch> first(
      List<RegionBatch> unsent, List<RegionBatch> later, CatalogMirror mirror) {
    long weight = 0;
    for (RegionBatch batch : unsent) {
      weight += batch.weight();
    }
    // A region has a second batch only after a full one.
    if (weight < RegionBatch.MOST_WEIGHT) {
      return unsent;
    }
    List<RegionBatch> round = new ArrayList<>(unsent.size());

    Set<Long> regions = new HashSet<>();
    Map<@Nullable NodeIdentity, Long> weights = new HashMap<>();
    for (RegionBatch batch : unsent) {
      Route route = mirror.route(batch.regionId());
      NodeIdentity owner = route == null ? null : route.owner();
      long before = weights.getOrDefault(owner, 0L);
      if (regions.add(batch.regionId())
          && (before == 0 || before + batch.weight() <= RegionBatch.MOST_WEIGHT)) {
        weights.put(owner, before + batch.weight());
        round.add(batch);
      } else {
        later.add(batch);
      }
    }

    return round;
  }
}
