package io.tallow.sql.run;

import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.memory.Scratch;
import io.tallow.sql.api.Page;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The form of a page in a spill file. Only the process that wrote it reads it, so it has no
 * version.
 */
final class PageBytes {
  private static final int NULL = -1;

  /** Sorted rows mostly repeat the tags of the row before. */
  private static final int REPEATED = -2;

  private PageBytes() {}

  static ByteBuffer encode(Page page) {
    int size = page.size();
    long length = 0;
    for (Vector column : page.columns()) {
      length +=
          column instanceof Vector.Texts texts ? lengthOf(texts) : 1 + (Long.BYTES + 1L) * size;
    }
    Scratch.charge(length);
    ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(length)).order(ByteOrder.nativeOrder());
    for (Vector column : page.columns()) {
      switch (column) {
        case Vector.Texts texts -> put(bytes, texts);
        case Vector.Longs longs ->
            numbers(putNulls(bytes, longs), size).asLongBuffer().put(longs.values(), 0, size);
        case Vector.Doubles doubles ->
            numbers(putNulls(bytes, doubles), size).asDoubleBuffer().put(doubles.values(), 0, size);
      }
    }
    return bytes.flip();
  }

  static Page decode(ByteBuffer encoded, List<ValueType> types, int size) {
    ByteBuffer bytes = encoded.order(ByteOrder.nativeOrder());
    List<Vector> columns = new ArrayList<>(types.size());
    for (ValueType type : types) {
      columns.add(
          switch (type.storage()) {
            case TEXTS -> texts(bytes, size);
            case LONGS -> {
              boolean[] nulls = nulls(bytes, size);
              long[] values = new long[size];
              numbers(bytes, size).asLongBuffer().get(values);
              yield new Vector.Longs(values, nulls, size);
            }
            case DOUBLES -> {
              boolean[] nulls = nulls(bytes, size);
              double[] values = new double[size];
              numbers(bytes, size).asDoubleBuffer().get(values);
              yield new Vector.Doubles(values, nulls, size);
            }
          });
    }
    return new Page(columns, size, false);
  }

  /** Steps over the room for so many numbers, and returns it. */
  private static ByteBuffer numbers(ByteBuffer bytes, int count) {
    return skip(bytes, count * Long.BYTES);
  }

  private static ByteBuffer skip(ByteBuffer bytes, int length) {
    int start = bytes.position();
    return bytes.position(start + length).slice(start, length).order(bytes.order());
  }

  private static ByteBuffer putNulls(ByteBuffer bytes, Vector column) {
    boolean[] nulls = column.nulls();
    bytes.put((byte) (nulls == null ? 0 : 1));
    for (int row = 0; nulls != null && row < column.size(); row++) {
      bytes.put((byte) (nulls[row] ? 1 : 0));
    }
    return bytes;
  }

  private static boolean @Nullable [] nulls(ByteBuffer bytes, int size) {
    boolean[] nulls = bytes.get() == 0 ? null : new boolean[size];
    for (int row = 0; nulls != null && row < size; row++) {
      nulls[row] = bytes.get() != 0;
    }
    return nulls;
  }

  private static int headOf(Vector.Texts texts, int row) {
    String text = texts.values()[row];
    return text == null
        ? NULL
        : row > 0 && text.equals(texts.values()[row - 1]) ? REPEATED : text.length();
  }

  private static long lengthOf(Vector.Texts texts) {
    long length = 0;
    for (int row = 0; row < texts.size(); row++) {
      length += Integer.BYTES + (long) Character.BYTES * Math.max(0, headOf(texts, row));
    }
    return length;
  }

  /** Writes characters as they are, since a packed value need not be valid Unicode. */
  private static void put(ByteBuffer bytes, Vector.Texts texts) {
    for (int row = 0; row < texts.size(); row++) {
      int head = headOf(texts, row);
      bytes.putInt(head);
      if (head > 0) {
        skip(bytes, head * Character.BYTES).asCharBuffer().put(texts.get(row));
      }
    }
  }

  private static Vector texts(ByteBuffer bytes, int size) {
    @Nullable String[] values = new String[size];
    for (int row = 0; row < size; row++) {
      int head = bytes.getInt();
      values[row] =
          switch (head) {
            case NULL -> null;
            case REPEATED -> values[row - 1];
            default -> skip(bytes, head * Character.BYTES).asCharBuffer().toString();
          };
    }
    return new Vector.Texts(values, size);
  }
}
