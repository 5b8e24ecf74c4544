package io.tallow.coordinator.leader;

import io.tallow.coordinator.procedures.CatalogLimits;
import io.tallow.coordinator.state.LockTable;
import io.tallow.model.SessionLock;
import io.tallow.wire.LockHolder;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The connections that wait for locks, in the order in which they came. This runs on the leader's
 * loop, beside failovers, so the awaited locks are bounded and no method looks at one twice.
 */
final class LockWaiters {
  private static final int MOST_OF_A_DATABASE = 50_000;
  private static final int MOST = 150_000;

  static final class Waiter {
    final LockHolder wanted;
    final List<SessionLock> lacking;

    /** It may have been given already, for want of time. */
    CompletableFuture<LockHolder.Outcome> reply;

    /** Which lacking lock was last in its way. That one mostly still is. */
    private int obstacle;

    Waiter(
        LockHolder wanted, List<SessionLock> lacking, CompletableFuture<LockHolder.Outcome> reply) {
      this.wanted = wanted;
      this.lacking = lacking;
      this.reply = reply;
    }
  }

  private final LockTable table;
  private final Map<Long, Waiter> byId = new LinkedHashMap<>();
  private final Map<Long, Integer> awaitedByDatabase = new HashMap<>();
  private int awaited;

  LockWaiters(LockTable table) {
    this.table = table;
  }

  @Nullable Waiter find(long holderId) {
    return byId.get(holderId);
  }

  List<Waiter> all() {
    return List.copyOf(byId.values());
  }

  /** No database may await more than are left free, so that a newcomer finds room. */
  void add(Waiter waiter) {
    for (SessionLock lock : waiter.lacking) {
      CatalogLimits.checkCount(
          "locks that a database's connections wait for",
          (long) awaitedByDatabase.getOrDefault(lock.databaseId(), 0) + waiter.lacking.size(),
          Math.min(MOST_OF_A_DATABASE, MOST - awaited));
    }
    byId.put(waiter.wanted.id(), waiter);
    count(waiter, 1);
  }

  void remove(long holderId) {
    Waiter waiter = byId.remove(holderId);
    if (waiter != null) {
      count(waiter, -1);
    }
  }

  private void count(Waiter waiter, int sign) {
    awaited += sign * waiter.lacking.size();
    for (SessionLock lock : waiter.lacking) {
      awaitedByDatabase.merge(
          lock.databaseId(), sign, (old, more) -> old + more == 0 ? null : old + more);
    }
  }

  boolean isBlocked(Waiter waiter) {
    int count = waiter.lacking.size();
    for (int tried = 0; tried < count; tried++) {
      if (table.isBlocked(waiter.wanted.id(), waiter.lacking.get(waiter.obstacle))) {
        return true;
      }
      waiter.obstacle = (waiter.obstacle + 1) % count;
    }
    return false;
  }

  /** Whether it waits for a connection that, perhaps through others, waits for it. */
  boolean waitsForItself(Waiter first) {
    long self = first.wanted.id();
    Set<Long> reached = new HashSet<>(Set.of(self));
    Set<SessionLock> followed = new HashSet<>();
    Deque<Waiter> left = new ArrayDeque<>(List.of(first));
    while (!left.isEmpty()) {
      Waiter next = left.pop();
      boolean isFirst = next.wanted.id() == self;
      for (SessionLock lock : next.lacking) {
        // It may share a lock that it wants for itself. Only another's wait for that is a cycle.
        if (!isFirst && !followed.add(lock)) {
          continue;
        }
        for (SessionLock rival : LockTable.rivalsOf(lock)) {
          for (long holder : table.holdersOf(rival)) {
            Waiter waiter = byId.get(holder);
            if (holder == self && !isFirst) {
              return true;
            } else if (waiter != null && reached.add(holder)) {
              left.push(waiter);
            }
          }
        }
      }
    }
    return false;
  }
}
