package io.tallow.gateway.http;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the arrays of a few finished requests for the next ones. Bodies are most of what a gateway
 * allocates, and fresh memory costs page faults and collections. It is thread-safe.
 */
final class SpareArrays {
  private static final int SMALLEST_KEPT = 16 << 10;
  private static final int MOST_KEPT = 64;

  private final Deque<byte[]> spare = new ArrayDeque<>();
  private final long capacity;
  private long keptBytes;

  SpareArrays(long capacity) {
    this.capacity = capacity;
  }

  /** Gives an array of this length or a little more, with arbitrary content. */
  byte[] take(int length) {
    if (length < SMALLEST_KEPT) {
      return new byte[length];
    }
    byte[] kept = takeKept(length);
    // A little slack lets the array serve the sender's next, slightly longer body.
    return kept != null ? kept : new byte[length + length / 16];
  }

  private synchronized byte @Nullable [] takeKept(int length) {
    for (Iterator<byte[]> arrays = spare.iterator(); arrays.hasNext(); ) {
      byte[] array = arrays.next();
      if (array.length >= length && array.length <= length + length / 4) {
        arrays.remove();
        keptBytes -= array.length;
        return array;
      }
    }
    return null;
  }

  synchronized void giveBack(byte[] array) {
    if (array.length >= SMALLEST_KEPT) {
      spare.addFirst(array);
      keptBytes += array.length;
      while (keptBytes > capacity || spare.size() > MOST_KEPT) {
        keptBytes -= spare.removeLast().length;
      }
    }
  }
}
