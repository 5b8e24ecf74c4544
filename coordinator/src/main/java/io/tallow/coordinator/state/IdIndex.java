package io.tallow.coordinator.state;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** Values filed under keys, in the order of their ids, so that all replicas iterate alike. */
final class IdIndex<K, V> {
  private final Map<K, IdMap<V>> filed = new HashMap<>();

  void put(K key, long id, V value) {
    filed.computeIfAbsent(key, _ -> new IdMap<>()).put(id, value);
  }

  void remove(K key, long id) {
    IdMap<V> values = filed.get(key);
    if (values != null) {
      values.remove(id);
      if (values.size() == 0) {
        filed.remove(key);
      }
    }
  }

  /** A copy, so that the caller may change the state as it iterates. */
  <T> List<T> list(K key, Function<V, T> view) {
    IdMap<V> values = filed.get(key);
    return values == null ? List.of() : values.list(view);
  }

  /** A view, for a caller that may need only the first few, and changes nothing meanwhile. */
  Stream<V> stream(K key) {
    IdMap<V> values = filed.get(key);
    return values == null ? Stream.empty() : values.stream();
  }

  int count(K key) {
    IdMap<V> values = filed.get(key);
    return values == null ? 0 : values.size();
  }

  /** In no order. */
  Set<K> keys() {
    return filed.keySet();
  }
}
