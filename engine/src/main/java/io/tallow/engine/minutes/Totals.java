package io.tallow.engine.minutes;

import static io.tallow.engine.minutes.Minutes.IN_WINDOW;

import io.tallow.model.scan.AggregateStates;
import org.jspecify.annotations.Nullable;

/**
 * One measure of one farm: its state in each minute, for each series and for all of them together.
 */
final class Totals {
  private static final int OWN_BYTES = 64;

  final Measure measure;

  /** The place of its field among the {@link InputCells}. */
  final int input;

  /**
   * The farm's own minutes, and then each minute's series, since one batch mostly has one minute.
   */
  AggregateStates states;

  /** The minutes whose states count all rows. The others are stale, and take no rows. */
  long current;

  @Nullable PartialMinute partial;

  long usedAt;
  private long askedFrom = Long.MIN_VALUE;
  private int timesAsked;

  /** The farm's state at each time that has rows, from one time to the end of its minute. */
  record PartialMinute(long from, long position, long[] times, AggregateStates states) {}

  Totals(Measure measure, int input, int capacity, long current, long usedAt) {
    this.measure = measure;
    this.input = input;
    this.current = current;
    this.usedAt = usedAt;
    states = new AggregateStates(measure.aggregate(), groupOf(IN_WINDOW, 0, capacity));
  }

  /** Returns the memory of a measure's totals in a farm with room for so many series. */
  static long bytesOf(Measure measure, int capacity) {
    var none = new AggregateStates(measure.aggregate(), 0);
    return OWN_BYTES + none.heapBytes() + none.bytesPerGroup() * groupsOf(capacity);
  }

  static long groupsOf(int capacity) {
    return (capacity == 1 ? 0 : IN_WINDOW) + (long) IN_WINDOW * capacity;
  }

  /** A farm's own group is its slot. A lone series shares that. */
  static int groupOf(int slot, int series, int capacity) {
    return (capacity == 1 ? 0 : IN_WINDOW) + slot * capacity + series;
  }

  /**
   * Counts a query that starts within a minute and lacks the rest of it. Keeping that costs more
   * than reading it once, so it is due at the second such query, and after that ever more seldom.
   */
  boolean isAskedAgainFrom(long minute) {
    timesAsked = minute == askedFrom ? timesAsked + 1 : 1;
    askedFrom = minute;
    return timesAsked > 1 && Integer.bitCount(timesAsked) == 1;
  }

  void clear(int slot, int capacity) {
    states.clear(slot, 1);
    states.clear(groupOf(slot, 0, capacity), capacity);
  }

  /** Returns a copy of one minute's cells: the farm's, and then those of its series. */
  long[] cellsOf(int slot, int capacity) {
    int width = states.bytesPerGroup() / Long.BYTES;
    long[] copy = new long[capacity == 1 ? width : width * (1 + capacity)];
    System.arraycopy(states.cells(), slot * width, copy, 0, width);
    System.arraycopy(
        states.cells(), groupOf(slot, 0, capacity) * width, copy, width, copy.length - width);
    return copy;
  }

  void swapCells(int slot, int capacity, long[] others) {
    int width = states.bytesPerGroup() / Long.BYTES;
    long[] own = cellsOf(slot, capacity);
    System.arraycopy(others, 0, states.cells(), slot * width, width);
    System.arraycopy(
        others, width, states.cells(), groupOf(slot, 0, capacity) * width, others.length - width);
    System.arraycopy(own, 0, others, 0, own.length);
  }

  void grow(int capacity, int newCapacity) {
    var grown = new AggregateStates(measure.aggregate(), groupOf(IN_WINDOW, 0, newCapacity));
    grown.copy(0, states, 0, IN_WINDOW);
    for (int slot = 0; slot < IN_WINDOW; slot++) {
      grown.copy(groupOf(slot, 0, newCapacity), states, groupOf(slot, 0, capacity), capacity);
    }
    states = grown;
  }

  long heapBytes() {
    return OWN_BYTES
        + states.heapBytes()
        + (partial == null
            ? 0
            : partial.states.heapBytes() + (long) partial.times.length * Long.BYTES);
  }
}
