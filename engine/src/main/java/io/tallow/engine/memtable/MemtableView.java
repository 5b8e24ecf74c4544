package io.tallow.engine.memtable;

import io.tallow.engine.series.Extent;
import io.tallow.engine.series.Selection;
import io.tallow.engine.series.SeriesSource;
import io.tallow.engine.series.UnflushedRows;
import io.tallow.model.KeyRange;
import io.tallow.model.batch.RowBatchReader;
import io.tallow.model.bytes.ByteInterner;
import io.tallow.model.memory.Scratch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A memtable's rows as of one moment. It shares the memtable's arrays, which only grow. */
final class MemtableView implements UnflushedRows {
  private static final int SAMPLES_PER_RANGE = 4;
  private static final int SERIES_PER_STRIPE = 128;

  final ByteInterner.Strings tagSets;
  final ByteInterner.Strings shapes;

  private final Arena arena;
  private final byte[][] pages;
  private final int lastAddress;
  private final Chains.Heads heads;
  private final SeriesDictionary.View series;
  private final Extent extent;
  private final int meanRowBytes;

  MemtableView(
      Arena arena,
      Chains.Heads heads,
      SeriesDictionary.View series,
      ByteInterner.Strings shapes,
      Extent extent) {
    this.arena = arena;
    this.pages = arena.pages();
    this.lastAddress = arena.lastAddress();
    this.heads = heads;
    this.series = series;
    this.tagSets = series.tagSets();
    this.shapes = shapes;
    this.extent = extent;
    this.meanRowBytes = (int) (arena.rowBytes() / Math.max(1, extent.rowCount()));
  }

  @Override
  public Extent extent() {
    return extent;
  }

  @Override
  public double shareOf(KeyRange keys) {
    SeriesOrder order = series.orders().longest();
    if (order.keys().length < tagSets.size()) {
      // The scan must first sort them all.
      return 1;
    }
    int end = order.firstAfter(keys.last());
    return (double) (end - order.firstAtOrAfter(keys.first())) / order.keys().length;
  }

  @Override
  public List<KeyRange> divide(KeyRange range, int count) {
    long[] keys =
        Arrays.stream(series.sampleKeys(count * SAMPLES_PER_RANGE))
            .filter(range::contains)
            .sorted()
            .toArray();
    List<KeyRange> ranges = new ArrayList<>();
    long first = range.first();
    for (int i = SAMPLES_PER_RANGE; i < keys.length; i += SAMPLES_PER_RANGE) {
      if (keys[i] > first) {
        ranges.add(new KeyRange(first, keys[i] - 1));
        first = keys[i];
      }
    }
    ranges.add(new KeyRange(first, range.last()));
    return ranges;
  }

  @Override
  public Stream<Extent> stripesIn(KeyRange range) {
    SeriesOrder order = series.order();
    int end = order.firstAfter(range.last());
    return IntStream.iterate(
            order.firstAtOrAfter(range.first()), at -> at < end, at -> at + SERIES_PER_STRIPE)
        .mapToObj(at -> {
          int count = Math.min(SERIES_PER_STRIPE, end - at);
          return new Extent(
              order.keys()[at],
              order.keys()[at + count - 1],
              extent.minTime(),
              extent.maxTime(),
              count,
              Math.ceilDiv(count * extent.rowCount(), extent.seriesCount()));
        });
  }

  @Override
  public SeriesSource open(Selection selection, LongConsumer charge) {
    return new MemtableCursor(this, series.order(), selection, START, charge);
  }

  @Override
  public int mark() {
    return lastAddress;
  }

  @Override
  public SeriesSource openWrittenSince(int mark, Selection selection) {
    return new MemtableCursor(this, series.order(), selection, mark, Scratch::charge);
  }

  @Override
  public void collectFields(BitSet fields) {
    for (int shape = 0; shape < shapes.size(); shape++) {
      for (int field : fieldsOf(shape)) {
        fields.set(field);
      }
    }
  }

  /** Returns a size that no row of a series passes. Rows after this view can raise it. */
  int largestRow(int number) {
    int[] largest = heads.largestRows();
    return Math.max(ORDINARY_ROW_BYTES, number < largest.length ? largest[number] : 0);
  }

  /** Returns a time before which a series, which has rows in this view, has none. */
  long earliestTime(int number) {
    return (long) Chains.TIMES.getOpaque(heads.earliestTimes(), number);
  }

  /** Returns a time after which such a series has no loose row. */
  long latestLooseTime(int number) {
    return (long) Chains.TIMES.getOpaque(heads.latestLooseTimes(), number);
  }

  int meanRowBytes() {
    return meanRowBytes;
  }

  byte[] page(int address) {
    return Arena.page(pages, address);
  }

  int[] fieldsOf(int shape) {
    return RowBatchReader.fieldsOfShape(shapes.text(), shapes.offset(shape));
  }

  /** Returns true if a series has rows here, unless it is plain that none came after a mark. */
  boolean hasRowsAfter(int mark, int number) {
    // Every series begins with a loose row.
    return number < heads.loose().length
        && heads.lastMarks()[number] > mark
        && looseHead(number) != Arena.NONE;
  }

  /** Returns a series' last loose row in this view, if it has one. */
  int looseHead(int number) {
    return withinView((int) Chains.HEADS.getAcquire(heads.loose(), number));
  }

  /** Returns its last block, if it has one. Only that block can have rows after this view. */
  int blockHead(int number) {
    return withinView((int) Chains.HEADS.getAcquire(heads.blocks(), number));
  }

  private int withinView(int head) {
    int address = head;
    while (address > lastAddress) {
      address = Arena.previous(Arena.page(arena.pages(), address), Arena.offset(address));
    }
    return address;
  }
}
