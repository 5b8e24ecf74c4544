package io.tallow.engine.memtable;

import io.tallow.engine.series.Extent;
import io.tallow.engine.series.Selection;
import io.tallow.engine.series.SeriesSource;
import io.tallow.model.batch.RowBatchReader;
import io.tallow.model.bytes.ByteInterner;
import java.util.BitSet;

/** A memtable's rows as of one moment. It shares the memtable's arrays, which only grow. */
public final class MemtableView {

  final ByteInterner.Strings tagSets;
  final ByteInterner.Strings shapes;

  private final RowArena arena;
  private final byte[][] pages;
  private final int lastAddress;
  private final int[] heads;
  private final SeriesDictionary.View series;
  private final Extent extent;

  MemtableView(
      RowArena arena,
      int lastAddress,
      int[] heads,
      SeriesDictionary.View series,
      ByteInterner.Strings shapes,
      Extent extent) {
    this.arena = arena;
    this.pages = arena.pages();
    this.lastAddress = lastAddress;
    this.heads = heads;
    this.series = series;
    this.tagSets = series.tagSets();
    this.shapes = shapes;
    this.extent = extent;
  }

  public Extent extent() {
    return extent;
  }

  public SeriesSource open(Selection selection) {
    return new MemtableCursor(this, series.order(), selection);
  }

  /** Adds the code of every field that some row has. */
  public void collectFields(BitSet fields) {
    for (int shape = 0; shape < shapes.size(); shape++) {
      for (int field : fieldsOf(shape)) {
        fields.set(field);
      }
    }
  }

  byte[] page(int address) {
    return RowArena.page(pages, address);
  }

  int[] fieldsOf(int shape) {
    return RowBatchReader.fieldsOfShape(shapes.text(), shapes.offset(shape));
  }

  /**
   * Returns a series' last row in this view, if it has one, stepping back over any that came later.
   */
  int head(int number) {
    int address =
        number < heads.length ? (int) Memtable.HEADS.getAcquire(heads, number) : RowArena.NONE;
    while (address > lastAddress) {
      address = RowArena.previous(RowArena.page(arena.pages(), address), RowArena.offset(address));
    }
    return address;
  }
}
