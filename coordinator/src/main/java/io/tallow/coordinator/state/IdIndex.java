package io.tallow.coordinator.state;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/** Ids filed under keys. Each key's ids are in order, so that all replicas iterate alike. */
final class IdIndex<K> {
  private final Map<K, NavigableSet<Long>> ids = new HashMap<>();

  void add(K key, long id) {
    ids.computeIfAbsent(key, _ -> new TreeSet<>()).add(id);
  }

  void remove(K key, long id) {
    NavigableSet<Long> filed = ids.get(key);
    if (filed != null && filed.remove(id) && filed.isEmpty()) {
      ids.remove(key);
    }
  }

  /** A copy, so that the caller may change the state as it iterates. */
  List<Long> get(K key) {
    return List.copyOf(ids.getOrDefault(key, Collections.emptyNavigableSet()));
  }

  int count(K key) {
    return ids.getOrDefault(key, Collections.emptyNavigableSet()).size();
  }

  /** In no order. */
  Set<K> keys() {
    return ids.keySet();
  }
}
