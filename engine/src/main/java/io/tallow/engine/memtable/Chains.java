package io.tallow.engine.memtable;

import static io.tallow.engine.memtable.Arena.NONE;
import static io.tallow.engine.series.UnflushedRows.ORDINARY_ROW_BYTES;

import io.tallow.engine.memtable.Memtable.Match;
import io.tallow.model.batch.RowBatchReader;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * Puts each row in one of its series' two chains. A row that continues the series' newest {@link
 * Block}, with its shape and a later time, joins that block or the next. Any other is a {@link
 * LooseRow}: a late or repeated row, a partial one, or one of a series' first.
 *
 * <p>Three rows in step begin a block, and each full block is followed by one half as large again.
 * So unused room stays in proportion to the rows, and series that live for a row or two have none.
 * Where a flush finds only a few rows in a series, blocks cost more than they save. After such a
 * flush, it takes sixteen rows in step.
 */
final class Chains {
  static final VarHandle HEADS = MethodHandles.arrayElementVarHandle(int[].class);
  static final VarHandle TIMES = MethodHandles.arrayElementVarHandle(long[].class);

  private static final long BYTES_PER_SERIES = 3 * Integer.BYTES + 2 * Long.BYTES;

  /** A collector that resends goes back some seconds, and a search runs on the region's thread. */
  private static final int DEEPEST_SEARCH = 32;

  private static final int DEEPEST_BLOCK = 8;

  /** A number takes 4 bytes or 12, so rows of numbers never narrow a block. */
  private static final int MOST_WIDTH_PER_USED = 3;

  private static final int SHORTEST_STREAK = 2;

  private final Arena arena;
  private final Before earlier;
  private final int streakForBlock;
  private int[] looseHeads = {};
  private int[] blockHeads = {};
  private int[] lastMarks = {};
  private long[] earliestTimes = {};
  private long[] latestLooseTimes = {};
  private int[] largestRows = {};
  private int markBeforeBatch;
  private int seriesCount;

  /**
   * The arrays as of one moment, by series. Later writes may show in them.
   *
   * @param lastMarks at least the mark of each series' last row
   */
  record Heads(
      int[] loose,
      int[] blocks,
      int[] lastMarks,
      long[] earliestTimes,
      long[] latestLooseTimes,
      int[] largestRows) {}

  /**
   * What the memtable before this one had.
   *
   * @param rows its mean number of rows in a series
   * @param bytes what those took
   * @param knownSeries how many of the series' numbers it has handed on
   */
  record Before(long rows, long bytes, int knownSeries) {
    static final Before NOTHING = new Before(0, 0, 0);
  }

  Chains(Arena arena, Before earlier) {
    this.earlier = earlier;
    boolean hadFewRows = earlier.rows > 0 && earlier.rows <= LooseRow.LONGEST_STREAK;
    streakForBlock = hadFewRows ? LooseRow.LONGEST_STREAK : SHORTEST_STREAK;
    this.arena = arena;
  }

  void startBatch() {
    markBeforeBatch = arena.lastAddress();
  }

  /** Makes room for a series, and for all that are known by now. */
  void expect(int series, int known) {
    if (series >= looseHeads.length) {
      int size = Math.max(known, looseHeads.length * 2);
      looseHeads = Arrays.copyOf(looseHeads, size);
      blockHeads = Arrays.copyOf(blockHeads, size);
      lastMarks = Arrays.copyOf(lastMarks, size);
      earliestTimes = Arrays.copyOf(earliestTimes, size);
      latestLooseTimes = Arrays.copyOf(latestLooseTimes, size);
    }
  }

  /** Adds a batch's current row. */
  void append(int series, int shape, byte[] batch, RowBatchReader row) {
    int length = row.cellsLength();
    if (length > ORDINARY_ROW_BYTES) {
      largestRows = IntArrays.grow(largestRows, series + 1);
      largestRows[series] = Math.max(largestRows[series], length);
    }
    if (lastMarks[series] == NONE) {
      seriesCount++;
      TIMES.setOpaque(earliestTimes, series, row.time());
    }
    int width = Block.widthOf(row);
    if (!continuesBlock(series, shape, width, batch, row)) {
      appendOther(series, shape, width, batch, row);
    }
    lastMarks[series] = arena.lastAddress();
  }

  private boolean continuesBlock(
      int series, int shape, int width, byte[] batch, RowBatchReader row) {
    int address = blockHeads[series];
    if (address == NONE) {
      return false;
    }
    byte[] page = Arena.page(arena.pages(), address);
    int block = Arena.offset(address);
    int count = Block.count(page, block);
    if (Block.shape(page, block) != shape || row.time() <= Block.time(page, block, count - 1)) {
      return false;
    }
    int room = Block.width(page, block);
    if (count < Block.capacity(page, block)) {
      if (width > room) {
        return false;
      }
      if (arena.lastAddress() == markBeforeBatch) {
        // The row's mark must be past that of every view so far.
        var _ = arena.allocate(Integer.BYTES);
      }
      Block.append(page, block, arena.lastAddress(), batch, row);
      return true;
    }
    int nextWidth = width < room / MOST_WIDTH_PER_USED ? width : Math.max(width, room);
    return width <= room + room / 4
        && startsBlock(series, shape, count + count / 2, nextWidth, batch, row);
  }

