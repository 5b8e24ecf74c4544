package io.tallow.coordinator.procedures;

import io.tallow.coordinator.state.Region;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The leases on which moves without a named target have been given a place. Moves that start
 * together would otherwise all choose the same emptiest node. A new leader chooses afresh.
 */
public final class Reservations {
  private record Reservation(long epoch, long lease) {}

  private final Map<Long, Reservation> byRegion = new HashMap<>();

  public void add(Region region, long lease) {
    byRegion.put(region.id(), new Reservation(region.epoch(), lease));
  }

  public void retainRegions(LongPredicate isMoving) {
    byRegion.keySet().removeIf(regionId -> !isMoving.test(regionId));
  }

  @Nullable Long leaseFor(Region region) {
    Reservation reservation = byRegion.get(region.id());
    return reservation == null || reservation.epoch() != region.epoch()
        ? null
        : reservation.lease();
  }
}
