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

  /** A shape's selected fields, ascending, and where their cells and its tail are in a row. */
  record Layout(int[] fields, int[] cells, int tail) {}

  CellReader(MemtableView view, int[] fields) {
    this.view = view;
    this.fields = fields;
    kinds = new FieldKind[fields.length];
    Arrays.setAll(kinds, field -> FieldKind.of(fields[field]));
    layouts = new Layout[view.shapes.size()];
  }

  /** Returns where a shape's rows have a field's cell, or {@link #ABSENT}. */
  int find(int shape, int field) {
    Layout layout = layout(shape);
    int found =
        layout.fields.length == fields.length ? field : Arrays.binarySearch(layout.fields, field);
    return found < 0 ? ABSENT : layout.cells[found];
  }

  /** Appends one field of a range of rows. */
  void read(Runs runs, int from, int to, int field, Samples into) {
    read(runs, from, to, field, kinds[field], into);
  }

  /** Appends the cells themselves, which say nothing of what lies in a tail. */
  void readCells(Runs runs, int from, int to, int field, Samples into) {
    read(runs, from, to, field, null, into);
  }

  private void read(
      Runs runs, int from, int to, int field, @Nullable FieldKind kind, Samples into) {
    int start = into.size;
    into.reserve(start + to - from);
    int shape = ABSENT;
    int cell = ABSENT;
    int tail = 0;
    int end = start;
    for (int run = runs.runOf(from), row = from; row < to; row = runs.starts[++run]) {
      if (runs.shapes[run] != shape) {
        shape = runs.shapes[run];
        cell = find(shape, field);
        tail = layout(shape).tail;
      }
      if (cell != ABSENT) {
        int count = Math.min(to, runs.starts[run + 1]) - row;
        if (!runs.isUniform()) {
          end = putTimes(runs, row, count, into, start, end);
        }
        int first = runs.cells[run] + (row - runs.starts[run]) * runs.strides[run];
        byte[] page = view.page(runs.addresses[run]);
        if (kind == null) {
          copyCells(page, first + cell, runs.strides[run], count, into.numbers, end);
        } else {
          decode(kind, page, first, runs.strides[run], cell, tail, count, into, end);
        }
        end += count;
      }
    }
    if (runs.isUniform() && end > start) {
      System.arraycopy(runs.times.times, from, into.times, start, end - start);
    }
    into.size = end;
  }

  /** Appends the values of a range of rows to their columns, run by run. */
  void readAll(Runs runs, int from, int to, Samples[] columns, boolean withTexts) {
    for (int run = runs.runOf(from), row = from; row < to; row = runs.starts[++run]) {
      Layout layout = layout(runs.shapes[run]);
      int count = Math.min(to, runs.starts[run + 1]) - row;
      int first = runs.cells[run] + (row - runs.starts[run]) * runs.strides[run];
      byte[] page = view.page(runs.addresses[run]);
      for (int i = 0; i < layout.fields.length; i++) {
        FieldKind kind = kinds[layout.fields[i]];
        if (withTexts || kind != FieldKind.TEXT) {
          Samples column = columns[layout.fields[i]];
          column.reserve(column.size + count);
          int at = putTimes(runs, row, count, column, 0, column.size);
          decode(
              kind,
              page,
              first,
              runs.strides[run],
              layout.cells[i],
              layout.tail,
              count,
              column,
              at);
          column.size = at + count;
        }
      }
    }
  }

  /**
   * Puts some rows' times after the samples from {@code start} to {@code end}, or over the last of
   * those if the first row replaces it. Returns where.
   */
  private static int putTimes(Runs runs, int row, int count, Samples into, int start, int end) {
    long[] times = runs.times.times;
    int at = end > start && into.times[end - 1] == times[row] ? end - 1 : end;
    if (count == 1) {
      into.times[at] = times[row];
    } else {
      System.arraycopy(times, row, into.times, at, count);
    }
    return at;
  }

  /** Appends one field that a row has. */
  void readOne(byte[] page, int first, int shape, long time, int field, Samples into) {
    int cell = find(shape, field);
    decode(kinds[field], page, first, 0, cell, layout(shape).tail, 1, into, into.placeFor(time));
  }

  private static void copyCells(
      byte[] page, int first, int stride, int count, long[] into, int at) {
    for (int i = 0, cell = first; i < count; i++, cell += stride) {
      into[at + i] = Bytes.getInt(page, cell);
    }
  }

  /** Decodes one cell of so many rows, which begin at {@code first} and lie a stride apart. */
  private void decode(
      FieldKind kind,
      byte[] page,
      int first,
      int stride,
      int cell,
      int tail,
      int count,
      Samples into,
      int at) {
    long[] numbers = into.numbers;
    for (int i = at, row = first; i < at + count; i++, row += stride) {
      if (kind == FieldKind.DOUBLE) {
        numbers[i] = Cells.doubleBits(page, row + cell, row + tail);
      } else if (kind == FieldKind.INTEGER) {
        numbers[i] = Cells.integer(page, row + cell, row + tail);
      } else {
        int start = Cells.textOffset(page, row + cell, row + tail);
        into.texts[i] = texts.read(page, start, Bytes.getInt(page, start - Integer.BYTES));
      }
    }
  }

  Layout layout(int shape) {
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
        cellOfField.put(field, i * Cells.BYTES);
      }
    }
    return new Layout(
        new IntArrayList(cellOfField.keySet()).toIntArray(),
        new IntArrayList(cellOfField.values()).toIntArray(),
        shapeFields.length * Cells.BYTES);
  }
}
