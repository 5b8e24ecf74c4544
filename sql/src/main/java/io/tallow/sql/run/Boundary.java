package io.tallow.sql.run;

import io.tallow.model.expression.Expression;
import io.tallow.model.scan.ScanPlan.RowOrder;
import io.tallow.sql.api.Page;
import io.tallow.sql.plan.Plan;
import java.util.List;
import java.util.stream.IntStream;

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

  Page before(Page page) {
    return side(page, -1);
  }

  Page at(Page page) {
    return side(page, 0);
  }

  Page after(Page page) {
    return side(page, 1);
  }

  private Page side(Page page, int side) {
    return page.take(
        IntStream.range(0, page.size()).filter(each -> sideOf(page, each) == side).toArray());
  }

  private int sideOf(Page page, int position) {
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
