package io.tallow.engine.memtable;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/**
 * The pages of a node's flushed memtables, for later ones to fill again. A page lives for minutes,
 * so a collector would copy each new one several times and then find it dead among the cache's.
 */
public final class PagePool {
  private final long capacity;
  private final Map<Integer, Deque<byte[]>> pagesBySize = new HashMap<>();
  private long heapBytes;

  public PagePool(long capacity) {
    this.capacity = capacity;
  }

  /** Returns a page with any contents. */
  synchronized byte[] take(int size) {
    Deque<byte[]> pages = pagesBySize.get(size);
    if (pages == null || pages.isEmpty()) {
      return new byte[size];
    }
    heapBytes -= size;
    return pages.pop();
  }

  /** Takes a page that nothing will read again. */
  synchronized void give(byte[] page) {
    if (heapBytes + page.length <= capacity) {
      heapBytes += page.length;
      pagesBySize.computeIfAbsent(page.length, _ -> new ArrayDeque<>()).push(page);
    }
  }
}
