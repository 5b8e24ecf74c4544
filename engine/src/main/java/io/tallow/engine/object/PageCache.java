package io.tallow.engine.object;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.benmanes.caffeine.cache.Cache;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The pages and indexes of all a node's objects, still compressed, within a limit in bytes. */
public final class PageCache {

  private final Cache<Long, Object> entries;
  private final Map<Long, CompletableFuture<Object>> loading = new ConcurrentHashMap<>();
  private final AtomicLong nextKey = new AtomicLong();

  public PageCache(CacheRoom room, long capacity) {
    entries = room.newCache(capacity, PageCache::weight);
  }

  private static int weight(Object value) {
    return value instanceof ObjectIndex index ? index.heapBytes() : ((byte[]) value).length;
  }

  public long heapBytes() {
    return entries.policy().eviction().orElseThrow().weightedSize().orElseThrow();
  }

  public boolean isNearlyFull() {
    long capacity = entries.policy().eviction().orElseThrow().getMaximum();
    return heapBytes() >= capacity - capacity / 8;
  }

  /** Returns the first of so many keys, which no other object will get. */
  long allocateKeys(int count) {
    return nextKey.getAndAdd(count);
  }

  @Nullable Object find(long key) {
    return entries.getIfPresent(key);
  }

  void put(long key, Object value) {
    entries.put(key, value);
  }

  void remove(long key) {
    entries.invalidate(key);
  }

  /** Loads a missing entry once, however many scans wait for it. */
  CompletableFuture<Object> load(long key, Supplier<CompletableFuture<?>> loader) {
    CompletableFuture<Object> own = new CompletableFuture<>();
    CompletableFuture<Object> other = loading.putIfAbsent(key, own);
    if (other != null) {
      return other;
    }
    completedFuture(key)
        .thenCompose(_ -> loader.get())
        .whenComplete((value, failure) -> {
          if (failure == null) {
            put(key, value);
          }
          loading.remove(key);
          if (failure == null) {
            own.complete(value);
          } else {
            own.completeExceptionally(failure);
          }
        });
    return own;
  }
}
