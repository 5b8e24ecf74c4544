package io.tallow.coordinator.state;

import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The regions of one table that one lease owns, and their epochs. */
@SuppressWarnings("ArrayRecordComponent") // Nobody changes or compares them.
public record TableShare(long lease, List<Long> regionIds, long[] epochs) {
  static List<TableShare> of(Stream<Region> regions) {
    return regions
        .filter(region -> region.lease() != Tenure.NO_OWNER)
        .collect(Collectors.groupingBy(Region::lease, TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .map(owned ->
            new TableShare(
                owned.getFirst().lease(),
                owned.stream().map(Region::id).toList(),
                owned.stream().mapToLong(Region::epoch).toArray()))
        .toList();
  }
}
