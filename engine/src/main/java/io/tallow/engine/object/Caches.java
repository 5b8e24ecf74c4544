package io.tallow.engine.object;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.function.ToLongFunction;

/** Makes caches that are limited in bytes and start no threads. */
public final class Caches {
  private static final int ENTRY_BYTES = 96;

  private Caches() {}

  public static <K, V> Cache<K, V> weighing(long capacity, ToLongFunction<V> heapBytes) {
    return Caffeine.newBuilder()
        .executor(Runnable::run)
        .maximumWeight(capacity)
        .<K, V>weigher((_, value) ->
            Math.clamp(ENTRY_BYTES + heapBytes.applyAsLong(value), 0, Integer.MAX_VALUE))
        .build();
  }
}
