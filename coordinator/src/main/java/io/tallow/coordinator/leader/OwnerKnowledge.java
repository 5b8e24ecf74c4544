package io.tallow.coordinator.leader;

import io.tallow.wire.RegionSpec;
import io.tallow.wire.StorageRequest.Applied;
import io.tallow.wire.StorageRequest.RegionState;
import io.tallow.wire.StorageRequest.RegionStatus;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What an owner's last answer has shown it to have, so that the next orders need not repeat it. A
 * wrong belief costs a round trip: the owner leaves the region out of its answer (S2).
 *
 * @param taken the orders that it holds, by region
 * @param lacking the regions that it left out
 */
record OwnerKnowledge(Map<Long, RegionSpec> taken, Set<Long> lacking) {
  static final OwnerKnowledge UNTRIED = new OwnerKnowledge(Map.of(), Set.of());

  /** The orders that it holds, if they say the same and have at least this index. */
  @Nullable RegionSpec sameAs(RegionSpec present, long leastIndex) {
    RegionSpec held = taken.get(present.regionId());
    return held != null && held.index() >= leastIndex && present.repeats(held) ? held : null;
  }

  /** Takes the whole specs that a call stood for. Without a reply, they may well have arrived. */
  OwnerKnowledge after(List<RegionSpec> sent, @Nullable Applied reply) {
    if (reply == null) {
      return new OwnerKnowledge(taken, Set.of());
    }
    Map<Long, RegionStatus> statuses = new HashMap<>();
    for (RegionStatus status : reply.regions()) {
      statuses.put(status.regionId(), status);
    }
    var known = new OwnerKnowledge(new HashMap<>(), new HashSet<>());
    for (RegionSpec spec : sent) {
      RegionStatus status = statuses.get(spec.regionId());
      if (status == null || status.state() == RegionState.CLOSED) {
        known.lacking.add(spec.regionId());
      } else {
        known.taken.put(spec.regionId(), spec);
      }
    }
    return known;
  }
}
