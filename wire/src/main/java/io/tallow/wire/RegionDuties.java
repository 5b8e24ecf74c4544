package io.tallow.wire;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** A disk node's last duties for regions, which it keeps so that it is sent only what changes. */
public record RegionDuties(List<DiskDuties.RegionDuty> all) {
  public static final RegionDuties NONE = new RegionDuties(List.of());

  /**
   * The placements that a node has been told.
   *
   * @param regionIds in rising order
   * @param versions of those regions' placements
   * @param disks every disk node that the placements name
   */
  public record Known(List<Long> regionIds, List<Long> versions, List<NodeIdentity> disks) {}

  public Known known() {
    return new Known(
        all.stream().map(DiskDuties.RegionDuty::regionId).toList(),
        all.stream().map(duty -> duty.placement().version()).toList(),
        all.stream().flatMap(duty -> duty.placement().disks().stream()).distinct().toList());
  }

  /** The whole duties, given the reply to a request that carried {@link #known}. */
  public RegionDuties after(DiskDuties reply) {
    Set<Long> unchanged = Set.copyOf(Objects.requireNonNullElse(reply.unchanged(), List.of()));
    List<DiskDuties.RegionDuty> next = new ArrayList<>(reply.regions());
    all.stream().filter(duty -> unchanged.contains(duty.regionId())).forEach(next::add);
    next.sort(Comparator.comparingLong(DiskDuties.RegionDuty::regionId));
    return new RegionDuties(next);
  }
}
