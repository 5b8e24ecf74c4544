package io.tallow.model.scan;

import io.tallow.model.bytes.HashSlots;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.FewNumericKeys;
import io.tallow.model.expression.Runs;
import io.tallow.model.expression.ValueOrder;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.expression.VectorBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Numbers the distinct rows of some key columns, in order of first appearance. */
public final class KeyTable {
  public static final int ABSENT = -1;
  private static final int BYTES_PER_VALUE = 32;

  private final ValueType[] types;
  private final VectorBuilder[] columns;
  private long[] slots = new long[16];

  private int size;
  private int unhashed;
  private long heapBytes;
  private @Nullable FewNumericKeys few;

  public KeyTable(List<Expression> keys) {
    types = new ValueType[keys.size()];
    Arrays.setAll(types, i -> keys.get(i).type());
    columns = new VectorBuilder[keys.size()];
    Arrays.setAll(columns, i -> new VectorBuilder(keys.get(i).type(), 8));
  }

  public int size() {
    return size;
  }

  long heapBytes() {
    return heapBytes;
  }

  List<Vector> columns() {
    List<Vector> built = new ArrayList<>(columns.length);
    for (VectorBuilder column : columns) {
      built.add(column.build());
    }
    return built;
  }

  /** Returns the number of each of the first rows. It works a column at a time where it can. */
  public int[] numbersOf(Vector[] values, int count) {
    if (unhashed > 0) {
      hashFirstKeys();
    }
    Runs runs = Runs.inColumns(values, count);
    if (runs == null) {
      return hasFewNumericKeys(values, count)
          ? numberFew(values[0], count)
          : numberEach(values, count);
    }
    int[] firstRows = runs.firstRows();
    Vector[] firsts = new Vector[values.length];
    Arrays.setAll(firsts, i -> values[i].take(firstRows));
    return runs.spread(numberEach(firsts, firstRows.length));
  }

  /** A table that is still empty may be used only once. */
  private boolean hasFewNumericKeys(Vector[] values, int count) {
    return values.length == 1
        && !(values[0] instanceof Vector.Texts)
        && count >= FewNumericKeys.FEWEST_ROWS
        && size > 0
        && size <= FewNumericKeys.MOST_KEYS;
  }

  private int[] numberFew(Vector values, int count) {
    few = few == null ? new FewNumericKeys() : few;
    return few.numbersOf(values, count, missed -> numberEach(new Vector[] {missed}, missed.size()));
  }

  private int[] numberEach(Vector[] values, int count) {
    int[] hashes = hashesOf(values, count);
    Batch batch = new Batch(values, count);
    int[] numbers = batch.plainlyKnown(hashes);
    for (int row = 0; row < count; row++) {
      if (numbers[row] == ABSENT) {
        numbers[row] = batch.numberOf(row, hashes[row]);
      }
    }
    batch.keepNewKeys();
    return numbers;
  }

  /** Fills an empty table, and returns the ascending rows of each of its keys. */
  List<List<Integer>> rowsOfEachKey(List<Vector> values, int count) {
    int[] numbers = numbersOf(values.toArray(Vector[]::new), count);
    List<List<Integer>> rows = new ArrayList<>();
    for (int row = 0; row < count; row++) {
      if (numbers[row] == rows.size()) {
        rows.add(new ArrayList<>());
      }
      rows.get(numbers[row]).add(row);
    }
    return rows;
  }

  /** Like {@link #numbersOf}, but adds no key: a new one is {@link #ABSENT}. */
  public int[] find(Vector[] values, int count) {
    int[] numbers = hashesOf(values, count);
    Batch batch = new Batch(values, 0);
    for (int row = 0; row < count; row++) {
      numbers[row] = (int) slots[batch.slotOf(row, numbers[row])] - 1;
    }
    return numbers;
  }

  /**
   * Fills an empty table with rows that are known to differ, and whose texts are held elsewhere.
   */
  void startWith(Vector[] values, int count) {
    for (int i = 0; i < columns.length; i++) {
      columns[i].addAll(values[i]);
    }
    size = count;
    unhashed = count;
    heapBytes = (long) count * columns.length * BYTES_PER_VALUE;
  }

  private void hashFirstKeys() {
    expect(unhashed);
    int[] hashes = hashesOf(columns().toArray(Vector[]::new), unhashed);
    for (int key = 0; key < unhashed; key++) {
      HashSlots.insert(slots, (long) hashes[key] << 32 | (key + 1));
    }
    unhashed = 0;
  }

  private int[] hashesOf(Vector[] values, int count) {
    int[] hashes = new int[count];
    for (int i = 0; i < values.length; i++) {
      mixIn(types[i], values[i], hashes);
    }
    return hashes;
  }

  /** Makes room for this many keys, to save growing step by step. */
  void expect(int keyCount) {
    slots = HashSlots.withRoomFor(keyCount, slots);
  }

  /** Rows being numbered. A new key stays in its row until all are done. */
  private final class Batch {
    private final Vector[] values;
    private final Vector[] known = new Vector[columns.length];
    private final int knownCount = size;
    private final int[] newRows;

    Batch(Vector[] values, int count) {
      this.values = values;
      newRows = new int[count];
      Arrays.setAll(known, i -> columns[i].build());
    }

    /**
     * The numbers of most rows whose keys are known already. It goes a column at a time, so that no
     * row waits for the cache misses of the one before.
     */
    int[] plainlyKnown(int[] hashes) {
      int[] numbers = new int[hashes.length];
      int mask = slots.length - 1;
      for (int row = 0; row < numbers.length; row++) {
        int index = hashes[row] & mask;
        while (slots[index] != 0 && (int) (slots[index] >>> 32) != hashes[row]) {
          index = (index + 1) & mask;
        }
        numbers[row] = (int) slots[index] - 1;
      }
      for (int i = 0; i < known.length; i++) {
        forgetUnequal(known[i], values[i], numbers);
      }
      return numbers;
    }

