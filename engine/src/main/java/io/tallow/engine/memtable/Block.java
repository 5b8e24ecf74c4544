package io.tallow.engine.memtable;

import io.tallow.model.batch.RowBatchReader;
import io.tallow.model.bytes.Bytes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * Room in an {@link Arena} for some rows of one series and shape, in ascending time.
 *
 * <p>A header is followed by the column of times, and then by slots of one width, each with a row's
 * mark and its cells as they came. So a field's cells lie at even steps. A column for each field
 * would make a write touch a cache line for each value: see journal/blocks-in-the-memtable.md.
 *
 * <p>A row's mark is the arena's last address when the row was written. It tells a view's rows from
 * later ones, and says which of two rows came first.
 */
final class Block {
  static final int FEWEST_ROWS = 4;
  static final int MOST_ROWS = 120;

  /** Larger blocks would leave too much of their pages unused. */
  private static final int MOST_BYTES = 8 << 10;

  private static final VarHandle BYTES = MethodHandles.arrayElementVarHandle(byte[].class);
  private static final int SHAPE = 4;
  private static final int LATEST_BEFORE = 8;
  private static final int CAPACITY = 16;
  private static final int COUNT = 17;
  private static final int TIMES = 20;
  private static final int MARK_BYTES = Integer.BYTES;

  private Block() {}

  /** Returns the width of the slot that a batch's current row needs. */
  static int widthOf(RowBatchReader row) {
    return MARK_BYTES + row.cellsLength();
  }

  /** Returns how many slots of a width a block can have. It may be too few for one. */
  static int mostRowsOf(int width) {
    return Math.min(MOST_ROWS, (MOST_BYTES - TIMES) / (Long.BYTES + width));
  }

  /**
   * Makes an empty block, and returns its address.
   *
   * @param latestBefore the latest time in the series' earlier blocks
   */
  static int create(
      Arena arena, int previous, int shape, long latestBefore, int capacity, int width) {
    int address = arena.allocate(TIMES + capacity * (Long.BYTES + width));
    byte[] page = arena.lastPage();
    int block = Arena.offset(address);
    Bytes.putInt(page, block, previous);
    Bytes.putInt(page, block + SHAPE, shape);
    Bytes.putLong(page, block + LATEST_BEFORE, latestBefore);
    Bytes.putInt(page, block + CAPACITY, width << Short.SIZE | capacity);
    return address;
  }

  /** Adds a batch's current row, for which there must be room. */
  static void append(byte[] page, int block, int mark, byte[] batch, RowBatchReader row) {
    int count = count(page, block);
    int cells = cells(page, block, count);
    Bytes.putLong(page, block + TIMES + count * Long.BYTES, row.time());
    Bytes.putInt(page, cells - MARK_BYTES, mark);
    System.arraycopy(batch, row.cellsOffset(), page, cells, row.cellsLength());
    BYTES.setRelease(page, block + COUNT, (byte) (count + 1));
  }

  static int shape(byte[] page, int block) {
    return Bytes.getInt(page, block + SHAPE);
  }

  static long latestBefore(byte[] page, int block) {
    return Bytes.getLong(page, block + LATEST_BEFORE);
  }

  static int capacity(byte[] page, int block) {
    return page[block + CAPACITY];
  }

  /** Readers may rely on it only if they have seen a later block of the series. */
  static int count(byte[] page, int block) {
    return page[block + COUNT];
  }

  /** Returns how many rows a view with this mark has in one of its blocks. */
  static int countThrough(int mark, byte[] page, int block) {
    int count = (byte) BYTES.getAcquire(page, block + COUNT);
    while (mark(page, block, count - 1) > mark) {
      count--;
    }
    return count;
  }

  static int width(byte[] page, int block) {
    return Bytes.getInt(page, block + CAPACITY) >>> Short.SIZE;
  }

  /** Returns the offset of a row's first cell. */
  static int cells(byte[] page, int block, int row) {
    int slots = block + TIMES + capacity(page, block) * Long.BYTES;
    return slots + row * width(page, block) + MARK_BYTES;
  }

  static long time(byte[] page, int block, int row) {
    return Bytes.getLong(page, block + TIMES + row * Long.BYTES);
  }

  static int mark(byte[] page, int block, int row) {
    return Bytes.getInt(page, cells(page, block, row) - MARK_BYTES);
  }

  /** Returns the last of its first so many rows that is not after a time, or -1. */
  static int lastRowThrough(long time, byte[] page, int block, int count) {
    int row = time < time(page, block, 0) ? -1 : count - 1;
    while (row >= 0 && time(page, block, row) > time) {
      row--;
    }
    return row;
  }
}
