package io.tallow.coordinator.placement;

import io.tallow.coordinator.state.Regions;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * The storage nodes that each tenant is on, during one decision. Keeping them few bounds the
 * fan-out of its queries, the connections of its gateways and the harm that it can do. A tenant
 * takes more only when those that it has are full.
 */
public final class TenantSpread {
  static final int USUAL_MOST_NODES = 64;

  private final Regions regions;
  private final Map<Long, Set<Long>> leasesByDatabase = new HashMap<>();

  public TenantSpread(Regions regions) {
    this.regions = regions;
  }

  /** Whether the lease could take a region of the tenant without spreading it too far. */
  public boolean allows(long databaseId, long lease) {
    return !isAtLimit(databaseId) || leases(databaseId).contains(lease);
  }

  boolean isAtLimit(long databaseId) {
    return leases(databaseId).size() >= USUAL_MOST_NODES;
  }

  void add(long databaseId, long lease) {
    leases(databaseId).add(lease);
  }

  Set<Long> leases(long databaseId) {
    return leasesByDatabase.computeIfAbsent(
        databaseId, _ -> new TreeSet<>(regions.ownersOfDatabase(databaseId)));
  }
}
