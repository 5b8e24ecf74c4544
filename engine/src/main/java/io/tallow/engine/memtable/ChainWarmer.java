package io.tallow.engine.memtable;

/**
 * Pulls the rows of the next few series into the processor's cache.
 *
 * <p>Following one chain waits for memory at every link. Following many in step overlaps those
 * waits.
 */
final class ChainWarmer {
  static final int SERIES = 16;

  /** Any deeper, and the first rows would leave the cache before they are used. */
  static final int DEEPEST = 256;

  private static final int CACHE_LINE = 64;
  private static final int MOST_BYTES_A_ROW = 512;
  private static final int FIELDS_FOR_WHOLE_ROWS = 5;

  private final MemtableView view;
  private final CellReader reader;
  private final int[] loose = new int[SERIES];
  private final int[] blocks = new int[SERIES];
  private int looseCount;
  private int blockCount;

  /** Keeps the compiler from dropping the loads. */
  @SuppressWarnings("UnusedVariable")
  private int loaded;

  ChainWarmer(MemtableView view, CellReader reader) {
    this.view = view;
    this.reader = reader;
  }

  void add(int series, long minTime, boolean onlyLast) {
    blocks[blockCount] = view.blockHead(series);
    boolean hasBlocks = blocks[blockCount] != Arena.NONE;
    blockCount += hasBlocks ? 1 : 0;
    if (!(onlyLast && hasBlocks) && view.latestLooseTime(series) >= minTime) {
      loose[looseCount++] = view.looseHead(series);
    }
    loaded +=
        view.tagSets.length(series) == 0 ? 0 : view.tagSets.text()[view.tagSets.offset(series)];
  }

  /** Touches the added series' newest rows, up to a depth or back to a time. */
  void warm(int depth, long minTime, int fields) {
    warmLooseRows(depth, minTime, fields >= FIELDS_FOR_WHOLE_ROWS);
    for (int level = 0; level < depth && blockCount > 0; level++) {
      warmBlocks(minTime, depth == 1);
    }
    looseCount = 0;
    blockCount = 0;
  }

  private void warmLooseRows(int depth, long minTime, boolean wholeRows) {
    int reach = wholeRows ? Math.min(view.meanRowBytes(), MOST_BYTES_A_ROW) : LooseRow.CELLS + 1;
    int sum = 0;
    for (int level = 0; level < depth && looseCount > 0; level++) {
      int kept = 0;
      for (int i = 0; i < looseCount; i++) {
        byte[] page = view.page(loose[i]);
        int row = Arena.offset(loose[i]);
        int previous = Arena.previous(page, row);
        for (int at = Math.min(row + reach, page.length) - 1; at > row; at -= CACHE_LINE) {
          sum += page[at];
        }
        loose[kept] = previous;
        kept += previous != Arena.NONE && LooseRow.time(page, row) >= minTime ? 1 : 0;
      }
      looseCount = kept;
    }
    loaded += sum;
  }

  /** Touches the next level of headers. Each says where the rest of its block is. */
  private void warmBlocks(long minTime, boolean onlyLast) {
    int sum = 0;
    for (int i = 0; i < blockCount; i++) {
      sum += view.page(blocks[i])[Arena.offset(blocks[i])];
    }
    int kept = 0;
    for (int i = 0; i < blockCount; i++) {
      byte[] page = view.page(blocks[i]);
      int block = Arena.offset(blocks[i]);
      if (onlyLast) {
        int last = Block.count(page, block) - 1;
        sum += Block.mark(page, block, last) + touch(page, block, last, last);
      }
      blocks[kept] = Arena.previous(page, block);
      kept += blocks[kept] != Arena.NONE && Block.latestBefore(page, block) >= minTime ? 1 : 0;
    }
    blockCount = kept;
    loaded += sum;
  }

  /** Touches the times and the selected cells of a block that is about to be read. */
  void warmRows(byte[] page, int block, int count) {
    loaded += touch(page, block, 0, count - 1);
  }

  private int touch(byte[] page, int block, int firstRow, int lastRow) {
    int sum = 0;
    for (int row = lastRow; row >= firstRow; row -= CACHE_LINE / Long.BYTES) {
      sum += (int) Block.time(page, block, row);
    }
    int[] cells = reader.layout(Block.shape(page, block)).cells();
    int width = Block.width(page, block);
    // Many fields fill every line. A few are mostly neighbours.
    boolean isWhole = cells.length >= FIELDS_FOR_WHOLE_ROWS;
    int step = isWhole ? CACHE_LINE : Math.max(CACHE_LINE, width);
    int first = Block.cells(page, block, firstRow) + (isWhole || cells.length == 0 ? 0 : cells[0]);
    int end = Block.cells(page, block, lastRow) + width - Integer.BYTES;
    for (int at = first; cells.length > 0 && at < end; at += step) {
      sum += page[at];
    }
    return sum;
  }
}
