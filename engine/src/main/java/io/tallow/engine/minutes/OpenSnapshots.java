package io.tallow.engine.minutes;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The positions of a region's open snapshots, with the {@link EarlierMinute}s that they need.
 * Without those, a scan that had queued behind a write would read rows, and so cost most just when
 * its node is behind. Only the region's thread uses it.
 */
public final class OpenSnapshots {
  private final MinuteMemory memory;
  private @Nullable Position newest;

  OpenSnapshots(MinuteMemory memory) {
    this.memory = memory;
  }

  /** Takes how far the region's writes have got by now. */
  public Position open(long position) {
    Position own = newest != null && newest.position == position ? newest : new Position(position);
    own.snapshots++;
    newest = own;
    return own;
  }

  /** Copies a farm's minute that is about to change, if a snapshot sees it and there is room. */
  void beforeChange(MinuteWindow window, FarmMinutes farm, long minute) {
    int slot = Minutes.slotOf(minute);
    if (newest == null || newest.position < farm.changedAt[slot]) {
      return;
    }
    List<Totals> current = farm.currentIn(slot);
    if (!current.isEmpty() && memory.lend(EarlierMinute.bytesOf(farm, current))) {
      var earlier = new EarlierMinute(window, farm, minute, current);
      farm.earlier.add(earlier);
      newest.needed.add(earlier);
    }
  }

  /** One or more snapshots with the same writes. */
  public final class Position {
    private final long position;

    /** The minutes that no newer position needs. */
    private final List<EarlierMinute> needed = new ArrayList<>();

    private @Nullable Position older;
    private @Nullable Position newer;
    private int snapshots;

    private Position(long position) {
      this.position = position;
      older = newest;
      if (older != null) {
        older.newer = this;
      }
    }

    /** Ends one of its snapshots. */
    public void close() {
      if (--snapshots > 0) {
        return;
      }
      if (older != null) {
        older.newer = newer;
      }
      if (newer != null) {
        newer.older = older;
      } else {
        newest = older;
      }
      needed.forEach(this::handOn);
      needed.clear();
      older = null;
      newer = null;
    }

    private void handOn(EarlierMinute minute) {
      if (older != null && older.position >= minute.from) {
        older.needed.add(minute);
        return;
      }
      synchronized (minute.window) {
        minute.farm.earlier.remove(minute);
      }
      memory.takeBack(minute.heapBytes);
    }
  }
}
