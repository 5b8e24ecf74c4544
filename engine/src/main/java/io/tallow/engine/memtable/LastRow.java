package io.tallow.engine.memtable;

import static io.tallow.engine.series.SeriesSource.ROW_TIMES;

import io.tallow.model.scan.Samples;

/** Finds a series' last row that has a field, from the heads of its chains and without sorting. */
final class LastRow {
  private final MemtableView view;
  private final CellReader reader;

  // The best row so far. Until there is one, the time is the earliest that is wanted.
  private int address;
  private long time;
  private int mark;
  private int cells;
  private int shape;

  LastRow(MemtableView view, CellReader reader) {
    this.view = view;
    this.reader = reader;
  }

  /** Appends the field's last sample between two times. Returns false if there is none. */
  boolean read(int series, int field, long minTime, long maxTime, Samples into) {
    address = Arena.NONE;
    time = minTime;
    searchBlocks(series, field, maxTime);
    if (view.latestLooseTime(series) >= time) {
      searchLooseRows(series, field, maxTime);
    }
    if (address != Arena.NONE && field == ROW_TIMES) {
      into.placeFor(time);
    } else if (address != Arena.NONE) {
      reader.readOne(view.page(address), cells, shape, time, field, into);
    }
    return address != Arena.NONE;
  }

  private void searchBlocks(int series, int field, long maxTime) {
    for (int each = view.blockHead(series); each != Arena.NONE; ) {
      byte[] page = view.page(each);
      int block = Arena.offset(each);
      if (has(Block.shape(page, block), field)) {
        int count = Block.countThrough(view.mark(), page, block);
        int row = Block.lastRowThrough(maxTime, page, block, count);
        if (row >= 0 && isBetter(Block.time(page, block, row), Block.mark(page, block, row))) {
          address = each;
          time = Block.time(page, block, row);
          mark = Block.mark(page, block, row);
          cells = Block.cells(page, block, row);
          shape = Block.shape(page, block);
        }
      }
      each = Block.latestBefore(page, block) < time ? Arena.NONE : Arena.previous(page, block);
    }
  }

  private void searchLooseRows(int series, int field, long maxTime) {
    for (int each = view.looseHead(series); each != Arena.NONE; ) {
      byte[] page = view.page(each);
      int row = Arena.offset(each);
      long rowTime = LooseRow.time(page, row);
      if (rowTime <= maxTime && isBetter(rowTime, each) && has(LooseRow.shape(page, row), field)) {
        address = each;
        time = rowTime;
        mark = each;
        cells = row + LooseRow.CELLS;
        shape = LooseRow.shape(page, row);
      }
      boolean restIsOlder = rowTime <= time && LooseRow.isLatest(page, row);
      each = restIsOlder ? Arena.NONE : Arena.previous(page, row);
    }
  }

  /** A block's row with the same mark as a loose one came after it, and is found first. */
  private boolean isBetter(long rowTime, int rowMark) {
    return rowTime != time ? rowTime > time : address == Arena.NONE || rowMark > mark;
  }

  private boolean has(int rowShape, int field) {
    return field == ROW_TIMES || reader.find(rowShape, field) != CellReader.ABSENT;
  }
}
