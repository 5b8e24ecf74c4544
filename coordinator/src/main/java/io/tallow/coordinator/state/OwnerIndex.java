package io.tallow.coordinator.state;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** The leases that own any of the regions filed under a key, in order. */
final class OwnerIndex<K> {
  private final Map<K, NavigableMap<Long, Integer>> regionCounts = new HashMap<>();

  void add(K key, long lease) {
    regionCounts.computeIfAbsent(key, _ -> new TreeMap<>()).merge(lease, 1, Integer::sum);
  }

  void remove(K key, long lease) {
    NavigableMap<Long, Integer> owners = Objects.requireNonNull(regionCounts.get(key));
    owners.computeIfPresent(lease, (_, count) -> count == 1 ? null : count - 1);
    if (owners.isEmpty()) {
      regionCounts.remove(key);
    }
  }

  int count(K key) {
    return regionCounts.getOrDefault(key, Collections.emptyNavigableMap()).values().stream()
        .mapToInt(Integer::intValue)
        .sum();
  }

  List<Long> get(K key) {
    return List.copyOf(regionCounts.getOrDefault(key, Collections.emptyNavigableMap()).keySet());
  }
}
