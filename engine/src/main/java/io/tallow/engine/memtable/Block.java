package io.tallow.engine.memtable;

import io.tallow.model.batch.Cells;
import io.tallow.model.batch.RowBatchReader;
import io.tallow.model.bytes.Bytes;
import java.util.Arrays;

/**
 * Room in an {@link Arena} for a few rows of one series and shape, in ascending time, as columns.
 *
 * <p>A header is followed by the column of times, that of marks, and one column for each 4-byte
 * word of a row: first its cells, and then its tail. So a field's cells lie side by side, and so do
 * the halves of its values that needed a tail.
 *
 * <p>A row's mark is the arena's last address when the row was written. It tells a view's rows from
 * later ones without a lock: a reader that races with a write sees either that mark or {@link
 * #UNWRITTEN}, and both are past its own.
 */
final class Block {
  static final int FEWEST_ROWS = 4;
  static final int MOST_ROWS = 64;

  /** Larger blocks would leave too much of their pages unused. */
  private static final int MOST_BYTES = 16 << 10;

  private static final int UNWRITTEN = Integer.MAX_VALUE;
  private static final int SHAPE = 4;
  private static final int LATEST_BEFORE = 8;
  private static final int CAPACITY = 16;
  private static final int COUNT = 17;
  private static final int TIMES = 20;
  private static final int TIME_AND_MARK = Long.BYTES + Integer.BYTES;

  private Block() {}

  /** Returns how many rows of so many words a block can have. It may be too few for one. */
  static int mostRowsOf(int words) {
    return Math.min(MOST_ROWS, (MOST_BYTES - TIMES) / (TIME_AND_MARK + words * Cells.BYTES));
  }

  /**
   * Makes an empty block, and returns its address.
   *
   * @param latestBefore the latest time in the series' earlier blocks
   */
  static int create(
      Arena arena, int previous, int shape, long latestBefore, int capacity, int words) {
    int address = arena.allocate(TIMES + capacity * (TIME_AND_MARK + words * Cells.BYTES));
    byte[] page = arena.lastPage();
    int block = Arena.offset(address);
    Bytes.putInt(page, block, previous);
    Bytes.putInt(page, block + SHAPE, shape);
    Bytes.putLong(page, block + LATEST_BEFORE, latestBefore);
    Bytes.putInt(page, block + CAPACITY, words << Short.SIZE | capacity);
    for (int row = 0; row < capacity; row++) {
      Bytes.putInt(page, marks(block, capacity) + row * Integer.BYTES, UNWRITTEN);
    }
    return address;
  }

  /** Adds a batch's current row, for which there must be room. */
  static void append(byte[] page, int block, int mark, byte[] batch, RowBatchReader row) {
    int capacity = capacity(page, block);
    int count = count(page, block);
    Bytes.putLong(page, block + TIMES + count * Long.BYTES, row.time());
    Bytes.putInt(page, marks(block, capacity) + count * Integer.BYTES, mark);
    int stride = capacity * Cells.BYTES;
    int target = cells(page, block, count);
    int from = row.cellsOffset();
    int end = from + row.cellsLength();
    for (; from + Cells.BYTES <= end; from += Cells.BYTES, target += stride) {
      Bytes.putInt(page, target, Bytes.getInt(batch, from));
    }
    if (from < end) {
      System.arraycopy(batch, from, page, target, end - from);
    }
    page[block + COUNT] = (byte) (count + 1);
  }

  /** Tells whether one of its rows has just the cells of a batch's current row, of its shape. */
  static boolean holds(byte[] page, int block, int index, byte[] batch, RowBatchReader row) {
    int length = row.cellsLength();
    if (length > words(page, block) * Cells.BYTES) {
      return false;
    }
    byte[] own = gather(page, cells(page, block, index), stride(page, block), 0, length);
    return Arrays.equals(own, 0, length, batch, row.cellsOffset(), row.cellsOffset() + length);
  }

  /** Returns a copy of part of a row, whose words begin at an offset and lie a stride apart. */
  static byte[] gather(byte[] page, int cells, int stride, int from, int length) {
    byte[] bytes = new byte[length];
    for (int i = 0; i < length; i++) {
      bytes[i] = page[cells + ((from + i) >> 2) * stride + ((from + i) & 3)];
    }
    return bytes;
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

  /** Only the writer may rely on it. Readers use {@link #countThrough}. */
  static int count(byte[] page, int block) {
    return page[block + COUNT];
  }

  /** Returns how many of its rows a view with this mark has. */
  static int countThrough(int mark, byte[] page, int block) {
    int count = count(page, block);
    while (mark(page, block, count - 1) > mark) {
      count--;
    }
    return count;
  }

  static int words(byte[] page, int block) {
    return Bytes.getInt(page, block + CAPACITY) >>> Short.SIZE;
  }

  /** Returns the distance between two words of one row. */
  static int stride(byte[] page, int block) {
    return capacity(page, block) * Cells.BYTES;
  }

  /** Returns the offset of a row's first word. */
  static int cells(byte[] page, int block, int row) {
    return block + TIMES + capacity(page, block) * TIME_AND_MARK + row * Cells.BYTES;
  }

  static long time(byte[] page, int block, int row) {
    return Bytes.getLong(page, block + TIMES + row * Long.BYTES);
  }

  static int mark(byte[] page, int block, int row) {
    return Bytes.getInt(page, marks(block, capacity(page, block)) + row * Integer.BYTES);
  }

  /** Returns the last of its first so many rows that is not after a time, or -1. */
  static int lastRowThrough(long time, byte[] page, int block, int count) {
    int row = count - 1;
    while (row >= 0 && time(page, block, row) > time) {
      row--;
    }
    return row;
  }

  private static int marks(int block, int capacity) {
    return block + TIMES + capacity * Long.BYTES;
  }
}
