package io.tallow.engine.minutes;

import static io.tallow.engine.minutes.Minutes.MINUTE;

import io.tallow.engine.memtable.Memtable;
import io.tallow.model.TallowException;
import io.tallow.model.batch.Cells;
import io.tallow.model.batch.FieldKind;
import io.tallow.model.batch.RowBatchReader;
import io.tallow.model.scan.AggregateStates;
import io.tallow.model.scan.Samples;
import io.tallow.model.scan.SecondsAccumulator;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Adds the rows of one batch to a window, just before the memtable takes each.
 *
 * <p>A value cannot be taken out of a minimum, so a row is added only if it is known to replace
 * none. An exact repeat of an unflushed row is passed over. Any other row makes its farm's minute
 * stale.
 */
final class MinuteWriter implements Memtable.Listener {
  private static final int SERIES_WARMED = 64;
  private static final int CELLS_PER_CACHE_LINE = 8;

  /** Each row of a batch can have another shape, whose offsets are larger than the row. */
  private static final int MOST_SHAPES_KEPT = 64;

  private final MinuteWindow window;
  private final OpenSnapshots snapshots;
  private final Memtable memtable;
  private final long latestElsewhere;
  private final Samples sample = new Samples(Samples.Holds.NUMBERS);
  private final List<int @Nullable []> offsetsByShape = new ArrayList<>(1);
  private final long reservationsBefore;

  // Those of the previous row, which the next one mostly shares. No farm's first key is odd.
  private long firstKey = 1;
  private @Nullable FarmMinutes farm;
  private long minuteStart;
  private int slot;
  private int rowsOfFarm;

  /** Keeps the compiler from dropping the loads. */
  @SuppressWarnings("UnusedVariable")
  private long loaded;

  /** Takes a time after which the region has rows in no other place than that memtable. */
  MinuteWriter(
      MinuteWindow window, OpenSnapshots snapshots, Memtable memtable, long latestElsewhere) {
    this.window = window;
    reservationsBefore = window.reservations;
    this.snapshots = snapshots;
    this.memtable = memtable;
    this.latestElsewhere = latestElsewhere;
    sample.reserve(1);
    moveTo(window.lastMinute());
  }

  /** Whether the window has grown, or has tried to. */
  boolean hasGrown() {
    return window.reservations > reservationsBefore;
  }

  @Override
  public void beforeRow(long key, int seriesInMemtable, byte[] batch, RowBatchReader row) {
    if (window.isDropped) {
      return;
    }
    long time = row.time();
    boolean isInWindow = (time >= minuteStart && time < minuteStart + MINUTE) || findMinute(time);
    window.latestTime = Math.max(window.latestTime, time);
    if (!isInWindow || !window.region.contains(key)) {
      return;
    }
    FarmMinutes own = farmOf(key);
    if (own == null) {
      window.others.changed(slot, window.position);
      return;
    }
    if (own.changedAt[slot] != window.position) {
      snapshots.beforeChange(window, own, Minutes.of(minuteStart));
      own.changed(slot, window.position);
    }
    own.latest[slot] = Math.max(own.latest[slot], time);
    if (own.totals.isEmpty()) {
      return;
    }
    int series = window.numberOf(own, batch, row.tagsOffset(), row.tagsLength());
    if (series < 0) {
      return;
    }
    if (++rowsOfFarm % SERIES_WARMED == 2) {
      warm(own, series);
    }
    long second = SecondsAccumulator.bitOf(time - minuteStart);
    if ((own.secondsOf(slot, series) & second) == 0) {
      own.addSeconds(slot, series, second);
      add(own, series, batch, row);
      return;
    }
    Memtable.Match match = memtable.find(seriesInMemtable, batch, row);
    if (match == Memtable.Match.NONE && time > latestElsewhere) {
      add(own, series, batch, row);
    } else if (match != Memtable.Match.EQUAL) {
      own.makeStale(slot);
    }
  }

  /** Only a row of the very next minute moves the window, so that a wrong clock cannot. */
  private boolean findMinute(long time) {
    long minute = Minutes.of(time);
    if (minute < window.firstMinute || minute > window.lastMinute() + 1) {
      return false;
    }
    if (minute > window.lastMinute()) {
      window.advanceTo(minute);
      firstKey = 1;
    }
    moveTo(minute);
    return true;
  }

  private void moveTo(long minute) {
    minuteStart = minute * MINUTE;
    slot = Minutes.slotOf(minute);
  }

  private @Nullable FarmMinutes farmOf(long key) {
    if (firstKey != MinuteWindow.firstKeyOf(key)) {
      firstKey = MinuteWindow.firstKeyOf(key);
      rowsOfFarm = 0;
      farm = window.farms.get(firstKey);
      if (farm == null && !window.others.totals.isEmpty()) {
        farm = window.listedFarmOf(key);
      }
    }
    return farm;
  }

  /**
   * Touches the states of the series that probably come next. Adding to each would wait for memory
   * once in a few values, and here those waits overlap.
   */
  private void warm(FarmMinutes own, int series) {
    int first = Totals.groupOf(slot, series, own.capacity);
    int count = Math.min(SERIES_WARMED, own.series.size() - series);
    long sum = 0;
    for (int i = 0; i < own.totals.size(); i++) {
      AggregateStates states = own.totals.get(i).states;
      long[] cells = states.cells();
      int width = states.bytesPerGroup() / Long.BYTES;
      for (int cell = first * width; cell < (first + count) * width; cell += CELLS_PER_CACHE_LINE) {
        sum += cells[cell];
      }
    }
    loaded += sum;
  }

  private void add(FarmMinutes own, int series, byte[] batch, RowBatchReader row) {
    int[] offsets = offsetsOf(batch, row);
    int cells = row.cellsOffset();
    int tail = cells + row.fieldCount() * Cells.BYTES;
    int group = Totals.groupOf(slot, series, own.capacity);
    sample.times[0] = row.time();
    for (int i = 0; i < own.totals.size(); i++) {
      Totals totals = own.totals.get(i);
      int field = totals.measure.field();
      int offset = offsets[totals.input];
      if ((totals.current >>> slot & 1) == 0
          || (offset == InputCells.ABSENT && field != Measure.TIME)) {
        continue;
      }
      sample.numbers[0] =
          field == Measure.TIME
              ? row.time()
              : field == FieldKind.DOUBLE.field(FieldKind.columnId(field))
                  ? Cells.doubleBits(batch, cells + offset, tail)
                  : Cells.integer(batch, cells + offset, tail);
      try {
        totals.states.add(slot, sample);
        if (group != slot) {
          totals.states.add(group, sample);
        }
      } catch (TallowException _) {
        // An overflow is an error only for a query, which then meets it in the rows.
        totals.current &= ~(1L << slot);
      }
    }
  }

  private int[] offsetsOf(byte[] batch, RowBatchReader row) {
    if (row.shape() >= MOST_SHAPES_KEPT) {
      return window.inputs.offsetsIn(batch, row);
    }
    while (offsetsByShape.size() <= row.shape()) {
      offsetsByShape.add(null);
    }
    int[] offsets = offsetsByShape.get(row.shape());
    if (offsets == null) {
      offsets = window.inputs.offsetsIn(batch, row);
      offsetsByShape.set(row.shape(), offsets);
    }
    return offsets;
  }
}
