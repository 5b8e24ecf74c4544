package io.tallow.sql.run;

import io.tallow.model.expression.Expression;
import io.tallow.model.scan.RowSorter;
import io.tallow.model.scan.ScanPlan;
import io.tallow.sql.api.Page;
import io.tallow.sql.plan.Plan;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Orders the rows of a page. */
final class Sorter {
  /** Runs of fewer rows than this are not worth gathering. */
  private static final int FEW = 16;

  private Sorter() {}

  /** The first {@code keep} rows in order. */
  static Page sort(Page page, List<Plan.SortKey> keys, long keep) {
    int[] order = sorter(page, keys).sorted(keep);
    return order == null ? page : page.take(order);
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
    RowSorter rowOrder = sorter(page, keys);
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
    RowSorter rowOrder = sorter(page, keys);
    return IntStream.range(0, page.size())
        .filter(row -> row == 0 || rowOrder.compare(row - 1, row) != 0)
        .toArray();
  }

  private static RowSorter sorter(Page page, List<Plan.SortKey> keys) {
    return new RowSorter(page, orderOf(keys));
  }

  static List<ScanPlan.RowOrder> orderOf(List<Plan.SortKey> keys) {
    List<ScanPlan.RowOrder> order = new ArrayList<>(keys.size());
    for (Plan.SortKey key : keys) {
      order.add(
          new ScanPlan.RowOrder(
              new Expression.Column(key.column(), key.type()), key.descending(), key.nullsFirst()));
    }
    return order;
  }
}
