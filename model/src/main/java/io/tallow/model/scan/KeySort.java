package io.tallow.model.scan;

import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.Runs;
import io.tallow.model.expression.ValueOrder;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.memory.Scratch;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A stable sort by one key. Tags and time buckets repeat heavily, so it orders only the distinct
 * values, and then places the rows by counting.
 */
record KeySort(Vector column, ValueType type, ScanPlan.RowOrder key) {
  private static final int ABSENT = -1;
  private static final int MOST_EXPECTED_VALUES = 4096;

  /** It is odd, so that the sums of neighbours meet it too. */
  private static final int ROWS_BETWEEN_CHECKS = 255;

  static KeySort of(Rows rows, ScanPlan.RowOrder key) {
    return new KeySort(Evaluator.evaluate(key.key(), rows), key.key().type(), key);
  }

  /** For each row, a long that never orders two rows the wrong way round. Texts share one. */
  long[] ranks() {
    long[] ranks = new long[column.size()];
    long flip = key.descending() ? -1 : 0;
    if (column instanceof Vector.Longs(long[] longs, _, _)) {
      flip ^= type == ValueType.UNSIGNED ? Long.MIN_VALUE : 0;
      for (int row = 0; row < ranks.length; row++) {
        ranks[row] = longs[row] ^ flip;
      }
    } else if (column instanceof Vector.Doubles(double[] doubles, _, _)) {
      for (int row = 0; row < ranks.length; row++) {
        ranks[row] = ValueOrder.rank(doubles[row]) ^ flip;
      }
    }
    boolean[] nulls = column.nulls();
    for (int row = 0; nulls != null && row < ranks.length; row++) {
      if (nulls[row]) {
        ranks[row] = key.nullsFirst() ? Long.MIN_VALUE : Long.MAX_VALUE;
      }
    }
    return ranks;
  }

  /** Whether each row of some runs is known to come after the one before, as a series' times do. */
  boolean risesWithin(Runs runs) {
    if (!(column instanceof Vector.Longs(long[] values, var nulls, _))
        || nulls != null
        || key.descending()
        || type == ValueType.UNSIGNED) {
      return false;
    }
    for (int run = 0; run < runs.count(); run++) {
      for (int row = runs.starts()[run] + 1, end = runs.starts()[run + 1]; row < end; row++) {
        if (values[row - 1] >= values[row]) {
          return false;
        }
      }
    }
    return true;
  }

  /** Cuts some runs wherever this key changes. Returns null if one is not in this key's order. */
  @SuppressWarnings("ReferenceEquality") // Equal copies of a text are compared.
  @Nullable Runs cut(Runs runs) {
    @Nullable String[] texts = column instanceof Vector.Texts all ? all.values() : null;
    boolean hasExactRanks = texts == null && column.nulls() == null;
    long[] ranks = ranks();
    int[] starts = new int[runs.rows() + 1];
    int count = 0;
    for (int run = 0; run < runs.count(); run++) {
      starts[count++] = runs.starts()[run];
      for (int row = runs.starts()[run] + 1, end = runs.starts()[run + 1]; row < end; row++) {
        if (ranks[row - 1] < ranks[row]) {
          starts[count++] = row;
        } else if (texts == null
            ? !hasExactRanks || ranks[row - 1] > ranks[row]
            : texts[row - 1] != texts[row]) {
          int order = compare(row - 1, row);
          if (order > 0) {
            return null;
          }
          starts[count] = row;
          count += order < 0 ? 1 : 0;
        }
      }
    }
    starts[count++] = runs.rows();
    return new Runs(count == starts.length ? starts : Arrays.copyOf(starts, count));
  }

  int compare(int left, int right) {
    if ((left + right) % ROWS_BETWEEN_CHECKS == 1) {
      Scratch.work(ROWS_BETWEEN_CHECKS);
    }
    if (column.isNull(left) || column.isNull(right)) {
      int nullsLast = Boolean.compare(column.isNull(left), column.isNull(right));
      return key.nullsFirst() ? -nullsLast : nullsLast;
    }
    int ascending = ValueOrder.compare(type, column, left, column, right);
    return key.descending() ? -ascending : ascending;
  }

