package io.tallow.wire.netty;

import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * One loop's timers, in a binary heap. Each request sets a few, and cancels nearly all within
 * milliseconds. A timer of the library's is a promise with three more objects, and is compared
 * through them. Here it is one object, and only an array of deadlines is compared. Use it on the
 * loop.
 */
final class Timers {
  private static final int UNSET = -1;

  /** A task that can wait in the heap. */
  abstract static class Entry implements Runnable {
    private int place = UNSET;
  }

  private @Nullable Entry[] entries = new Entry[64];
  private long[] deadlines = new long[entries.length];
  private int size;

  void add(Entry entry, long deadline) {
    if (size == entries.length) {
      entries = Arrays.copyOf(entries, 2 * size);
      deadlines = Arrays.copyOf(deadlines, 2 * size);
    }
    put(rise(size++, deadline), entry, deadline);
  }

  /** Does nothing if the entry has left the heap, in which case it may be about to run. */
  void remove(Entry entry) {
    int gap = entry.place;
    if (gap == UNSET) {
      return;
    }
    entry.place = UNSET;
    Entry last = entryAt(--size);
    long deadline = deadlines[size];
    entries[size] = null;
    if (gap < size) {
      put(sink(rise(gap, deadline), deadline), last, deadline);
    }
  }

  boolean isEmpty() {
    return size == 0;
  }

  long nanosUntilNext(long now) {
    return size == 0 ? Long.MAX_VALUE : Math.max(0, deadlines[0] - now);
  }

  /** Removes the entries that are due, and hands them over in the order of their deadlines. */
  void passDueTo(Executor tasks, long now) {
    while (nanosUntilNext(now) == 0) {
      Entry first = entryAt(0);
      remove(first);
      tasks.execute(first);
    }
  }

  /** Moves a gap up past all later deadlines, and gives its new place. */
  private int rise(int gap, long deadline) {
    while (gap > 0 && deadline - deadlines[(gap - 1) / 2] < 0) {
      int parent = (gap - 1) / 2;
      put(gap, entryAt(parent), deadlines[parent]);
      gap = parent;
    }
    return gap;
  }

  /** Moves a gap down past all earlier deadlines, and gives its new place. */
  private int sink(int gap, long deadline) {
    while (2 * gap + 1 < size) {
      int child = 2 * gap + 1;
      if (child + 1 < size && deadlines[child + 1] - deadlines[child] < 0) {
        child++;
      }
      if (deadlines[child] - deadline >= 0) {
        break;
      }
      put(gap, entryAt(child), deadlines[child]);
      gap = child;
    }
    return gap;
  }

  private Entry entryAt(int place) {
    return Objects.requireNonNull(entries[place]);
  }

  private void put(int place, Entry entry, long deadline) {
    entries[place] = entry;
    deadlines[place] = deadline;
    entry.place = place;
  }
}
