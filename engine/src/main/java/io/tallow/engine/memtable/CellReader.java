package io.tallow.engine.memtable;

import io.tallow.model.batch.Cells;
import io.tallow.model.batch.FieldKind;
import io.tallow.model.bytes.Bytes;
import io.tallow.model.bytes.TextReader;
import io.tallow.model.scan.Samples;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Decodes the selected fields of memtable rows, whatever shapes they have. */
final class CellReader {
  static final int ABSENT = -1;

  /** Each row can have a shape of its own, whose layout is larger than the row. */
  private static final long MOST_LAYOUT_BYTES = 1 << 20;

  private static final long CHARGED_AT_ONCE = 16 << 10;
  private static final long BYTES_PER_LAYOUT = 80;

  private final MemtableView view;
  private final int[] fields;
  private final FieldKind[] kinds;
  private final LongConsumer charge;
  private final Int2ObjectMap<Layout> layouts = new Int2ObjectOpenHashMap<>(0);
  private final TextReader texts = new TextReader();
  private int lastShape = ABSENT;
  private Layout lastLayout = new Layout(new int[0], new int[0], 0);
  private long layoutBytes;
  private long chargedBytes = CHARGED_AT_ONCE;

  /** A shape's selected fields, ascending, and where their cells and its tail are in a row. */
  record Layout(int[] fields, int[] cells, int tail) {}

  CellReader(MemtableView view, int[] fields, LongConsumer charge) {
    this.charge = charge;
    this.view = view;
    this.fields = fields;
    kinds = new FieldKind[fields.length];
    Arrays.setAll(kinds, field -> FieldKind.of(fields[field]));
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

  /** Adds the fields that a range of rows have. */
  void collectFields(Runs runs, int from, int to, BitSet into) {
    int shape = ABSENT;
    for (int run = runs.runOf(from); from < to && runs.starts[run] < to; run++) {
      if (runs.shapes[run] != shape) {
        shape = runs.shapes[run];
        for (int field : layout(shape).fields) {
          into.set(field);
        }
      }
    }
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
    if (shape != lastShape) {
      Layout known = layouts.get(shape);
      lastLayout = known != null ? known : keepLayoutOf(shape);
      lastShape = shape;
    }
    return lastLayout;
  }

  boolean hasRoomForLayouts() {
    return layoutBytes < MOST_LAYOUT_BYTES;
  }

  void makeRoomForLayouts() {
    forgetLayoutsPast(MOST_LAYOUT_BYTES / 2);
  }

  private void forgetLayoutsPast(long bytes) {
    if (layoutBytes > bytes) {
      layouts.clear();
      layoutBytes = 0;
    }
  }

  private Layout keepLayoutOf(int shape) {
    forgetLayoutsPast(2 * MOST_LAYOUT_BYTES);
    Layout layout = layoutOf(view.fieldsOf(shape));
    layoutBytes += BYTES_PER_LAYOUT + 2L * Integer.BYTES * layout.fields.length;
    if (layoutBytes > chargedBytes) {
      long more = layoutBytes - chargedBytes + CHARGED_AT_ONCE;
      charge.accept(more);
      chargedBytes += more;
    }
    layouts.put(shape, layout);
    return layout;
  }

  private Layout layoutOf(int[] shapeFields) {
    // A selected field is in the high half, and its cell in the low.
    long[] found = new long[shapeFields.length];
    int count = 0;
    for (int i = 0; i < shapeFields.length; i++) {
      int field = Arrays.binarySearch(fields, shapeFields[i]);
      if (field >= 0) {
        found[count++] = (long) field << Integer.SIZE | (long) i * Cells.BYTES;
      }
    }
    Arrays.sort(found, 0, count);
    var layout = new Layout(new int[count], new int[count], shapeFields.length * Cells.BYTES);
    Arrays.setAll(layout.fields, i -> (int) (found[i] >>> Integer.SIZE));
    Arrays.setAll(layout.cells, i -> (int) found[i]);
    return layout;
  }
}
