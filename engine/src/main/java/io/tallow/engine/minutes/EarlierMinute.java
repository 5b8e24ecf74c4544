package io.tallow.engine.minutes;

import java.util.Arrays;
import java.util.List;

/** One minute of a farm as it was before a write, for the snapshots that do not have that write. */
final class EarlierMinute {
  private static final int OWN_BYTES = 128;

  final MinuteWindow window;
  final FarmMinutes farm;
  final long minute;

  /** It is right for snapshots from this position up to, but not including, {@link #until}. */
  final long from;

  final long until;
  final long heapBytes;

  private final int slot;
  private final int capacity;

  /**
   * The totals that were current, and for each the farm's cells followed by those of its series.
   */
  private final List<Totals> totals;

  private final long[][] cells;
  private final boolean[] areCurrent;
  private long changedAt;
  private long latest;

  EarlierMinute(MinuteWindow window, FarmMinutes farm, long minute, List<Totals> totals) {
    this.window = window;
    this.farm = farm;
    this.minute = minute;
    this.totals = totals;
    slot = Minutes.slotOf(minute);
    capacity = farm.capacity;
    from = farm.changedAt[slot];
    until = window.position;
    heapBytes = bytesOf(farm, totals);
    changedAt = from;
    latest = farm.latest[slot];
    cells = new long[totals.size()][];
    Arrays.setAll(cells, i -> totals.get(i).cellsOf(slot, capacity));
    areCurrent = new boolean[cells.length];
    Arrays.fill(areCurrent, true);
  }

  static long bytesOf(FarmMinutes farm, List<Totals> totals) {
    long bytes = OWN_BYTES;
    for (Totals each : totals) {
      bytes += each.states.bytesPerGroup() * (farm.capacity + 3L);
    }
    return bytes;
  }

  boolean serves(MinuteQuery query) {
    boolean serves =
        from <= query.position()
            && query.position() < until
            && capacity == farm.capacity
            && minute >= window.firstMinute;
    for (int i = 0; serves && i < query.measures().size(); i++) {
      serves = totals.contains(farm.totalsOf(query.measures().get(i)));
    }
    return serves;
  }

  /** Changes places with the farm's minute. Call it again before the window's lock is released. */
  void swap() {
    for (int i = 0; i < cells.length; i++) {
      Totals each = totals.get(i);
      each.swapCells(slot, capacity, cells[i]);
      boolean isCurrent = (each.current >>> slot & 1) != 0;
      each.current ^= isCurrent == areCurrent[i] ? 0 : 1L << slot;
      areCurrent[i] = isCurrent;
    }
    changedAt = exchange(farm.changedAt, changedAt);
    latest = exchange(farm.latest, latest);
  }

  private long exchange(long[] bySlot, long value) {
    long former = bySlot[slot];
    bySlot[slot] = value;
    return former;
  }
}
