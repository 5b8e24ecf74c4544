package io.tallow.coordinator.state;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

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

  /**
   * Files an id under the keys of its new value in place of the old one's. Either may be absent.
   */
  <V> void refile(long id, @Nullable V old, @Nullable V now, Function<V, List<K>> keysOf) {
    List<K> before = old == null ? List.of() : keysOf.apply(old);
    List<K> after = now == null ? List.of() : keysOf.apply(now);
    if (!before.equals(after)) {
      before.forEach(key -> remove(key, id));
      after.forEach(key -> add(key, id));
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
