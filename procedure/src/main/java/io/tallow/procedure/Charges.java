package io.tallow.procedure;

import java.util.HashMap;
import java.util.Map;

/** Bytes in use, for each owner and in all. */
public final class Charges<K> {
  private final Map<K, Long> byOwner = new HashMap<>();
  private long total;

  /** A negative amount gives bytes back. */
  public void add(K owner, long bytes) {
    total += bytes;
    byOwner.merge(owner, bytes, Long::sum);
    byOwner.remove(owner, 0L);
  }

  public long of(K owner) {
    return byOwner.getOrDefault(owner, 0L);
  }

  public long total() {
    return total;
  }
}
