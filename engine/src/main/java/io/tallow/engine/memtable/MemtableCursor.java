package io.tallow.engine.memtable;

import static io.tallow.engine.series.UnflushedRows.ORDINARY_ROW_BYTES;

import io.tallow.engine.codec.Digits;
import io.tallow.engine.series.Selection;
import io.tallow.engine.series.SeriesSource;
import io.tallow.model.bytes.ByteInterner;
import io.tallow.model.bytes.TextReader;
import io.tallow.model.scan.Samples;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Reads a memtable series by series, putting each one's rows in order when first asked. */
final class MemtableCursor extends SeriesSource {
  /** Rows with a smaller share of the selected fields are read for all fields at once. */
  private static final int FIELDS_PER_DENSE_CELL = 8;

  private static final int MOST_ROOM_PER_SAMPLE = 4;

  private final MemtableView view;
  private final SeriesOrder order;
  private final Selection selection;
  private final int mark;
  private final CellReader cells;
  private final Runs rows;
  private final LastRow lastRow;
  private final ChainWarmer warmer;
  private final int @Nullable [] candidates;
  private Samples[] columns = {};

  /** The columns that have had samples lately. */
  private final BitSet usedColumns = new BitSet(0);

  private int position;
  private int warmedUntil;
  private int series;

  /** Read once for each series, since a write can change it between two steps of one read. */
  private int largestRow;

  private boolean isSparse;
  private long textBytes;

  /** The rows that {@link #columns} hold. */
  private int transposedFrom;

  private int transposedTo;

  MemtableCursor(
      MemtableView view, SeriesOrder order, Selection selection, int mark, LongConsumer charge) {
    this.mark = mark;
    this.view = view;
    this.order = order;
    this.selection = selection;
    cells = new CellReader(view, selection.fields(), charge);
    warmer = new ChainWarmer(view, cells);
    rows = new Runs(view, cells, warmer, charge);
    lastRow = new LastRow(view, cells);
    candidates = order.candidates(selection, view.tagSets);
    position = order.firstAtOrAfter(selection.keys().first()) - 1;
  }

  @Override
  public boolean next() {
    position = nextSelected(position + 1);
    if (!isInRange(position)) {
      return false;
    }
    series = order.series()[position];
    largestRow = view.largestRow(series);
    ByteInterner.Strings tagSets = view.tagSets;
    setSeries(
        order.keys()[position], tagSets.text(), tagSets.offset(series), tagSets.length(series));
    rows.moveTo(series, selection.maxTime());
    return true;
  }

  private boolean hasLargeRows() {
    return largestRow > ORDINARY_ROW_BYTES;
  }

  private int nextSelected(int from) {
    ByteInterner.Strings tagSets = view.tagSets;
    int next = candidateFrom(from);
    for (; isInRange(next); next = candidateFrom(next + 1)) {
      int each = order.series()[next];
      if (each < tagSets.size()
          && view.hasRowsAfter(mark, each)
          && selection.tags().matches(tagSets, each)) {
        break;
      }
    }
    return next;
  }

  private int candidateFrom(int from) {
    if (candidates == null) {
      return from;
    }
    int found = Arrays.binarySearch(candidates, from);
    return found >= 0
        ? from
        : ~found < candidates.length ? candidates[~found] : order.keys().length;
  }

  private boolean isInRange(int at) {
    return at < order.keys().length && order.keys()[at] <= selection.keys().last();
  }

  private void warm(int depth, long minTime) {
    // With a tag filter, looking ahead would check each series twice to find a few.
    if (position < warmedUntil || selection.tags().isSelective()) {
      return;
    }
    int next = position;
    for (int i = 0; i < ChainWarmer.SERIES && isInRange(next); i++) {
      warmer.add(order.series()[next], minTime, depth == 1);
      next = nextSelected(next + 1);
    }
    warmedUntil = next;
    warmer.warm(depth, minTime, selection.fields().length);
  }

  @Override
  public boolean mayHold(long minTime, long maxTime) {
    long newest = view.extent().maxTime();
    return minTime <= newest && (maxTime >= newest || maxTime >= view.earliestTime(series));
  }

  @Override
  public long noRowUntil(long minTime) {
    return minTime > view.extent().maxTime()
        ? Long.MAX_VALUE
        : Math.max(minTime, view.earliestTime(series));
  }

  @Override
  public long windowEnd(long minTime, int windowRows) {
    Samples times = load(minTime);
    int first = rows.firstAtOrAfter(minTime);
    int end = first + Math.max(1, windowRows * ORDINARY_ROW_BYTES / largestRow);
    if (first < times.size && hasLargeRows() && selection.hasTexts()) {
      // Other sources' rows before and after these may be as large.
      return times.times[first] > minTime
          ? times.times[first] - 1
          : times.times[Math.min(end, times.size) - 1];
    }
    return end < times.size ? times.times[end - 1] : rows.wholeThrough();
  }

  @Override
  public void collectFields(long minTime, long maxTime, int count, BitSet into) {
    for (long next = minTime; ; next = rows.wholeThrough() + 1) {
      load(next);
      cells.collectFields(rows, rows.firstAtOrAfter(next), rows.firstAfter(maxTime), into);
      if (rows.wholeThrough() >= maxTime) {
        return;
      }
    }
  }

