package io.tallow.engine.memtable;

import io.tallow.model.batch.Cells;
import io.tallow.model.batch.FieldKind;
import io.tallow.model.bytes.Bytes;
import io.tallow.model.bytes.TextReader;
import io.tallow.model.scan.Samples;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Decodes the selected fields of memtable rows, whatever shapes they have. */
final class CellReader {
  static final int ABSENT = -1;

  private final MemtableView view;
  private final int[] fields;
  private final FieldKind[] kinds;
  private final @Nullable Layout[] layouts;
  private final TextReader texts = new TextReader();

  /**
   * A shape's selected fields, ascending, and where their cells and its tail are, counted from the
   * start of a row.
   */
  private record Layout(int[] fields, int[] cells, int tail) {}

  CellReader(MemtableView view, int[] fields) {
    this.view = view;
    this.fields = fields;
    kinds = new FieldKind[fields.length];
    Arrays.setAll(kinds, field -> FieldKind.of(fields[field]));
    layouts = new Layout[view.shapes.size()];
  }

  /** Appends a row's values to their columns, replacing any that have the same time. */
  void readAll(byte[] page, int row, Samples[] columns, boolean withTexts) {
    Layout layout = layout(page, row);
    long time = RowArena.time(page, row);
    for (int i = 0; i < layout.fields.length; i++) {
      int field = layout.fields[i];
      if (withTexts || kinds[field] != FieldKind.TEXT) {
        put(kinds[field], page, row + layout.cells[i], row + layout.tail, time, columns[field]);
      }
    }
  }

  /** Returns where a row has a field, counted from its start, or {@link #ABSENT}. */
  int find(byte[] page, int row, int field) {
    Layout layout = layout(page, row);
    int found = Arrays.binarySearch(layout.fields, field);
    return found < 0 ? ABSENT : layout.cells[found];
  }

  /** Appends one field that the row has. */
  void read(byte[] page, int row, int field, Samples into) {
    int tail = row + layout(page, row).tail;
    put(kinds[field], page, row + find(page, row, field), tail, RowArena.time(page, row), into);
  }

  /** Appends one field of a range of rows that all have one shape. */
  void readUniform(SeriesRows rows, int from, int to, int field, Samples into) {
    int[] addresses = rows.addresses;
    byte[] firstPage = view.page(addresses[from]);
    int cell = find(firstPage, RowArena.offset(addresses[from]), field);
    int tail = layout(firstPage, RowArena.offset(addresses[from])).tail;
    if (cell == ABSENT) {
      return;
    }
    FieldKind kind = kinds[field];
    int shift = into.size - from;
    into.reserve(shift + to);
    System.arraycopy(rows.times.times, from, into.times, into.size, to - from);
    into.size = shift + to;
    for (int i = from; i < to; i++) {
      int row = RowArena.offset(addresses[i]);
      set(kind, view.page(addresses[i]), row + cell, row + tail, into, shift + i);
    }
  }

  private void put(FieldKind kind, byte[] page, int cell, int tail, long time, Samples column) {
    set(kind, page, cell, tail, column, column.placeFor(time));
  }

  private void set(FieldKind kind, byte[] page, int cell, int tail, Samples column, int index) {
    if (kind == FieldKind.DOUBLE) {
      column.numbers[index] = Cells.doubleBits(page, cell, tail);
    } else if (kind == FieldKind.INTEGER) {
      column.numbers[index] = Cells.integer(page, cell, tail);
    } else {
      int start = Cells.textOffset(page, cell, tail);
      column.texts[index] = texts.read(page, start, Bytes.getInt(page, start - Integer.BYTES));
    }
  }

  private Layout layout(byte[] page, int row) {
    int shape = RowArena.shape(page, row);
    Layout layout = layouts[shape];
    if (layout == null) {
      layout = layoutOf(view.fieldsOf(shape));
      layouts[shape] = layout;
    }
    return layout;
  }

  private Layout layoutOf(int[] shapeFields) {
    NavigableMap<Integer, Integer> cellOfField = new TreeMap<>();
    for (int i = 0; i < shapeFields.length; i++) {
      int field = Arrays.binarySearch(fields, shapeFields[i]);
      if (field >= 0) {
        cellOfField.put(field, RowArena.CELLS + i * Cells.BYTES);
      }
    }
    int tail = RowArena.CELLS + shapeFields.length * Cells.BYTES;
    return new Layout(
        new IntArrayList(cellOfField.keySet()).toIntArray(),
        new IntArrayList(cellOfField.values()).toIntArray(),
        tail);
  }
}
