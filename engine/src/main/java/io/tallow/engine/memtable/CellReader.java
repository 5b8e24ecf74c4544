package io.tallow.engine.memtable;

import io.tallow.model.batch.Cells;
import io.tallow.model.batch.FieldKind;
import io.tallow.model.bytes.Bytes;
import io.tallow.model.bytes.TextReader;
import io.tallow.model.scan.Samples;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Decodes the selected fields of memtable rows, whatever shapes they have. */
final class CellReader {
  static final int ABSENT = -1;

  private final MemtableView view;
  private final int[] fields;
  private final FieldKind[] kinds;
  private final @Nullable Layout[] layouts;
  private final TextReader texts = new TextReader();

  /** Where a shape's selected cells and its tail are, counted from the start of a row. */
  private record Layout(int[] fields, int[] cells, int tail) {}

  CellReader(MemtableView view, int[] fields) {
    this.view = view;
    this.fields = fields;
    kinds = new FieldKind[fields.length];
    Arrays.setAll(kinds, field -> FieldKind.of(fields[field]));
    layouts = new Layout[view.shapes.size()];
  }

  /** Appends a row's values to their columns, replacing any that have the same time. */
  void readAll(byte[] page, int row, Samples[] columns) {
    Layout layout = layout(page, row);
    long time = RowArena.time(page, row);
    for (int i = 0; i < layout.fields.length; i++) {
      int field = layout.fields[i];
      put(kinds[field], page, row + layout.cells[i], row + layout.tail, time, columns[field]);
    }
  }

  /** Returns where a row has a field, counted from its start, or {@link #ABSENT}. */
  int find(byte[] page, int row, int field) {
    Layout layout = layout(page, row);
    for (int i = layout.fields.length - 1; i >= 0; i--) {
      if (layout.fields[i] == field) {
        return layout.cells[i];
      }
    }
    return ABSENT;
  }

  /** Appends one field that the row has. */
  void read(byte[] page, int row, int field, Samples into) {
    int tail = row + layout(page, row).tail;
    put(kinds[field], page, row + find(page, row, field), tail, RowArena.time(page, row), into);
  }

  private void put(FieldKind kind, byte[] page, int cell, int tail, long time, Samples column) {
    int index = column.placeFor(time);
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
    IntArrayList selected = new IntArrayList();
    IntArrayList cells = new IntArrayList();
    for (int i = 0; i < shapeFields.length; i++) {
      int field = Arrays.binarySearch(fields, shapeFields[i]);
      if (field >= 0) {
        selected.add(field);
        cells.add(RowArena.CELLS + i * Cells.BYTES);
      }
    }
    int tail = RowArena.CELLS + shapeFields.length * Cells.BYTES;
    return new Layout(selected.toIntArray(), cells.toIntArray(), tail);
  }
}
