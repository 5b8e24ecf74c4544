package io.tallow.storage.heir;

import java.util.function.LongSupplier;

/**
 * The memory of all inheritances: whatever the node's own unflushed rows leave free. Logs and open
 * regions may take the room of pages, which are then dropped.
 */
final class Allowance {
  private final LongSupplier free;
  private long held;
  private long ofParts;

  Allowance(LongSupplier free) {
    this.free = free;
  }

  long held() {
    return held;
  }

  void charge(long bytes) {
    held += bytes;
  }

  void chargePart(long bytes) {
    held += bytes;
    ofParts += bytes;
  }

  boolean hasRoomFor(long bytes) {
    return hasRoomForParts(bytes - ofParts);
  }

  /** Keeps a margin, or each write would drop what the last fetch brought. */
  boolean hasRoomForParts(long bytes) {
    return held + bytes <= free.getAsLong() / 8 * 7;
  }

  boolean isExceeded() {
    return held > Math.max(0, free.getAsLong());
  }
}