  private boolean startsBlock(
      int series, int shape, int rows, int width, byte[] batch, RowBatchReader row) {
    int capacity = Math.min(rows, Block.mostRowsOf(width));
    if (capacity < Block.FEWEST_ROWS) {
      return false;
    }
    int previous = blockHeads[series];
    int address = Block.create(arena, previous, shape, latestThrough(previous), capacity, width);
    Block.append(arena.lastPage(), Arena.offset(address), address, batch, row);
    HEADS.setRelease(blockHeads, series, address);
    return true;
  }

  /** Returns the latest time in a block and those before it. */
  private long latestThrough(int address) {
    if (address == NONE) {
      return Long.MIN_VALUE;
    }
    byte[] page = Arena.page(arena.pages(), address);
    int block = Arena.offset(address);
    return Math.max(
        Block.latestBefore(page, block), Block.time(page, block, Block.count(page, block) - 1));
  }

  private void appendOther(int series, int shape, int width, byte[] batch, RowBatchReader row) {
    long time = row.time();
    int previous = looseHeads[series];
    int streak = 0;
    if (previous != NONE && previous == lastMarks[series]) {
      byte[] page = Arena.page(arena.pages(), previous);
      int before = Arena.offset(previous);
      if (LooseRow.shape(page, before) == shape && LooseRow.time(page, before) < time) {
        streak = Math.min(LooseRow.streak(page, before) + 1, LooseRow.LONGEST_STREAK);
      }
    }
    if (streak >= streakForBlock
        && startsBlock(series, shape, firstRowsOf(series, streak, width), width, batch, row)) {
      return;
    }
    boolean isLatest = previous == NONE || time > latestLooseTimes[series];
    if (isLatest) {
      TIMES.setOpaque(latestLooseTimes, series, time);
    } else if (time < earliestTimes[series]) {
      TIMES.setOpaque(earliestTimes, series, time);
    }
    int address = LooseRow.write(arena, previous, shape, isLatest, streak, batch, row);
    HEADS.setRelease(looseHeads, series, address);
  }

  /** Goes by bytes too, since the rows may have become much wider. */
  private int firstRowsOf(int series, int streak, int width) {
    boolean isAsBefore = series < earlier.knownSeries && blockHeads[series] == NONE;
    long expected = isAsBefore ? Math.min(earlier.rows, earlier.bytes / (Long.BYTES + width)) : 0;
    return Math.clamp(Math.max(streak / 2, expected / 4), Block.FEWEST_ROWS, Block.MOST_ROWS);
  }

  /** Looks for a row's time among the last rows of its series. */
  Match find(int series, int shape, byte[] batch, RowBatchReader row) {
    long time = row.time();
    int address =
        series < looseHeads.length && time <= latestLooseTimes[series] ? looseHeads[series] : NONE;
    for (int depth = 0; address != NONE; depth++) {
      byte[] page = Arena.page(arena.pages(), address);
      int offset = Arena.offset(address);
      if (LooseRow.time(page, offset) == time) {
        break;
      } else if (depth == DEEPEST_SEARCH) {
        return Match.OTHER_OR_UNKNOWN;
      }
      boolean restIsOlder = LooseRow.time(page, offset) < time && LooseRow.isLatest(page, offset);
      address = restIsOlder ? NONE : Arena.previous(page, offset);
    }
    Match inBlock = findInBlocks(series, shape, address, batch, row);
    if (inBlock != Match.NONE || address == NONE) {
      return inBlock;
    }
    byte[] page = Arena.page(arena.pages(), address);
    int loose = Arena.offset(address);
    return match(LooseRow.shape(page, loose) == shape, page, loose + LooseRow.CELLS, batch, row);
  }

  /** Passes over a row that was written before the loose one at an address. */
  private Match findInBlocks(int series, int shape, int loose, byte[] batch, RowBatchReader row) {
    long time = row.time();
    int address = series < blockHeads.length ? blockHeads[series] : NONE;
    for (int depth = 0; address != NONE && depth < DEEPEST_BLOCK; depth++) {
      byte[] page = Arena.page(arena.pages(), address);
      int block = Arena.offset(address);
      int index = Block.lastRowThrough(time, page, block, Block.count(page, block));
      if (index >= 0 && Block.time(page, block, index) == time) {
        if (Block.mark(page, block, index) < loose) {
          return Match.NONE;
        }
        int cells = Block.cells(page, block, index);
        return match(Block.shape(page, block) == shape, page, cells, batch, row);
      }
      address = Block.latestBefore(page, block) < time ? NONE : Arena.previous(page, block);
    }
    return address == NONE ? Match.NONE : Match.OTHER_OR_UNKNOWN;
  }

  /** Cells say how long their tail is, so a row of another length differs before either ends. */
  private static Match match(
      boolean hasShape, byte[] page, int cells, byte[] batch, RowBatchReader row) {
    boolean isEqual =
        hasShape
            && Arrays.equals(
                page,
                cells,
                Math.min(page.length, cells + row.cellsLength()),
                batch,
                row.cellsOffset(),
                row.cellsOffset() + row.cellsLength());
    return isEqual ? Match.EQUAL : Match.OTHER_OR_UNKNOWN;
  }

  /** Returns how many series have rows. */
  int seriesCount() {
    return seriesCount;
  }

  long heapBytes() {
    return BYTES_PER_SERIES * looseHeads.length;
  }

  Heads heads() {
    return new Heads(
        looseHeads, blockHeads, lastMarks, earliestTimes, latestLooseTimes, largestRows);
  }
}
