package io.tallow.gateway.ingest;

import io.tallow.gateway.catalog.CatalogMirror;
import io.tallow.gateway.routing.RegionBatch;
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
  /** The weight at which a batch ends, and past which an owner gets no further batch in a round. */
  static final long MOST_WEIGHT = 4 << 20;

  private final CatalogMirror mirror;
  private List<RegionBatch> unsent;

  Rounds(List<RegionBatch> batches, CatalogMirror mirror) {
    this.unsent = batches;
    this.mirror = mirror;
  }

  boolean hasNext() {
    return !unsent.isEmpty();
  }

  List<RegionBatch> next() {
    long weight = 0;
    for (RegionBatch batch : unsent) {
      weight += batch.weight();
    }
    // A region has a second batch only after a full one.
    if (weight < MOST_WEIGHT) {
      List<RegionBatch> all = unsent;
      unsent = List.of();
      return all;
    }
    List<RegionBatch> round = new ArrayList<>(unsent.size());
    List<RegionBatch> later = new ArrayList<>(0);
    Set<Long> regions = new HashSet<>();
    Map<@Nullable NodeIdentity, Long> weights = new HashMap<>();
    for (RegionBatch batch : unsent) {
      Route route = mirror.route(batch.regionId());
      NodeIdentity owner = route == null ? null : route.owner();
      long before = weights.getOrDefault(owner, 0L);
      if (regions.add(batch.regionId())
          && (before == 0 || before + batch.weight() <= MOST_WEIGHT)) {
        weights.put(owner, before + batch.weight());
        round.add(batch);
      } else {
        later.add(batch);
      }
    }
    unsent = later;
    return round;
  }

  void dropTables(Set<Long> tableIds) {
    unsent = unsent.stream().filter(batch -> !tableIds.contains(batch.tableId())).toList();
  }
}