  /** Reorders all rows of the column. Equal ones stay as {@code order} has them. */
  int[] apply(int[] order) {
    int[] firstEqualRow = firstEqualRows();
    int[] slots = new int[order.length];
    IntArrayList values = new IntArrayList();
    int nullRow = ABSENT;
    for (int first : firstEqualRow) {
      if (slots[first]++ > 0) {
        continue;
      }
      if (column.isNull(first)) {
        nullRow = first;
      } else {
        values.add(first);
      }
    }
    IntArrayList distinct = IntArrayList.wrap(sortDistinct(values.toIntArray()));
    if (nullRow != ABSENT) {
      distinct.add(key.nullsFirst() ? 0 : distinct.size(), nullRow);
    }
    int start = 0;
    for (int i = 0; i < distinct.size(); i++) {
      int count = slots[distinct.getInt(i)];
      slots[distinct.getInt(i)] = start;
      start += count;
    }
    int[] sorted = new int[order.length];
    for (int row : order) {
      sorted[slots[firstEqualRow[row]]++] = row;
    }
    return sorted;
  }

  /** For each row, the first row that has the same value. */
  private int[] firstEqualRows() {
    IntUnaryOperator earlierEqual = earlierEqualRow();
    int[] first = new int[column.size()];
    int firstNull = ABSENT;
    for (int row = 0; row < first.length; row++) {
      if (column.isNull(row)) {
        firstNull = firstNull == ABSENT ? row : firstNull;
        first[row] = firstNull;
      } else if (row > 0 && compare(row - 1, row) == 0) {
        // Rows arrive series by series, so tags come in long runs.
        first[row] = first[row - 1];
      } else {
        int earlier = earlierEqual.applyAsInt(row);
        first[row] = earlier == ABSENT ? row : earlier;
      }
    }
    return first;
  }

  private IntUnaryOperator earlierEqualRow() {
    int expected = Math.min(column.size(), MOST_EXPECTED_VALUES);
    if (column instanceof Vector.Texts texts) {
      Object2IntOpenHashMap<String> byText = new Object2IntOpenHashMap<>(expected);
      byText.defaultReturnValue(ABSENT);
      return type.isPacked()
          ? row -> byText.putIfAbsent(ValueOrder.identity(type, texts.get(row)), row)
          : row -> byText.putIfAbsent(texts.get(row), row);
    }
    Long2IntOpenHashMap byRank = new Long2IntOpenHashMap(expected);
    byRank.defaultReturnValue(ABSENT);
    return row -> byRank.putIfAbsent(rank(row, 0), row);
  }

  /** A radix sort by rank. Only texts can differ and share one, and those are then compared. */
  private int[] sortDistinct(int[] rows) {
    int sharedPrefix = column instanceof Vector.Texts texts ? sharedPrefix(texts, rows) : 0;
    long[] ranks = new long[rows.length];
    long[] byRank = new long[rows.length];
    for (int i = 0; i < rows.length; i++) {
      long rank = rank(rows[i], sharedPrefix);
      ranks[i] = key.descending() ? ~rank : rank;
      byRank[i] = rows[i];
    }
    LongArrays.radixSort(ranks, byRank);
    Arrays.setAll(rows, i -> (int) byRank[i]);
    int from = 0;
    for (int to = 1; to <= rows.length; to++) {
      if (to == rows.length || ranks[to] != ranks[from]) {
        if (to - from > 1) {
          IntArrays.quickSort(rows, from, to, this::compare);
        }
        from = to;
      }
    }
    return rows;
  }

  /** A long that never orders two values the wrong way round. */
  private long rank(int row, int sharedPrefix) {
    return switch (column) {
      case Vector.Longs longs ->
          longs.values()[row] ^ (type == ValueType.UNSIGNED ? Long.MIN_VALUE : 0);
      case Vector.Doubles doubles -> ValueOrder.rank(doubles.values()[row]);
      case Vector.Texts texts when type.isPacked() -> ValueOrder.rank(type, texts.get(row));
      case Vector.Texts texts -> leadingCharacters(texts.get(row), sharedPrefix);
    };
  }

  /** Nine characters of seven bits. Nothing after the first that is not ASCII can be trusted. */
  private static long leadingCharacters(String text, int from) {
    long rank = 0;
    boolean ascii = true;
    for (int i = from; i < from + 9; i++) {
      int character = i < text.length() ? text.charAt(i) : 0;
      ascii &= character < 0x7f;
      rank = (rank << 7) | (ascii ? character : 0x7f);
    }
    return rank;
  }

  private static int sharedPrefix(Vector.Texts texts, int[] rows) {
    String first = rows.length == 0 ? "" : texts.get(rows[0]);
    int length = first.length();
    for (int row : rows) {
      String text = texts.get(row);
      int same = 0;
      while (same < Math.min(length, text.length()) && text.charAt(same) == first.charAt(same)) {
        same++;
      }
      length = same;
    }
    return length;
  }
}