  @Override
  public void read(int field, long minTime, long maxTime, Samples into) {
    load(minTime);
    readLoaded(field, minTime, maxTime, into);
    while (rows.wholeThrough() < maxTime) {
      long next = rows.wholeThrough() + 1;
      load(next);
      readLoaded(field, next, maxTime, into);
    }
  }

  private void readLoaded(int field, long minTime, long maxTime, Samples into) {
    int from = rows.firstAtOrAfter(minTime);
    int to = rows.firstAfter(maxTime);
    if (from >= to) {
      return;
    }
    if (field == ROW_TIMES && rows.isUniform()) {
      into.append(rows.times, from, to);
    } else if (field == ROW_TIMES) {
      appendDistinctTimes(from, to, into);
    } else if (into.holds == Samples.Holds.TEXTS && hasLargeRows()) {
      readLongTexts(from, to, field, into);
    } else if (isSparse) {
      transpose(from, to);
      into.append(columns[field], 0, columns[field].size);
    } else {
      cells.read(rows, from, to, field, into);
    }
  }

  @Override
  public int readDigits(int field, long minTime, long maxTime, Samples into) {
    load(minTime);
    if (isSparse || rows.wholeThrough() < maxTime) {
      return Digits.NONE;
    }
    int start = into.size;
    cells.readCells(rows, rows.firstAtOrAfter(minTime), rows.firstAfter(maxTime), field, into);
    return into.size == start ? Digits.EMPTY : Digits.ofCells(into.numbers, start, into.size);
  }

  /** The first may have the time of an older source's last row, and must still be appended. */
  private void appendDistinctTimes(int from, int to, Samples into) {
    into.reserve(into.size + to - from);
    long[] times = rows.times.times;
    int last = into.size;
    into.times[last] = times[from];
    for (int i = from + 1; i < to; i++) {
      last += times[i] != times[i - 1] ? 1 : 0;
      into.times[last] = times[i];
    }
    into.size = last + 1;
  }

  /** Decodes one field alone, since the writes to one row can add up to any size. */
  @SuppressWarnings("ReferenceEquality") // A repeated text is one object.
  private void readLongTexts(int from, int to, int field, Samples into) {
    int start = into.size;
    cells.read(rows, from, to, field, into);
    for (int i = start; i < into.size; i++) {
      boolean isRepeated = i > start && into.texts[i] == into.texts[i - 1];
      textBytes += isRepeated ? 0 : TextReader.heapBytesOf(into.texts[i]);
    }
  }

  @Override
  public long takeTextBytes() {
    long taken = textBytes;
    textBytes = 0;
    return taken;
  }

  /** Finds the series' rows from a time on, and returns their times. */
  private Samples load(long minTime) {
    if (!rows.reaches(minTime)) {
      transposedTo = 0;
      warm(ChainWarmer.DEEPEST, minTime);
      rows.load(minTime);
      isSparse = !rows.isUniform() && lacksMostFields();
    }
    return rows.times;
  }

  private boolean lacksMostFields() {
    if (selection.fields().length <= FIELDS_PER_DENSE_CELL) {
      return false;
    }
    long present = 0;
    for (int run = 0; run < rows.size; run++) {
      present += cells.layout(rows.shapes[run]).fields().length;
    }
    return present * FIELDS_PER_DENSE_CELL < (long) rows.size * selection.fields().length;
  }

  /** Goes run by run, so that sparse rows cost only what they hold. */
  private void transpose(int from, int to) {
    if (from == transposedFrom && to == transposedTo) {
      return;
    }
    transposedFrom = from;
    transposedTo = to;
    if (columns.length == 0) {
      columns = new Samples[selection.fields().length];
      Arrays.setAll(columns, selection::newSamples);
    }
    for (int field = usedColumns.nextSetBit(0);
        field >= 0;
        field = usedColumns.nextSetBit(field + 1)) {
      usedColumns.set(field, columns[field].size > 0);
      empty(field);
    }
    cells.collectFields(rows, from, to, usedColumns);
    cells.readAll(rows, from, to, columns, !hasLargeRows());
  }

  /** A field keeps only the room that it last needed, since each series may have other fields. */
  private void empty(int field) {
    Samples column = columns[field];
    if (column.times.length > MOST_ROOM_PER_SAMPLE * (column.size + 1)) {
      columns[field] = selection.newSamples(field);
    } else if (column.holds == Samples.Holds.TEXTS) {
      Arrays.fill(column.texts, 0, column.size, null);
    }
    columns[field].size = 0;
  }

  @Override
  public void readLast(int field, long minTime, long maxTime, Samples into) {
    warm(1, minTime);
    boolean isFound = lastRow.read(series, field, minTime, maxTime, into);
    if (isFound && field != ROW_TIMES && into.holds == Samples.Holds.TEXTS && hasLargeRows()) {
      textBytes += TextReader.heapBytesOf(into.texts[into.size - 1]);
    }
  }

  @Override
  public boolean isStored() {
    return false;
  }

  @Override
  public int blocksOpened() {
    return 0;
  }
}
