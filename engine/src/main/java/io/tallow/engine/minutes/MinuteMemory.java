package io.tallow.engine.minutes;

import io.tallow.engine.object.CacheRoom;
import io.tallow.model.memory.Room;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Keeps a node's minute totals within a limit. Totals that are in use do not give way to new ones,
 * since queries that want more than fits would then only make and drop them in turn. It is
 * thread-safe, and never calls a window while it holds its own lock.
 */
public final class MinuteMemory implements Room {
  private static final long IN_USE_NANOS = TimeUnit.MINUTES.toNanos(5);
  private static final long NANOS_BETWEEN_SWEEPS = TimeUnit.SECONDS.toNanos(1);

  /**
   * A window cannot make others give way while it grows, since it holds its own lock. So it may
   * pass the limit by this share, until the {@link #trim} that follows.
   */
  private static final int OVERDRAFT = 8;

  private final LongSupplier nanoClock;
  private final Set<MinuteWindow> windows = new LinkedHashSet<>();
  private volatile long capacity;
  private long used;
  private long lent;
  private long sweptAt;

  public MinuteMemory(CacheRoom room, long capacity, LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    this.capacity = capacity;
    sweptAt = now();
    room.add(
        capacity,
        bytes -> {
          this.capacity = bytes;
          trim();
        });
  }

  long now() {
    return nanoClock.getAsLong();
  }

  public synchronized long heapBytes() {
    return used + lent;
  }

  /** Gives room for a short while, if some is free. No totals are ever dropped for its sake. */
  synchronized boolean lend(long bytes) {
    boolean fits = lent + bytes <= Math.min(capacity - used, capacity / 4);
    lent += fits ? bytes : 0;
    return fits;
  }

  synchronized void takeBack(long bytes) {
    lent -= bytes;
  }

  @Override
  public synchronized boolean tryTake(long bytes) {
    boolean fits = used + bytes <= capacity + capacity / OVERDRAFT;
    used += fits ? bytes : 0;
    return fits;
  }

  @Override
  public synchronized void giveBack(long bytes) {
    used -= bytes;
  }

  /** Counts a window among those that can give way, with what it holds from elsewhere. */
  synchronized void add(MinuteWindow window, long bytes) {
    windows.add(window);
    used += bytes;
  }

  synchronized void remove(MinuteWindow window) {
    windows.remove(window);
  }

  synchronized boolean hasRoomFor(long bytes) {
    return used + bytes <= capacity;
  }

  /** Makes room for later queries, after one has found none. Call it under no window's lock. */
  void dropUnused() {
    if (isSweepDue()) {
      allWindows().forEach(window -> window.dropTotalsUnusedSince(now() - IN_USE_NANOS));
    }
  }

  private synchronized boolean isSweepDue() {
    boolean isDue = now() - sweptAt >= NANOS_BETWEEN_SWEEPS;
    sweptAt = isDue ? now() : sweptAt;
    return isDue;
  }

  /** Drops totals, the longest unused first, until the rest fit. Call it under no window's lock. */
  void trim() {
    for (long idle = IN_USE_NANOS; idle >= NANOS_BETWEEN_SWEEPS / 8 && !hasRoomFor(0); idle /= 8) {
      for (Iterator<MinuteWindow> newestFirst = allWindows().reversed().iterator();
          newestFirst.hasNext() && !hasRoomFor(0); ) {
        if (idle < NANOS_BETWEEN_SWEEPS) {
          newestFirst.next().drop();
        } else {
          newestFirst.next().dropTotalsUnusedSince(now() - idle);
        }
      }
    }
  }

  private synchronized List<MinuteWindow> allWindows() {
    return List.copyOf(windows);
  }
}
