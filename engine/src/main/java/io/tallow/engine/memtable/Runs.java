package io.tallow.engine.memtable;

import io.tallow.model.scan.Samples;
import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * A stretch of one series' rows, by time and among equal times by arrival. A <em>run</em> is some
 * of them that lie side by side: part of a block, or one loose row. Two rows have the same time
 * only where one run ends and another of a different shape begins.
 */
final class Runs {
  /** A longer series is read in several stretches. */
  private static final int MOST_ROWS = 8 << 10;

  private static final int FEWEST_CHARGED = 256;
  private static final long BYTES_PER_RUN = 5 * Integer.BYTES;

  /** Those of all rows. */
  final Samples times = new Samples(Samples.Holds.ONLY_TIMES);

  /** Each run's first row, and after the last run the number of rows. */
  int[] starts = new int[1];

  int[] addresses = {};

  /** Where in its page each run's first row has its first cell. */
  int[] cells = {};

  /** The distance between its rows. */
  int[] strides = {};

  int[] shapes = {};
  int size;

  private final MemtableView view;
  private final LongConsumer charge;
  private final CellReader reader;
  private final LooseRows loose;
  private final Blocks blocks;
  private int series;
  private long maxTime;
  private boolean isCollected;
  private long looseFrom;
  private long blocksFrom;
  private long wholeFrom;
  private long wholeThrough;
  private boolean isUniform;

  Runs(MemtableView view, CellReader reader, ChainWarmer warmer, LongConsumer charge) {
    this.view = view;
    this.charge = charge;
    this.reader = reader;
    loose = new LooseRows(view, charge);
    blocks = new Blocks(view, warmer, charge);
  }

  /** Turns to a series, up to a time. */
  void moveTo(int nextSeries, long nextMaxTime) {
    series = nextSeries;
    maxTime = nextMaxTime;
    isCollected = false;
  }

  /** Tells whether the stretch has the series' next rows from a time on. */
  boolean reaches(long minTime) {
    return isCollected && minTime >= wholeFrom && minTime <= wholeThrough;
  }

  /** Returns the time after which the series may have further rows. */
  long wholeThrough() {
    return wholeThrough;
  }

  /** Tells whether all rows have one shape, in which case no two have the same time. */
  boolean isUniform() {
    return isUniform;
  }

  int firstAtOrAfter(long time) {
    int first = times.firstAtOrAfter(time);
    while (first > 0 && times.times[first - 1] == time) {
      first--;
    }
    return first;
  }

  int firstAfter(long time) {
    return times.size == 0 || times.times[times.size - 1] <= time
        ? times.size
        : firstAtOrAfter(time + 1);
  }

  /** Returns the run that has a row. */
  int runOf(int row) {
    int found = row == 0 ? 0 : Arrays.binarySearch(starts, 0, size, row);
    return found < 0 ? ~found - 1 : found;
  }

  /** Finds the stretch that begins at a time. */
  void load(long minTime) {
    if (!isCollected
        || (minTime < looseFrom && loose.leftOutOlder())
        || minTime > loose.wholeThrough()) {
      loose.collect(series, minTime, maxTime);
      looseFrom = minTime;
    }
    if (!isCollected || (minTime < blocksFrom && blocks.leftOutOlder())) {
      blocks.collect(series, minTime, maxTime);
      blocksFrom = minTime;
    }
    isCollected = true;
    reader.makeRoomForLayouts();
    size = 0;
    times.size = 0;
    isUniform = true;
    wholeFrom = minTime;
    wholeThrough = loose.wholeThrough();
    blocks.startAt(minTime);
    merge(loose.firstAtOrAfter(minTime), Math.min(maxTime, wholeThrough));
    starts[size] = times.size;
  }

  private void merge(int firstLoose, long lastTime) {
    for (int next = firstLoose; next < loose.times.size || !blocks.isEmpty(); ) {
      boolean hasLoose = next < loose.times.size;
      long looseTime = hasLoose ? loose.times.times[next] : Long.MAX_VALUE;
      boolean takesLoose =
          hasLoose && (blocks.isEmpty() || comesBeforeBlocks(looseTime, loose.addresses[next]));
      long time = takesLoose ? looseTime : blocks.nextTime();
      if (time > lastTime) {
        return;
      } else if (isFull() && time > times.times[times.size - 1]) {
        wholeThrough = times.times[times.size - 1];
        return;
      } else if (takesLoose) {
        addLoose(loose.addresses[next++], time);
      } else {
        addBlockRows(Math.min(Math.min(looseTime, blocks.nextTimeOfOthers()) - 1, lastTime));
      }
    }
  }

  /** A stretch is read field by field, so the layouts of all its shapes must be kept at once. */
  private boolean isFull() {
    return times.size >= MOST_ROWS || (!isUniform && !reader.hasRoomForLayouts());
  }

  private boolean comesBeforeBlocks(long time, int address) {
    if (time != blocks.nextTime()) {
      return time < blocks.nextTime();
    }
    int block = blocks.address();
    return address <= Block.mark(view.page(block), Arena.offset(block), blocks.nextRow());
  }

  private void addLoose(int address, long time) {
    int row = Arena.offset(address);
    startRun(address, row + LooseRow.CELLS, 0, LooseRow.shape(view.page(address), row), time);
    reserveRows(1);
    times.times[times.size++] = time;
  }

  /** Adds the first block's next row, and those that follow it up to a time. */
  private void addBlockRows(long lastTime) {
    int address = blocks.address();
    byte[] page = view.page(address);
    int block = Arena.offset(address);
    int row = blocks.nextRow();
    long time = blocks.nextTime();
    startRun(
        address,
        Block.cells(page, block, row),
        Block.width(page, block),
        Block.shape(page, block),
        time);
    // The subtraction of one can have wrapped around, if two rows have the least time.
    int end = time == Long.MIN_VALUE ? row + 1 : blocks.count();
    end = Math.min(end, row + Math.max(1, MOST_ROWS - times.size));
    reserveRows(end - row);
    long[] all = times.times;
    int count = times.size;
    all[count++] = time;
    for (row++; row < end; row++) {
      time = Block.time(page, block, row);
      if (time > lastTime) {
        break;
      }
      all[count++] = time;
    }
    times.size = count;
    blocks.advanceTo(row);
  }

  private void startRun(int address, int firstCell, int stride, int shape, long time) {
    if (size > 0 && shapes[size - 1] != shape) {
      isUniform = false;
      var _ = reader.layout(shape);
    } else if (size > 0 && times.times[times.size - 1] == time) {
      // A row replaces an earlier one of its time and shape whole.
      times.size--;
      size -= times.size == starts[size - 1] ? 1 : 0;
    }
    if (size == addresses.length) {
      grow();
    }
    starts[size] = times.size;
    addresses[size] = address;
    cells[size] = firstCell;
    strides[size] = stride;
    shapes[size++] = shape;
  }

  private void reserveRows(int count) {
    int room = times.times.length;
    if (times.size + count > room) {
      if (room >= FEWEST_CHARGED) {
        charge.accept((long) room * Long.BYTES);
      }
      times.reserve(Math.max(times.size + count, Block.MOST_ROWS));
    }
  }

  private void grow() {
    int more = Math.max(8, size);
    if (more >= FEWEST_CHARGED) {
      charge.accept(more * BYTES_PER_RUN);
    }
    starts = Arrays.copyOf(starts, size + more + 1);
    addresses = Arrays.copyOf(addresses, size + more);
    cells = Arrays.copyOf(cells, size + more);
    strides = Arrays.copyOf(strides, size + more);
    shapes = Arrays.copyOf(shapes, size + more);
  }
}
