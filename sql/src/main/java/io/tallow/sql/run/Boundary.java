package io.tallow.sql.run;

import io.tallow.model.expression.Expression;
import io.tallow.model.scan.ScanPlan.RowOrder;
import io.tallow.sql.api.Page;
import io.tallow.sql.plan.Plan;
import java.util.List;

/** A place in an order of rows, against which the rows of other pages are compared. */
final class Boundary {
  private final Page row;
  private final List<Plan.SortKey> keys;
  private final List<RowOrder> orders;

  Boundary(Page page, int position, List<Plan.SortKey> keys) {
    this.row = page.take(new int[] {position});
    this.keys = keys;
    this.orders =
        keys.stream()
            .map(key ->
                new RowOrder(
                    new Expression.Column(key.column(), key.type()),
                    key.descending(),
                    key.nullsFirst()))
            .toList();
  }

  /** Where the rows of a sorted page end that lie before it, or also at it. */
  int endIn(Page page, int from, boolean withTies) {
    int low = from;
    for (int high = page.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (sideOf(page, middle) < (withTies ? 1 : 0)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Negative for a row before it, zero for one at it, and else positive. */
  int sideOf(Page page, int position) {
    for (int i = 0; i < keys.size(); i++) {
      int column = keys.get(i).column();
      int order = orders.get(i).compare(page.column(column), position, row.column(column), 0);
      if (order != 0) {
        return Integer.signum(order);
      }
    }
    return 0;
  }
}