    /** The slot that holds the row's key, or the empty one where it belongs. */
    int slotOf(int row, int hash) {
      int mask = slots.length - 1;
      int index = hash & mask;
      for (long slot = slots[index]; slot != 0; slot = slots[index]) {
        if ((int) (slot >>> 32) == hash && holds((int) slot - 1, row)) {
          break;
        }
        index = (index + 1) & mask;
      }
      return index;
    }

    int numberOf(int row, int hash) {
      int index = slotOf(row, hash);
      if (slots[index] != 0) {
        return (int) slots[index] - 1;
      }
      newRows[size - knownCount] = row;
      slots[index] = (long) hash << 32 | ++size;
      expect(size);
      return size - 1;
    }

    private boolean holds(int number, int row) {
      Vector[] keys = number < knownCount ? known : values;
      int place = number < knownCount ? number : newRows[number - knownCount];
      for (int i = 0; i < keys.length; i++) {
        if (!isSame(types[i], keys[i], place, values[i], row)) {
          return false;
        }
      }
      return true;
    }

    void keepNewKeys() {
      int count = size - knownCount;
      for (int i = 0; i < columns.length && count > 0; i++) {
        Vector added =
            count == values[i].size() ? values[i] : values[i].take(Arrays.copyOf(newRows, count));
        columns[i].addAll(added);
        heapBytes += (long) count * BYTES_PER_VALUE + characters(added);
      }
    }
  }

  /** It may also forget values that are equal in another spelling, and nulls. */
  private static void forgetUnequal(Vector keys, Vector values, int[] numbers) {
    switch (keys) {
      case Vector.Longs(long[] known, _, _) -> {
        long[] given = ((Vector.Longs) values).values();
        for (int row = 0; row < numbers.length; row++) {
          numbers[row] |= numbers[row] == ABSENT || known[numbers[row]] != given[row] ? ABSENT : 0;
        }
      }
      case Vector.Doubles(double[] known, _, _) -> {
        double[] given = ((Vector.Doubles) values).values();
        for (int row = 0; row < numbers.length; row++) {
          numbers[row] |= numbers[row] == ABSENT || known[numbers[row]] != given[row] ? ABSENT : 0;
        }
      }
      case Vector.Texts(var known, _) -> {
        var given = ((Vector.Texts) values).values();
        for (int row = 0; row < numbers.length; row++) {
          numbers[row] |=
              numbers[row] == ABSENT || !Objects.equals(known[numbers[row]], given[row])
                  ? ABSENT
                  : 0;
        }
        return;
      }
    }
    if (keys.nulls() != null || values.nulls() != null) {
      for (int row = 0; row < numbers.length; row++) {
        numbers[row] |=
            numbers[row] == ABSENT || keys.isNull(numbers[row]) != values.isNull(row) ? ABSENT : 0;
      }
    }
  }

  private static boolean isSame(
      ValueType type, Vector one, int oneRow, Vector other, int otherRow) {
    return switch (one) {
      case Vector.Texts texts ->
          Objects.equals(texts.values()[oneRow], ((Vector.Texts) other).values()[otherRow])
              || (type.isPacked()
                  && !one.isNull(oneRow)
                  && !other.isNull(otherRow)
                  && ValueOrder.compare(type, one, oneRow, other, otherRow) == 0);
      case Vector.Longs longs ->
          longs.isNull(oneRow) == other.isNull(otherRow)
              && (longs.isNull(oneRow)
                  || longs.values()[oneRow] == ((Vector.Longs) other).values()[otherRow]);
      case Vector.Doubles doubles ->
          doubles.isNull(oneRow) == other.isNull(otherRow)
              && (doubles.isNull(oneRow)
                  || ValueOrder.compare(ValueType.DOUBLE, one, oneRow, other, otherRow) == 0);
    };
  }

  private static long characters(Vector column) {
    long characters = 0;
    for (int row = 0; column instanceof Vector.Texts texts && row < texts.size(); row++) {
      characters += texts.isNull(row) ? 0 : texts.get(row).length();
    }
    return characters;
  }

  private static void mixIn(ValueType type, Vector column, int[] hashes) {
    switch (column) {
      case Vector.Longs longs -> {
        for (int row = 0; row < hashes.length; row++) {
          hashes[row] = mix(hashes[row], longs.isNull(row) ? 1 : longs.values()[row]);
        }
      }
      case Vector.Doubles doubles -> {
        for (int row = 0; row < hashes.length; row++) {
          // Both zeros are one group, and so are all NaNs.
          long bits = doubles.isNull(row) ? 1 : ValueOrder.rank(doubles.values()[row]);
          hashes[row] = mix(hashes[row], bits);
        }
      }
      case Vector.Texts texts when type.isPacked() -> {
        for (int row = 0; row < hashes.length; row++) {
          int hash = texts.isNull(row) ? 1 : ValueOrder.identity(type, texts.get(row)).hashCode();
          hashes[row] = mix(hashes[row], hash);
        }
      }
      case Vector.Texts texts -> {
        for (int row = 0; row < hashes.length; row++) {
          hashes[row] = mix(hashes[row], texts.isNull(row) ? 1 : texts.get(row).hashCode());
        }
      }
    }
  }

  private static int mix(int hash, long bits) {
    return (int) HashSlots.mix(hash + bits);
  }
}
