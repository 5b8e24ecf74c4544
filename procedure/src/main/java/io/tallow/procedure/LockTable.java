package io.tallow.procedure;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Who holds which lock. A procedure holds all of its locks exactly when no earlier unfinished one
 * asks for any of them in a conflicting mode. That is a function of the ledger alone, so nothing is
 * restored after a crash; and it only makes later procedures wait for earlier ones, so no cycle can
 * form.
 */
final class LockTable {
  /** An earlier procedure that stands in the way. */
  record Blocker(String lock, long procedure) {}

  private static final class Queue {
    final TreeSet<Long> all = new TreeSet<>();
    final TreeSet<Long> exclusive = new TreeSet<>();
  }

  private final Map<String, Queue> queues = new HashMap<>();

  void request(long id, List<Lock> locks) {
    for (Lock lock : locks) {
      Queue queue = queues.computeIfAbsent(lock.name(), _ -> new Queue());
      queue.all.add(id);
      if (lock.exclusive()) {
        queue.exclusive.add(id);
      }
    }
  }

  @Nullable Blocker blocker(long id, List<Lock> locks) {
    for (Lock lock : locks) {
      Queue queue = Objects.requireNonNull(queues.get(lock.name()));
      Long earlier = (lock.exclusive() ? queue.all : queue.exclusive).lower(id);
      if (earlier != null) {
        return new Blocker(lock.name(), earlier);
      }
    }
    return null;
  }

  /** Withdraws a procedure's requests, and names those that it may have been blocking. */
  void release(long id, List<Lock> locks, LongConsumer unblocked) {
    for (Lock lock : locks) {
      Queue queue = queues.get(lock.name());
      if (queue == null || !queue.all.remove(id)) {
        continue;
      }
      boolean wasExclusive = queue.exclusive.remove(id);
      Long barrier = queue.exclusive.isEmpty() ? null : queue.exclusive.first();
      if (queue.all.isEmpty()) {
        queues.remove(lock.name());
      } else if (barrier != null && barrier.equals(queue.all.first())) {
        unblocked.accept(barrier);
      } else if (wasExclusive) {
        queue.all.headSet(barrier == null ? Long.MAX_VALUE : barrier).forEach(unblocked::accept);
      }
    }
  }
}
