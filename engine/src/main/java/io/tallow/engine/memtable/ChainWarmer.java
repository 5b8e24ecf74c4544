package io.tallow.engine.memtable;

/**
 * Pulls the rows of the next few series into the processor's cache.
 *
 * <p>Following one chain waits for memory at every row. Following many in step overlaps those
 * waits.
 */
final class ChainWarmer {
  static final int SERIES = 16;

  /** Any deeper, and the first rows would leave the cache before they are used. */
  static final int DEEPEST = 256;

  private static final int CACHE_LINE = 64;
  private static final int MOST_BYTES_A_ROW = 512;

  private final MemtableView view;
  private final int[] addresses = new int[SERIES];
  private int count;

  /** Keeps the compiler from dropping the loads. */
  @SuppressWarnings("UnusedVariable")
  private int loaded;

  ChainWarmer(MemtableView view) {
    this.view = view;
  }

  void add(int series) {
    addresses[count++] = view.head(series);
    loaded +=
        view.tagSets.length(series) == 0 ? 0 : view.tagSets.text()[view.tagSets.offset(series)];
  }

  /** Touches the added series' newest rows, up to a depth or back to a time. */
  void warm(int depth, long minTime, boolean wholeRows) {
    int reach = wholeRows ? Math.min(view.meanRowBytes(), MOST_BYTES_A_ROW) : RowArena.CELLS + 1;
    int sum = 0;
    for (int level = 0; level < depth && count > 0; level++) {
      int kept = 0;
      for (int i = 0; i < count; i++) {
        byte[] page = view.page(addresses[i]);
        int row = RowArena.offset(addresses[i]);
        int previous = RowArena.previous(page, row);
        for (int at = Math.min(row + reach, page.length) - 1; at > row; at -= CACHE_LINE) {
          sum += page[at];
        }
        addresses[kept] = previous;
        kept += previous != RowArena.NONE && RowArena.time(page, row) >= minTime ? 1 : 0;
      }
      count = kept;
    }
    count = 0;
    loaded += sum;
  }
}
