package io.tallow.model.scan;

import io.tallow.model.expression.Expression;
import io.tallow.model.scan.ScanPlan.RowOrder;
import java.util.List;

/** A step that is done for each series by itself. It names its input's columns by position. */
public sealed interface SeriesStep {

  record Filter(Expression condition) implements SeriesStep {}

  /**
   * Adds a column for each function.
   *
   * @param partition what parts a series further, if anything
   */
  record Window(List<Expression> partition, List<RowOrder> order, List<WindowFunction> functions)
      implements SeriesStep {}

  /** Keeps the first rows in an order, and perhaps those that equal the last of them. */
  record Best(List<RowOrder> order, int count, boolean keepsTies) implements SeriesStep {}

  /** Gives the keys, which tell the series apart, and then the aggregates. */
  record Group(ScanPlan.Groups groups) implements SeriesStep {}
}
