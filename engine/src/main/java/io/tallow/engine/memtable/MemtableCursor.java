package io.tallow.engine.memtable;

import io.tallow.engine.series.Selection;
import io.tallow.engine.series.SeriesSource;
import io.tallow.model.bytes.ByteInterner;
import io.tallow.model.scan.Samples;
import java.util.Arrays;

/** Reads a memtable series by series, turning each one's rows into columns when first asked. */
final class MemtableCursor extends SeriesSource {
  private final MemtableView view;
  private final SeriesOrder order;
  private final Selection selection;
  private final CellReader cells;
  private final Samples rowTimes = new Samples(Samples.Holds.ONLY_TIMES);
  private final Samples[] columns;
  private int[] addresses = new int[16];
  private long[] times = new long[16];
  private int position;
  private int series;
  private boolean loaded;

  MemtableCursor(MemtableView view, SeriesOrder order, Selection selection) {
    this.view = view;
    this.order = order;
    this.selection = selection;
    cells = new CellReader(view, selection.fields());
    columns = new Samples[selection.fields().length];
    Arrays.setAll(columns, selection::newSamples);
    position = order.firstAtOrAfter(selection.keys().first());
  }

  @Override
  public boolean next() {
    ByteInterner.Strings tagSets = view.tagSets;
    while (position < order.keys().length && order.keys()[position] <= selection.keys().last()) {
      long key = order.keys()[position];
      series = order.series()[position++];
      if (series < tagSets.size()
          && selection
              .tags()
              .matches(tagSets.text(), tagSets.offset(series), tagSets.length(series))) {
        setSeries(key, tagSets.text(), tagSets.offset(series), tagSets.length(series));
        loaded = false;
        return true;
      }
    }
    return false;
  }

  @Override
  public long windowEnd(long minTime) {
    load();
    int end = rowTimes.firstAtOrAfter(minTime) + CHUNK_ROWS;
    return end < rowTimes.size ? rowTimes.times[end - 1] : Long.MAX_VALUE;
  }

  @Override
  public void read(int field, long minTime, long maxTime, Samples into) {
    load();
    Samples all = field == ROW_TIMES ? rowTimes : columns[field];
    if (all.size > 0) {
      into.append(all, all.firstAtOrAfter(minTime), all.firstAfter(maxTime));
    }
  }

  private void load() {
    if (loaded) {
      return;
    }
    loaded = true;
    rowTimes.size = 0;
    for (Samples column : columns) {
      column.size = 0;
    }
    // Newest first, so reading backwards lets later writes replace earlier ones.
    for (int i = collectRows() - 1; i >= 0; i--) {
      rowTimes.placeFor(times[i]);
      cells.readAll(view.arena.page(addresses[i]), RowArena.offset(addresses[i]), columns);
    }
  }

  /** Lists the selected rows by descending time, and among equal times by descending arrival. */
  private int collectRows() {
    int count = 0;
    boolean inOrder = true;
    for (int address = view.head(series); address != RowArena.NONE; ) {
      byte[] page = view.arena.page(address);
      int row = RowArena.offset(address);
      long time = RowArena.time(page, row);
      if (time >= selection.minTime() && time <= selection.maxTime()) {
        if (count == times.length) {
          times = Arrays.copyOf(times, count * 2);
          addresses = Arrays.copyOf(addresses, count * 2);
        }
        inOrder &= count == 0 || time <= times[count - 1];
        times[count] = time;
        addresses[count++] = address;
      }
      boolean restIsOlder = time <= selection.minTime() && RowArena.isLatest(page, row);
      address = restIsOlder ? RowArena.NONE : RowArena.previous(page, row);
    }
    if (!inOrder) {
      RowSorter.sortDescending(times, addresses, count);
    }
    return count;
  }

  @Override
  public void readLast(int field, long minTime, long maxTime, Samples into) {
    int best = RowArena.NONE;
    long bestTime = minTime;
    for (int address = view.head(series); address != RowArena.NONE; ) {
      byte[] page = view.arena.page(address);
      int row = RowArena.offset(address);
      long time = RowArena.time(page, row);
      if (time <= maxTime
          && (best == RowArena.NONE ? time >= minTime : time > bestTime)
          && (field == ROW_TIMES || cells.find(page, row, field) != CellReader.ABSENT)) {
        best = address;
        bestTime = time;
      }
      boolean restIsOlder = time <= bestTime && RowArena.isLatest(page, row);
      address = restIsOlder ? RowArena.NONE : RowArena.previous(page, row);
    }
    if (best != RowArena.NONE && field == ROW_TIMES) {
      into.placeFor(bestTime);
    } else if (best != RowArena.NONE) {
      cells.read(view.arena.page(best), RowArena.offset(best), field, into);
    }
  }

  @Override
  public int blocksOpened() {
    return 0;
  }
}
