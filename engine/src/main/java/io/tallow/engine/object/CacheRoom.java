package io.tallow.engine.object;

import com.github.benmanes.caffeine.cache.Cache;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;

/**
 * Makes a node's caches, and shrinks them while something that cannot be refused needs their room.
 * The one that was made first gives way first. It is thread-safe.
 */
public final class CacheRoom {
  private final List<Member> members = new ArrayList<>();
  private long displaced;

  private record Member(LongConsumer limit, long capacity) {}

  public <K, V> Cache<K, V> newCache(long capacity, ToLongFunction<V> heapBytes) {
    return add(Caches.weighing(capacity, heapBytes), capacity);
  }

  private <K, V> Cache<K, V> add(Cache<K, V> cache, long capacity) {
    add(capacity, cache.policy().eviction().orElseThrow()::setMaximum);
    return cache;
  }

  /** Adds a cache of another kind, which is told each new limit. */
  public synchronized void add(long capacity, LongConsumer limit) {
    members.add(new Member(limit, capacity));
  }

  /** Takes bytes from the caches, or gives them back if the number is negative. */
  public void displace(long bytes) {
    if (bytes != 0) {
      resize(bytes);
    }
  }

  private synchronized void resize(long bytes) {
    displaced += bytes;
    long left = displaced;
    for (Member member : members) {
      long taken = Math.min(left, member.capacity);
      member.limit.accept(member.capacity - taken);
      left -= taken;
    }
  }
}
