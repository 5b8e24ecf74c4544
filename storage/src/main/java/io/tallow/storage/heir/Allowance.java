package io.tallow.storage.heir;

import io.tallow.model.memory.Room;
import java.util.function.LongSupplier;

/**
 * The memory of all inheritances: whatever the node's own unflushed rows leave free. Logs and open
 * regions may take the room of pages, which are then dropped. It is thread-safe.
 */
final class Allowance implements Room {
  private final LongSupplier free;
  private long held;
  private long ofParts;

  Allowance(LongSupplier free) {
    this.free = free;
  }

  @Override
  public synchronized boolean tryTake(long bytes) {
    boolean fits = hasRoomFor(bytes);
    held += fits ? bytes : 0;
    return fits;
  }

  @Override
  public void giveBack(long bytes) {
    charge(-bytes);
  }

  synchronized long held() {
    return held;
  }

  synchronized void charge(long bytes) {
    held += bytes;
  }

  synchronized void chargePart(long bytes) {
    held += bytes;
    ofParts += bytes;
  }

  synchronized boolean hasRoomFor(long bytes) {
    return hasRoomForParts(bytes - ofParts);
  }

  /** Keeps a margin, or each write would drop what the last fetch brought. */
  synchronized boolean hasRoomForParts(long bytes) {
    return held + bytes <= free.getAsLong() / 8 * 7;
  }

  synchronized boolean isExceeded() {
    return held > Math.max(0, free.getAsLong());
  }
}
