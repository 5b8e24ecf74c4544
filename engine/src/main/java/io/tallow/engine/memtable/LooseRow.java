package io.tallow.engine.memtable;

import io.tallow.model.batch.RowBatchReader;
import io.tallow.model.bytes.Bytes;

/**
 * A row that lies by itself in an {@link Arena}, because it did not continue a {@link Block}: the
 * address of its series' previous loose row, its shape, its time, and its cells as they came.
 */
final class LooseRow {
  static final int CELLS = 16;

  /** Its time is after that of every earlier loose row of its series. */
  static final int LATEST = 1;

  /** Its series' row before it was loose too, with the same shape and an earlier time. */
  static final int FOLLOWS = 2;

  private static final int FLAG_BITS = 2;
  private static final int SHAPE = 4;
  private static final int TIME = 8;

  private LooseRow() {}

  /** Stores a batch's current row, and returns its address. */
  static int write(
      Arena arena, int previous, int shape, int flags, byte[] batch, RowBatchReader row) {
    int address = arena.allocate(CELLS + row.cellsLength());
    byte[] page = arena.lastPage();
    int offset = Arena.offset(address);
    Bytes.putInt(page, offset, previous);
    Bytes.putInt(page, offset + SHAPE, shape << FLAG_BITS | flags);
    Bytes.putLong(page, offset + TIME, row.time());
    System.arraycopy(batch, row.cellsOffset(), page, offset + CELLS, row.cellsLength());
    return address;
  }

  static int shape(byte[] page, int offset) {
    return Bytes.getInt(page, offset + SHAPE) >>> FLAG_BITS;
  }

  static boolean has(int flag, byte[] page, int offset) {
    return (page[offset + SHAPE] & flag) != 0;
  }

  static long time(byte[] page, int offset) {
    return Bytes.getLong(page, offset + TIME);
  }
}
