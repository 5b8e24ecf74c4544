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
  /** The bound is 64. While a node's regions move, a tenant is on both the old and the new. */
  public static final int USUAL_MOST_NODES = 60;

  private final Regions regions;
  private final Map<Long, Set<Long>> leasesByDatabase = new HashMap<>();

  public TenantSpread(Regions regions) {
    this.regions = regions;
  }

  /** Whether the lease is new to the tenant, which has no room for so many more. */
  public boolean wouldCrowd(long databaseId, long lease, int more) {
    Set<Long> present = leases(databaseId);
    return present.size() + more > USUAL_MOST_NODES && !present.contains(lease);
  }

  /** How many nodes the tenant has beyond the usual most. */
  public int excess(long databaseId) {
    return Math.max(0, leases(databaseId).size() - USUAL_MOST_NODES);
  }

  boolean isAtLimit(long databaseId) {
    return leases(databaseId).size() >= USUAL_MOST_NODES;
  }

  public void add(long databaseId, long lease) {
    leases(databaseId).add(lease);
  }

  public Set<Long> leases(long databaseId) {
    return leasesByDatabase.computeIfAbsent(
        databaseId, _ -> new TreeSet<>(regions.ownersOfDatabase(databaseId)));
  }
}
