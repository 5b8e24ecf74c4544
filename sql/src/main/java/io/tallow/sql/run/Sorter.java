package io.tallow.sql.run;

import io.tallow.sql.api.Page;
import io.tallow.sql.plan.Plan;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Orders the rows of a page. */
final class Sorter {
  /** When fewer than one row in this many is kept, a heap finds them sooner than a sort. */
  private static final int FEW = 16;

  private Sorter() {}

  /** The first {@code keep} rows in order. */
  static Page sort(Page page, List<Plan.SortKey> keys, long keep) {
    IntComparator rowOrder = comparator(page, keys);
    if (keep < page.size() / FEW) {
      return page.take(best(page.size(), (int) keep, rowOrder));
    }
    boolean sorted = isSorted(page.size(), rowOrder);
    if (sorted && keep >= page.size()) {
      return page;
    }
    int[] order = new int[page.size()];
    Arrays.setAll(order, row -> row);
    for (Plan.SortKey key : sorted ? List.<Plan.SortKey>of() : keys.reversed()) {
      order = new KeySort(page.column(key.column()), key).apply(order);
    }
    return page.take(keep >= order.length ? order : Arrays.copyOf(order, (int) keep));
  }

  /**
   * Brings rows with equal keys together, in their order. It finds the runs first, since a scan
   * gives long ones.
   */
  static Page gather(Page page, List<Plan.SortKey> keys) {
    int[] starts = runStarts(page, keys);
    if (starts.length <= 1 || starts.length > page.size() / FEW) {
      return page;
    }
    IntComparator rowOrder = comparator(page, keys);
    int[] runs = IntStream.range(0, starts.length).toArray();
    IntArrays.mergeSort(runs, (one, other) -> rowOrder.compare(starts[one], starts[other]));
    int[] order = new int[page.size()];
    int filled = 0;
    for (int run : runs) {
      int end = run + 1 < starts.length ? starts[run + 1] : page.size();
      for (int row = starts[run]; row < end; row++) {
        order[filled++] = row;
      }
    }
    return page.take(order);
  }

  /** The rows at which the keys differ from the row before. */
  static int[] runStarts(Page page, List<Plan.SortKey> keys) {
    IntComparator rowOrder = comparator(page, keys);
    return IntStream.range(0, page.size())
        .filter(row -> row == 0 || rowOrder.compare(row - 1, row) != 0)
        .toArray();
  }

  private static boolean isSorted(int size, IntComparator rowOrder) {
    for (int row = 1; row < size; row++) {
      if (rowOrder.compare(row - 1, row) > 0) {
        return false;
      }
    }
    return true;
  }

  private static int[] best(int size, int count, IntComparator rowOrder) {
    IntHeapPriorityQueue worstFirst = new IntHeapPriorityQueue(count + 1, rowOrder.reversed());
    for (int row = 0; row < size && count > 0; row++) {
      if (row < count) {
        worstFirst.enqueue(row);
      } else if (rowOrder.compare(row, worstFirst.firstInt()) < 0) {
        worstFirst.dequeueInt();
        worstFirst.enqueue(row);
      }
    }
    int[] rows = new int[count];
    for (int i = count - 1; i >= 0; i--) {
      rows[i] = worstFirst.dequeueInt();
    }
    return rows;
  }

  private static IntComparator comparator(Page page, List<Plan.SortKey> keys) {
    KeySort[] byKey = new KeySort[keys.size()];
    for (int i = 0; i < byKey.length; i++) {
      byKey[i] = new KeySort(page.column(keys.get(i).column()), keys.get(i));
    }
    return (left, right) -> {
      for (KeySort key : byKey) {
        int order = key.compare(left, right);
        if (order != 0) {
          return order;
        }
      }
      return 0;
    };
  }
}
