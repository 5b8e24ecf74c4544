package io.tallow.model.scan;

import io.tallow.model.bytes.HashSlots;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.ValueOrder;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.expression.VectorBuilder;
import java.util.ArrayList;
import java.util.List;

/** Numbers the distinct rows of some key columns, in order of first appearance. */
final class KeyTable {
  private static final int BYTES_PER_VALUE = 32;

  private final ValueType[] types;
  private final VectorBuilder[] columns;
  private long[] slots = new long[16];

  private int size;
  private long heapBytes;

  KeyTable(List<Expression> keys) {
    types = new ValueType[keys.size()];
    columns = new VectorBuilder[keys.size()];
    for (int i = 0; i < types.length; i++) {
      types[i] = keys.get(i).type();
      columns[i] = new VectorBuilder(types[i], 8);
    }
  }

  int size() {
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

  void expect(int keyCount) {
    slots = HashSlots.withRoomFor(keyCount, slots);
    for (int i = 0; i < columns.length && size == 0; i++) {
      columns[i] = new VectorBuilder(types[i], keyCount);
    }
  }

  int numberOf(Vector[] values, int row) {
    int hash = hash(values, row);
    int mask = slots.length - 1;
    int index = hash & mask;
    for (long slot = slots[index]; slot != 0; slot = slots[index]) {
      if ((int) (slot >>> 32) == hash && holds((int) slot - 1, values, row)) {
        return (int) slot - 1;
      }
      index = (index + 1) & mask;
    }
    for (int i = 0; i < columns.length; i++) {
      columns[i].add(values[i], row);
      heapBytes +=
          values[i] instanceof Vector.Texts texts && !texts.isNull(row)
              ? BYTES_PER_VALUE + texts.get(row).length()
              : BYTES_PER_VALUE;
    }
    slots[index] = (long) hash << 32 | ++size;
    slots = HashSlots.withRoomFor(size, slots);
    return size - 1;
  }

  private boolean holds(int number, Vector[] values, int row) {
    for (int i = 0; i < columns.length; i++) {
      Vector known = columns[i].build();
      boolean isNull = values[i].isNull(row);
      if (isNull != known.isNull(number)
          || (!isNull && ValueOrder.compare(types[i], known, number, values[i], row) != 0)) {
        return false;
      }
    }
    return true;
  }

  private static int hash(Vector[] values, int row) {
    long hash = 0;
    for (Vector column : values) {
      hash = HashSlots.mix(hash + (column.isNull(row) ? 1 : bits(column, row)));
    }
    return (int) hash;
  }

  private static long bits(Vector column, int row) {
    return switch (column) {
      case Vector.Longs longs -> longs.values()[row];
      // Both zeros are one group, and so are all NaNs.
      case Vector.Doubles doubles -> Double.doubleToLongBits(doubles.values()[row] + 0.0);
      case Vector.Texts texts -> texts.get(row).hashCode();
    };
  }
}
