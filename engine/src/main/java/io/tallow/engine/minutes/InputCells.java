package io.tallow.engine.minutes;

import io.tallow.model.batch.Cells;
import io.tallow.model.batch.RowBatchReader;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;

/** Numbers the fields that a window's measures read, and finds them in the rows of batches. */
final class InputCells {
  static final int ABSENT = -1;

  private final Int2IntMap numbers = new Int2IntOpenHashMap();
  private byte[] lastShape = {};
  private int[] lastOffsets = {};

  int numberOf(int field) {
    numbers.putIfAbsent(field, numbers.size());
    return numbers.get(field);
  }

  /** Returns where each field lies among the cells of a row, or {@link #ABSENT}. */
  int[] offsetsIn(byte[] batch, RowBatchReader row) {
    int from = row.shapeOffset();
    int to = from + row.shapeLength();
    if (lastOffsets.length < numbers.size()
        || !Arrays.equals(lastShape, 0, lastShape.length, batch, from, to)) {
      lastShape = Arrays.copyOfRange(batch, from, to);
      lastOffsets = new int[numbers.size()];
      Arrays.fill(lastOffsets, ABSENT);
      int[] fields = RowBatchReader.fieldsOfShape(batch, from);
      for (int cell = 0; cell < fields.length; cell++) {
        if (numbers.containsKey(fields[cell])) {
          lastOffsets[numbers.get(fields[cell])] = cell * Cells.BYTES;
        }
      }
    }
    return lastOffsets;
  }
}
