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
import org.jspecify.annotations.Nullable;

/** The locks that clients' connections hold (S21). Procedures have locks of their own. */
public final class LockTable {
  /**
   * A connection that holds locks.
   *
   * @param procedures those that it has submitted under them, and that may still run
   */
  @Since(5)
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

  /** The forms of a lock in which others may not hold it beside this one. */
  public static List<SessionLock> rivalsOf(SessionLock lock) {
    var other = new SessionLock(lock.databaseId(), lock.name(), !lock.exclusive());
    return lock.exclusive() ? List.of(lock, other) : List.of(other);
  }

  /** Whether another connection stands in the way of one that wants a lock. */
  public boolean isBlocked(long holderId, SessionLock lock) {
    for (SessionLock rival : rivalsOf(lock)) {
      Set<Long> holders = holdersOf(rival);
      if (holders.size() > (holders.contains(holderId) ? 1 : 0)) {
        return true;
      }
    }
    return false;
  }

  public Set<Long> holdersOf(SessionLock lock) {
    return holdersByLock.getOrDefault(lock, Set.of());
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
