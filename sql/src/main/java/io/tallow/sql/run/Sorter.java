package io.tallow.sql.run;

import io.tallow.model.expression.ValueOrder;
import io.tallow.model.expression.Vector;
import io.tallow.sql.api.Page;
import io.tallow.sql.plan.Plan;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Sorts rows by one stable counting pass for each key, last key first. Tags and time buckets repeat
 * heavily, so comparing only the distinct values is far cheaper than comparing rows.
 */
final class Sorter {
  private static final int ABSENT = -1;

  private Sorter() {}

  /** The first {@code keep} rows in order. */
  static Page sort(Page page, List<Plan.SortKey> keys, long keep) {
    int kept = (int) Math.min(keep, page.size());
    boolean sorted = isSorted(page, keys);
    if (sorted && kept == page.size()) {
      return page;
    }
    int[] order = IntStream.range(0, page.size()).toArray();
    for (Plan.SortKey key : sorted ? List.<Plan.SortKey>of() : keys.reversed()) {
      order = sortBy(page.column(key.column()), key, order);
    }
    return page.take(kept == order.length ? order : Arrays.copyOf(order, kept));
  }

  /** The rows at which the keys differ from the row before. */
  static int[] runStarts(Page page, List<Plan.SortKey> keys) {
    return IntStream.range(0, page.size())
        .filter(row -> row == 0 || compare(page, keys, row - 1, row) != 0)
        .toArray();
  }

  private static boolean isSorted(Page page, List<Plan.SortKey> keys) {
    for (int row = 1; row < page.size(); row++) {
      if (compare(page, keys, row - 1, row) > 0) {
        return false;
      }
    }
    return true;
  }

  private static int compare(Page page, List<Plan.SortKey> keys, int left, int right) {
    for (Plan.SortKey key : keys) {
      int order = compare(page.column(key.column()), key, left, right);
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }

  private static int compare(Vector column, Plan.SortKey key, int left, int right) {
    if (column.isNull(left) || column.isNull(right)) {
      int nullsLast = Boolean.compare(column.isNull(left), column.isNull(right));
      return key.nullsFirst() ? -nullsLast : nullsLast;
    }
    int ascending = ValueOrder.compare(key.type(), column, left, column, right);
    return key.descending() ? -ascending : ascending;
  }

  private static int[] sortBy(Vector column, Plan.SortKey key, int[] order) {
    int[] firstEqualRow = firstEqualRows(column);
    int[] slots = new int[order.length];
    IntArrayList distinct = new IntArrayList();
    for (int first : firstEqualRow) {
      if (slots[first]++ == 0) {
        distinct.add(first);
      }
    }
    distinct.sort((left, right) -> compare(column, key, left, right));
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
  private static int[] firstEqualRows(Vector column) {
    IntUnaryOperator earlierEqual = earlierEqualRow(column);
    int[] first = new int[column.size()];
    int firstNull = ABSENT;
    for (int row = 0; row < first.length; row++) {
      if (column.isNull(row)) {
        firstNull = firstNull == ABSENT ? row : firstNull;
        first[row] = firstNull;
      } else {
        int earlier = earlierEqual.applyAsInt(row);
        first[row] = earlier == ABSENT ? row : earlier;
      }
    }
    return first;
  }

  private static IntUnaryOperator earlierEqualRow(Vector column) {
    Long2IntOpenHashMap byBits = new Long2IntOpenHashMap();
    Object2IntOpenHashMap<String> byText = new Object2IntOpenHashMap<>();
    byBits.defaultReturnValue(ABSENT);
    byText.defaultReturnValue(ABSENT);
    return switch (column) {
      case Vector.Longs longs -> row -> byBits.putIfAbsent(longs.values()[row], row);
      case Vector.Doubles doubles ->
          // Adding zero turns -0 into 0, which it equals.
          row -> byBits.putIfAbsent(Double.doubleToLongBits(doubles.values()[row] + 0.0), row);
      case Vector.Texts texts -> row -> byText.putIfAbsent(texts.get(row), row);
    };
  }
}
