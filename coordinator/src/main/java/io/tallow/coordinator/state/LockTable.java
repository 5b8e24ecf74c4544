package io.tallow.coordinator.state;

import static java.util.Objects.requireNonNullElse;

import io.tallow.model.SessionLock;
import io.tallow.model.version.Since;
import io.tallow.wire.LockHolder;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The locks that clients' connections hold (S21). Procedures have locks of their own. */
public final class LockTable {
  /**
   * A connection that holds locks.
   *
   * @param procedures those that it has submitted under them, and that may still run
   */
  @Since(SessionLock.SINCE)
  public record Holding(LockHolder holder, List<Long> procedures) {}

  private final Map<Long, Holding> byId = new TreeMap<>();
  private final Map<SessionLock, Set<Long>> holdersByLock = new HashMap<>();
  private final Map<Long, Integer> countByDatabase = new HashMap<>();
  private int count;

  LockTable(@Nullable List<Holding> image) {
    requireNonNullElse(image, List.<Holding>of()).forEach(this::put);
  }

  /** Null while it is empty, so that a snapshot stays within an earlier version. */
  @Nullable List<Holding> image() {
    return byId.isEmpty() ? null : all();
  }

  public List<Holding> all() {
    return List.copyOf(byId.values());
  }

  public @Nullable Holding find(long holderId) {
    return byId.get(holderId);
  }

  public int count() {
    return count;
  }

  public int countOf(long databaseId) {
    return countByDatabase.getOrDefault(databaseId, 0);
  }

  /** The other connections that hold a lock which conflicts with a wanted one. */
  public Set<Long> blockersOf(LockHolder wanting) {
    Set<Long> blockers = new TreeSet<>();
    for (SessionLock lock : wanting.locks()) {
      blockers.addAll(holdersOf(lock, true));
      if (lock.exclusive()) {
        blockers.addAll(holdersOf(lock, false));
      }
    }
    blockers.remove(wanting.id());
    return blockers;
  }

  private Set<Long> holdersOf(SessionLock lock, boolean exclusive) {
    return holdersByLock.getOrDefault(
        new SessionLock(lock.databaseId(), lock.name(), exclusive), Set.of());
  }

  /** A connection that is left without locks is forgotten. */
  void put(Holding next) {
    long id = next.holder().id();
    Holding old = next.holder().locks().isEmpty() ? byId.remove(id) : byId.put(id, next);
    for (SessionLock lock : old == null ? List.<SessionLock>of() : old.holder().locks()) {
      holdersByLock.computeIfPresent(
          lock, (_, holders) -> holders.remove(id) && holders.isEmpty() ? null : holders);
      add(lock.databaseId(), -1);
    }
    for (SessionLock lock : next.holder().locks()) {
      holdersByLock.computeIfAbsent(lock, _ -> new HashSet<>()).add(id);
      add(lock.databaseId(), 1);
    }
  }

  private void add(long databaseId, int locks) {
    count += locks;
    countByDatabase.merge(databaseId, locks, (old, more) -> old + more == 0 ? null : old + more);
  }
}
