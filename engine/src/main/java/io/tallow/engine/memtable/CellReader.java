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

  /** A shape's selected fields, ascending, which word of a row each is, and its tail's first. */
  record Layout(int[] fields, int[] words, int tail) {}

  CellReader(MemtableView view, int[] fields) {
    this.view = view;
    this.fields = fields;
    kinds = new FieldKind[fields.length];
    Arrays.setAll(kinds, field -> FieldKind.of(fields[field]));
    layouts = new Layout[view.shapes.size()];
  }

  /** Returns which word of a shape's rows is a field's cell, or {@link #ABSENT}. */
  int find(int shape, int field) {
    Layout layout = layout(shape);
    int found =
        layout.fields.length == fields.length ? field : Arrays.binarySearch(layout.fields, field);
    return found < 0 ? ABSENT : layout.words[found];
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
    int word = ABSENT;
    int tail = 0;
    int end = start;
    for (int run = runs.runOf(from), row = from; row < to; row = runs.starts[++run]) {
      if (runs.shapes[run] != shape) {
        shape = runs.shapes[run];
        word = find(shape, field);
        tail = layout(shape).tail;
      }
      if (word != ABSENT) {
        int count = Math.min(to, runs.starts[run + 1]) - row;
        if (!runs.isUniform()) {
          end = putTimes(runs, row, count, into, start, end);
        }
        int cells = runs.cells[run] + (row - runs.starts[run]) * Cells.BYTES;
        byte[] page = view.page(runs.addresses[run]);
        if (kind == null) {
          copyCells(page, cells + word * runs.strides[run], count, into.numbers, end);
        } else {
          decode(kind, page, cells, runs.strides[run], word, tail, count, into, end);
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
      int cells = runs.cells[run] + (row - runs.starts[run]) * Cells.BYTES;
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
              cells,
              runs.strides[run],
              layout.words[i],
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
  void readOne(byte[] page, int cells, int stride, int shape, long time, int field, Samples into) {
    int word = find(shape, field);
    decode(
        kinds[field], page, cells, stride, word, layout(shape).tail, 1, into, into.placeFor(time));
  }

  private static void copyCells(byte[] page, int column, int count, long[] into, int at) {
    for (int i = 0; i < count; i++) {
      into[at + i] = Bytes.getInt(page, column + i * Cells.BYTES);
    }
  }

  /** Decodes one word of so many neighbouring rows, whose first begins at {@code cells}. */
  private void decode(
      FieldKind kind,
      byte[] page,
      int cells,
      int stride,
      int word,
      int tail,
      int count,
      Samples into,
      int at) {
    int column = cells + word * stride;
    int tails = cells + tail * stride;
    long[] numbers = into.numbers;
    if (kind == FieldKind.TEXT) {
      for (int i = 0; i < count; i++) {
        int cell = Bytes.getInt(page, column + i * Cells.BYTES);
        into.texts[at + i] = text(page, tails + i * Cells.BYTES, stride, Cells.tailOffset(cell));
      }
      return;
    }
    boolean isDouble = kind == FieldKind.DOUBLE;
    for (int i = 0; i < count; i++) {
      int cell = Bytes.getInt(page, column + i * Cells.BYTES);
      numbers[at + i] =
          Cells.isInTail(cell)
              ? longAt(page, tails + i * Cells.BYTES, stride, Cells.tailOffset(cell))
              : isDouble ? Cells.doubleBits(cell) : Cells.mantissa(cell);
    }
  }

  private String text(byte[] page, int tail, int stride, int offset) {
    int length = intAt(page, tail, stride, offset);
    int start = offset + Integer.BYTES;
    return stride == Cells.BYTES
        ? texts.read(page, tail + start, length)
        : texts.read(Block.gather(page, tail, stride, start, length), 0, length);
  }

  private static long longAt(byte[] page, int tail, int stride, int offset) {
    long low = Integer.toUnsignedLong(intAt(page, tail, stride, offset));
    return low | (long) intAt(page, tail, stride, offset + Integer.BYTES) << Integer.SIZE;
  }

  /** What follows a text in a tail may straddle two words. */
  private static int intAt(byte[] page, int tail, int stride, int offset) {
    int first = tail + (offset >> 2) * stride;
    int shift = (offset & 3) * Byte.SIZE;
    int low = Bytes.getInt(page, first);
    return shift == 0 ? low : low >>> shift | Bytes.getInt(page, first + stride) << -shift;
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
    NavigableMap<Integer, Integer> wordOfField = new TreeMap<>();
    for (int i = 0; i < shapeFields.length; i++) {
      int field = Arrays.binarySearch(fields, shapeFields[i]);
      if (field >= 0) {
        wordOfField.put(field, i);
      }
    }
    return new Layout(
        new IntArrayList(wordOfField.keySet()).toIntArray(),
        new IntArrayList(wordOfField.values()).toIntArray(),
        shapeFields.length);
  }
}
