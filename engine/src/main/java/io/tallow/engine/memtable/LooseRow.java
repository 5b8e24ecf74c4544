package io.tallow.engine.memtable;

import io.tallow.model.batch.RowBatchReader;
import io.tallow.model.bytes.Bytes;

/**
 * A row that lies by itself in an {@link Arena}, because it did not continue a {@link Block}: the
 * address of its series' previous loose row, its shape, its time, and its cells as they came.
 */
final class LooseRow {
  static final int CELLS = 16;

  static final int LONGEST_STREAK = 15;

  private static final int FLAG_BITS = 5;
  private static final int SHAPE = 4;
  private static final int TIME = 8;

  private LooseRow() {}

  /**
   * Stores a batch's current row, and returns its address.
   *
   * @param isLatest whether its time is after that of every earlier loose row of its series
   * @param streak how many of its series' rows just before it were loose and in step with it: of
   *     its shape, and in ascending time
   */
  static int write(
      Arena arena,
      int previous,
      int shape,
      boolean isLatest,
      int streak,
      byte[] batch,
      RowBatchReader row) {
    int address = arena.allocate(CELLS + row.cellsLength());
    byte[] page = arena.lastPage();
    int offset = Arena.offset(address);
    Bytes.putInt(page, offset, previous);
    Bytes.putInt(page, offset + SHAPE, shape << FLAG_BITS | streak << 1 | (isLatest ? 1 : 0));
    Bytes.putLong(page, offset + TIME, row.time());
    System.arraycopy(batch, row.cellsOffset(), page, offset + CELLS, row.cellsLength());
    return address;
  }

  static int shape(byte[] page, int offset) {
    return Bytes.getInt(page, offset + SHAPE) >>> FLAG_BITS;
  }

  static boolean isLatest(byte[] page, int offset) {
    return (page[offset + SHAPE] & 1) != 0;
  }

  static int streak(byte[] page, int offset) {
    return page[offset + SHAPE] >> 1 & LONGEST_STREAK;
  }

  static long time(byte[] page, int offset) {
    return Bytes.getLong(page, offset + TIME);
  }
}
