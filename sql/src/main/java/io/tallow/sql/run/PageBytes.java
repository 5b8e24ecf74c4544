package io.tallow.sql.run;

import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.memory.Scratch;
import io.tallow.sql.api.Page;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The form of a page in a spill file. Only the process that wrote it reads it, so it has no
 * version.
 */
final class PageBytes {
  private static final int NULL = -1;

  /** A text column is its distinct texts, and then the number of each row's. Tags have few. */
  private static final class Dictionary {
    final List<String> texts = new ArrayList<>();
    final int[] numbers;
    long bytes;

    Dictionary(Vector.Texts column) {
      numbers = new int[column.size()];
      bytes = Integer.BYTES * (1L + numbers.length);
      var known = new Object2IntOpenHashMap<String>();
      known.defaultReturnValue(NULL);
      for (int row = 0; row < numbers.length; row++) {
        String text = column.values()[row];
        numbers[row] = text == null ? NULL : known.putIfAbsent(text, texts.size());
        if (text != null && numbers[row] == NULL) {
          numbers[row] = texts.size();
          texts.add(text);
          bytes += Integer.BYTES + (long) Character.BYTES * text.length();
        }
      }
    }

    /** Writes characters as they are, since a packed value need not be valid Unicode. */
    void writeTo(ByteBuffer out) {
      out.putInt(texts.size());
      for (String text : texts) {
        skip(out.putInt(text.length()), text.length() * Character.BYTES).asCharBuffer().put(text);
      }
      skip(out, numbers.length * Integer.BYTES).asIntBuffer().put(numbers);
    }
  }

  private PageBytes() {}

  static ByteBuffer encode(Page page) {
    int size = page.size();
    long length = 0;
    Deque<Dictionary> dictionaries = new ArrayDeque<>();
    for (Vector column : page.columns()) {
      if (column instanceof Vector.Texts texts) {
        dictionaries.add(new Dictionary(texts));
        length += dictionaries.getLast().bytes;
      } else {
        length += 1 + (Long.BYTES + 1L) * size;
      }
    }
    Scratch.charge(length);
    ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(length)).order(ByteOrder.nativeOrder());
    for (Vector column : page.columns()) {
      switch (column) {
        case Vector.Texts _ -> dictionaries.removeFirst().writeTo(bytes);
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

  private static Vector texts(ByteBuffer bytes, int size) {
    String[] distinct = new String[bytes.getInt()];
    Arrays.setAll(
        distinct, _ -> skip(bytes, bytes.getInt() * Character.BYTES).asCharBuffer().toString());
    @Nullable String[] values = new String[size];
    for (int row = 0; row < size; row++) {
      int number = bytes.getInt();
      values[row] = number == NULL ? null : distinct[number];
    }
    return new Vector.Texts(values, size);
  }
}
